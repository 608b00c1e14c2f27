import { createUnavailableError, EpochStreamError, readResponseError } from "./error.js";

export interface ClientOptions {
  /** Base URLs of nodes or proxies. The client starts with the first and moves on when one fails. */
  urls: string | readonly string[];
  /** A token, or a function that is called for the first token and again after each 401. */
  token?: string | (() => string | Promise<string>);
  /** How long a write is resent before it fails. Default: 30,000. */
  writeTimeoutMs?: number;
}

/** The node and token of one request. */
export interface Target {
  url: string;
  token: string | undefined;
}

/** Longer than the 5 s after which a node reports `UNAVAILABLE` itself. */
const REQUEST_TIMEOUT_MS = 10_000;
const MIN_BACKOFF_MS = 50;
const MAX_BACKOFF_MS = 2_000;

/** Holds the current node and token, which all of a client's writers and readers share. */
export class NodePool {
  readonly writeTimeoutMs: number;
  readonly #urls: string[];
  readonly #tokenSource: ClientOptions["token"];
  #token: string | undefined;
  #pendingToken: Promise<string> | undefined;

  constructor({ urls, token, writeTimeoutMs = 30_000 }: ClientOptions) {
    this.#urls = [urls].flat().map(parseBaseUrl);
    if (this.#urls.length === 0) {
      throw new TypeError("urls must contain at least one URL");
    }
    this.#tokenSource = token;
    this.writeTimeoutMs = writeTimeoutMs;
  }

  async getTarget(): Promise<Target> {
    const token = await this.#getToken();
    return { url: this.#urls[0]!, token };
  }

  async #getToken(): Promise<string | undefined> {
    if (typeof this.#tokenSource !== "function") {
      return this.#tokenSource;
    }
    if (this.#token === undefined) {
      this.#pendingToken ??= Promise.resolve(this.#tokenSource()).finally(() => {
        this.#pendingToken = undefined;
      });
      this.#token = await this.#pendingToken;
    }
    return this.#token;
  }

  /**
   * Changes the node or token after a failed request. Returns the error if a resend may succeed, and
   * otherwise throws it. A second 401 in a row is final, since its token was new.
   */
  handleFailure(
    target: Target,
    cause: unknown,
    previousError: EpochStreamError | undefined,
  ): EpochStreamError {
    const error =
      cause instanceof EpochStreamError
        ? cause
        : createUnavailableError(`request to ${target.url} failed: ${String(cause)}`, cause);
    if (error.problem.status === 401 && typeof this.#tokenSource === "function") {
      if (this.#token === target.token) {
        this.#token = undefined;
      }
      if (previousError?.problem.status !== 401) {
        return error;
      }
    }
    if (!error.isRetryable) {
      throw error;
    }
    // Concurrent failures of one node must rotate the list only once.
    if (this.#urls[0] === target.url) {
      this.#urls.push(this.#urls.shift()!);
    }
    return error;
  }

  /** Sends an idempotent write, and resends it after transient failures for `writeTimeoutMs`. */
  postJson<Reply>(path: string, body: string): Promise<Reply> {
    return this.#requestJson("POST", path, body);
  }

  /** Sends a query, with the same resends as `postJson`. */
  getJson<Reply>(path: string): Promise<Reply> {
    return this.#requestJson("GET", path);
  }

  async #requestJson<Reply>(method: string, path: string, body?: string): Promise<Reply> {
    const deadlineMs = performance.now() + this.writeTimeoutMs;
    let error: EpochStreamError | undefined;
    for (let failureCount = 0; ; failureCount++) {
      const target = await this.getTarget();
      const headers = createHeaders(target, { "Content-Type": "application/json" });
      try {
        const signal = AbortSignal.timeout(REQUEST_TIMEOUT_MS);
        const response = await fetch(target.url + path, { method, headers, body, signal });
        if (!response.ok) {
          throw await readResponseError(response);
        }
        return (await response.json()) as Reply;
      } catch (cause) {
        error = this.handleFailure(target, cause, error);
      }
      if (performance.now() >= deadlineMs) {
        throw error;
      }
      await waitForBackoff(failureCount);
    }
  }
}

function parseBaseUrl(text: string): string {
  const url = new URL(text, globalThis.location?.href);
  if (url.protocol !== "http:" && url.protocol !== "https:") {
    throw new TypeError(`urls must use http or https: ${text}`);
  }
  return url.origin + url.pathname.replace(/\/$/, "");
}

export function createHeaders({ token }: Target, headers: Record<string, string>): Headers {
  return new Headers(token === undefined ? headers : { ...headers, Authorization: `Bearer ${token}` });
}

/** Exponential backoff with jitter. Resolves early if `signal` aborts. */
export function waitForBackoff(failureCount: number, signal?: AbortSignal): Promise<void> {
  const delayMs = Math.min(MAX_BACKOFF_MS, MIN_BACKOFF_MS * 2 ** failureCount) * (0.5 + Math.random() / 2);
  return waitForDelay(delayMs, signal);
}

/** Resolves early if `signal` aborts. */
export function waitForDelay(delayMs: number, signal?: AbortSignal): Promise<void> {
  return new Promise((resolve) => {
    const finishWait = () => {
      clearTimeout(timer);
      signal?.removeEventListener("abort", finishWait);
      resolve();
    };
    const timer = setTimeout(finishWait, signal?.aborted ? 0 : delayMs);
    signal?.addEventListener("abort", finishWait);
  });
}
