import { type BackendResult, readBackendResult } from "./backend.js";
import { awaitCallback } from "./timeout.js";

const TOKEN_TIMEOUT_MS = 10_000;
/** The characters of a bearer token in RFC 6750. */
const TOKEN_SYNTAX = /^[\w.~+/=-]*$/;

/** Holds the result of the application's token function. Concurrent requests share one call. */
export class TokenCache {
  readonly #createToken: () => BackendResult<string>;
  #token: string | undefined;
  #pendingToken: Promise<string> | undefined;

  constructor(createToken: () => BackendResult<string>) {
    this.#createToken = createToken;
  }

  get hasToken(): boolean {
    return this.#token !== undefined;
  }

  async getToken(signal?: AbortSignal): Promise<string> {
    if (this.#token !== undefined) {
      return this.#token;
    }
    const pendingToken = (this.#pendingToken ??= this.#fetchToken());
    // Each caller has its own timer: a serverless runtime abandons the calls of a finished request.
    const createError = () => new Error(`it returned nothing within ${TOKEN_TIMEOUT_MS} ms`);
    try {
      return await awaitCallback(pendingToken, TOKEN_TIMEOUT_MS, createError, signal);
    } finally {
      if (this.#pendingToken === pendingToken) {
        this.#pendingToken = undefined;
      }
    }
  }

  discardToken(token: string | undefined): void {
    if (this.#token === token) {
      this.#token = undefined;
    }
  }

  async #fetchToken(): Promise<string> {
    const token = (await readBackendResult(this.#createToken(), (response) => response.text())).trim();
    if (!TOKEN_SYNTAX.test(token)) {
      throw new Error("it returned text that is no token, such as an error page");
    }
    return (this.#token = token);
  }
}
