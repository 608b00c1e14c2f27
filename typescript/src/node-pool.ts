import { type BackendResult, convertFailure } from "./backend.js";
import { createUnavailableError, EpochStreamError, hasCode, readResponseError } from "./error.js";
import { getUtf8Length } from "./json.js";
import { createChunkReader } from "./response-body.js";
import { RequestTimer } from "./timeout.js";
import { TokenCache } from "./token-cache.js";

export interface ClientOptions {
  /** Base URLs of nodes or proxies. The client starts with the first and moves on when one fails. */
  urls: string | readonly string[];
  /** A token, or a function that is called for the first token, after each 401 and after its own failure. */
  token?: string | (() => BackendResult<string>);
  /** How long a write is resent before it fails. Default: 30,000. */
  writeTimeoutMs?: number;
}

/** The node and token of one request. */
export interface Target {
  url: string;
  token: string | undefined;
  /** Whether `token` was stored before this request, and so may have expired since. */
  isTokenCached?: boolean;
  /** The original `url`, if a hedge has replaced it. */
  slowerUrl?: string;
}

/** One transmission of a request. */
export interface RequestCopy {
  target: Target;
  /** How long the node may be silent. */
  timeoutMs: number;
  /** When the resends end. */
  deadlineMs: number;
  /** Set by a copy that has failed before it was sent. */
  hasNoEffect?: boolean;
  signal?: AbortSignal;
}

/**
 * A request's timeout starts short and grows slowly, because a proxy may send several resends in a row
 * to the same silent node. The maximum exceeds the 5 s after which a node reports `UNAVAILABLE` itself.
 */
const MIN_REQUEST_TIMEOUT_MS = 1_500;
const MAX_REQUEST_TIMEOUT_MS = 10_000;
const TIMEOUT_GROWTH = 1.25;
/** A timeout starts at this multiple of the last latency, so a slow cluster gets no extra resends. */
const LATENCIES_PER_TIMEOUT = 3;
const MIN_UPLOAD_BYTES_PER_MS = 100;
/** An upload may be this many times slower while its node answers probes. */
const MAX_UPLOAD_SLOWDOWN = 10;
const MIN_PROBED_UPLOAD_MS = 20;
const PROBE_INTERVAL_MS = 1_000;
const MIN_BACKOFF_MS = 50;
const MAX_BACKOFF_MS = 2_000;

/** Holds the current node and token, which all of a client's writers and readers share. */
export class NodePool {
  readonly writeTimeoutMs: number;
  readonly #urls: string[];
  readonly #token: TokenCache | string | undefined;
  #lastLatencyMs = 0;
  /** The requests without a response, which may share the uplink. */
  #uploadCount = 0;
  #hasReachedNode = false;
  #hasUnlistedNode = false;

  constructor({ urls, token, writeTimeoutMs = 30_000 }: ClientOptions) {
    this.#urls = [urls].flat().map(parseBaseUrl);
    if (this.#urls.length === 0) {
      throw new TypeError("urls must contain at least one URL");
    }
    if (typeof token === "string" && /[^ -~]/.test(token.trim())) {
      throw new TypeError("token has characters that an Authorization header cannot carry");
    }
    this.#token = typeof token === "function" ? new TokenCache(token) : token;
    this.writeTimeoutMs = writeTimeoutMs;
  }

  async getTarget(signal?: AbortSignal): Promise<Target> {
    const isTokenCached = this.#token instanceof TokenCache && this.#token.hasToken;
    const token = this.#token instanceof TokenCache ? await this.#token.getToken(signal) : this.#token;
    return { url: this.#urls[0]!, token, isTokenCached };
  }

  get urlCount(): number {
    return this.#urls.length;
  }

  /** Whether the nodes may move readers among `urls`. */
  get acceptsMoves(): boolean {
    return this.#urls.length > 1 && !this.#hasUnlistedNode;
  }

  /** Returns the first URL other than `url`, if there is one. */
  getOtherUrl(url: string): string | undefined {
    return this.#urls[this.#urls[0] === url ? 1 : 0];
  }

  /** Returns the entry of `urls` that a `move` event names. An unlisted node, as behind proxies, ends all moves. */
  resolveMove(url: string | null | undefined): string | undefined {
    if (!url) {
      return undefined;
    }
    const listedUrl = this.#urls.find((candidate) => candidate === parseBaseUrl(url));
    this.#hasUnlistedNode ||= listedUrl === undefined;
    return listedUrl;
  }

  /** Records a node's answer, which proves that `urls` is right. */
  handleSuccess(target: Target): void {
    this.#skipSlowerNode(target);
    this.#hasReachedNode = true;
  }

  /**
   * Changes the node or token after a failed request, which has no `target` if the token function failed.
   * Returns the error if a resend may succeed, and otherwise throws it.
   */
  handleFailure(
    target: Target | undefined,
    cause: unknown,
    previousError: EpochStreamError | undefined,
  ): EpochStreamError {
    const error = convertFailure(target ? `request to ${target.url}` : "the token function", cause);
    const { status } = error.problem;
    if (status === 401 && target && this.#token instanceof TokenCache) {
      this.#token.discardToken(target.token);
      // A second 401 in a row is final if its token was new. An empty token is a backend's error body.
      if (previousError?.problem.status !== 401 || target.isTokenCached || target.token === "") {
        return error;
      }
    }
    // A proxy without a live upstream may serve its default page or 404.
    const isMisrouted =
      this.#hasReachedNode && error.code === "UNEXPECTED_RESPONSE" && (status < 400 || status === 404);
    if (!error.isRetryable && !isMisrouted) {
      throw error;
    }
    this.#skipSlowerNode(target);
    // Concurrent failures of one node must rotate the list only once.
    if (this.#urls[0] === target?.url) {
      this.#urls.push(this.#urls.shift()!);
    }
    return error;
  }

  /** Moves on from a node whose request had no result before its hedge did. */
  #skipSlowerNode(target: Target | undefined): void {
    if (target?.slowerUrl === undefined) {
      return;
    }
    if (this.#urls[0] === target.slowerUrl) {
      this.#urls.push(this.#urls.shift()!);
    }
    delete target.slowerUrl;
  }

  /**
   * Sends an idempotent write, and resends it after transient failures for `writeTimeoutMs`. After an
   * unanswered copy, a 401, a 403 or one of `ambiguousCodes` becomes `UNAVAILABLE`.
   */
  async postJson<Reply>(path: string, body: string, ambiguousCodes: string[] = []): Promise<Reply> {
    return JSON.parse((await this.sendRequest("POST", path, body, {}, ambiguousCodes)).text) as Reply;
  }

  /** Sends a query, with the same resends as `postJson`. */
  async getJson<Reply>(path: string, signal?: AbortSignal): Promise<Reply> {
    return JSON.parse((await this.sendQuery("GET", path, undefined, signal)).text) as Reply;
  }

  /** Like `sendRequest`, for a request without an effect. Rejects with the reason of `signal` once that aborts. */
  sendQuery(method: string, path: string, body?: string, signal?: AbortSignal): Promise<{ text: string }> {
    return this.sendWithResends((copy) => this.fetchCopy(copy, method, path, body), false, [], signal);
  }

  /** Sends an idempotent request, with the same resends as `postJson`, and returns a node's successful response. */
  sendRequest(
    method: string,
    path: string,
    body?: string,
    extraHeaders: Record<string, string> = {},
    ambiguousCodes: string[] = [],
  ): Promise<{ headers: Headers; text: string }> {
    const sendCopy = (copy: RequestCopy) => this.fetchCopy(copy, method, path, body, extraHeaders);
    return this.sendWithResends(sendCopy, method !== "GET", ambiguousCodes);
  }

  /** `onText` gets the body so far after each chunk of a successful response. */
  async fetchCopy(
    { target, timeoutMs, deadlineMs, signal }: RequestCopy,
    method: string,
    path: string,
    body?: string,
    extraHeaders: Record<string, string> = {},
    onText?: (headers: Headers, text: string) => void,
  ): Promise<{ headers: Headers; text: string }> {
    signal?.throwIfAborted();
    const timer = new RequestTimer();
    signal?.addEventListener("abort", timer.cancelRequest);
    try {
      const headers = createHeaders(target, { "Content-Type": "application/json", ...extraHeaders });
      const uploadMs = getUtf8Length(body ?? "") / MIN_UPLOAD_BYTES_PER_MS;
      const startMs = performance.now();
      const restartTimer = () => timer.restart(Math.min(timeoutMs + uploadMs, MAX_REQUEST_TIMEOUT_MS));
      restartTimer();
      let maxUploadCount = ++this.#uploadCount;
      const getProbeDeadlineMs = () => {
        maxUploadCount = Math.max(maxUploadCount, this.#uploadCount);
        return Math.min(deadlineMs, startMs + uploadMs * maxUploadCount * MAX_UPLOAD_SLOWDOWN);
      };
      const stopProbes =
        uploadMs < MIN_PROBED_UPLOAD_MS
          ? undefined
          : startProbes(target.url, getProbeDeadlineMs, restartTimer);
      const request = { method, headers, body, signal: timer.signal };
      let response: Response;
      try {
        response = await fetch(target.url + path, request);
      } finally {
        this.#uploadCount--;
        stopProbes?.();
      }
      if (!response.ok || !isNodeResponse(response)) {
        throw await readResponseError(response);
      }
      this.#lastLatencyMs = performance.now() - startMs;
      const text = await readText(response, timer.signal, (partialText) => {
        timer.restart(timeoutMs);
        onText?.(response.headers, partialText);
      });
      this.handleSuccess(target);
      return { headers: response.headers, text };
    } finally {
      timer.stop();
      signal?.removeEventListener("abort", timer.cancelRequest);
    }
  }

  /** Repeats `sendCopy` like `postJson`. A copy that uses another node or token changes its `target`. */
  async sendWithResends<Reply>(
    sendCopy: (copy: RequestCopy) => Promise<Reply>,
    isWrite: boolean,
    ambiguousCodes: string[],
    signal?: AbortSignal,
  ): Promise<Reply> {
    const deadlineMs = performance.now() + this.writeTimeoutMs;
    const firstTimeoutMs = Math.max(MIN_REQUEST_TIMEOUT_MS, LATENCIES_PER_TIMEOUT * this.#lastLatencyMs);
    let error: EpochStreamError | undefined;
    let maybeApplied = false;
    for (let failureCount = 0; ; failureCount++) {
      const timeoutMs = Math.min(firstTimeoutMs * TIMEOUT_GROWTH ** failureCount, MAX_REQUEST_TIMEOUT_MS);
      let copy: RequestCopy | undefined;
      try {
        signal?.throwIfAborted();
        copy = { target: await this.getTarget(signal), timeoutMs, deadlineMs, signal };
        return await sendCopy(copy);
      } catch (cause) {
        signal?.throwIfAborted();
        try {
          error = this.handleFailure(copy?.target, cause, error);
        } catch (refusal) {
          const isAmbiguous = isAccessRefusal(refusal) || hasCode(refusal, ...ambiguousCodes);
          throw maybeApplied && isAmbiguous ? createUnknownResultError(refusal) : refusal;
        }
        maybeApplied ||= isWrite && copy !== undefined && !copy.hasNoEffect && !isDefiniteRefusal(error);
      }
      // A process that was frozen past the deadline, as serverless ones are, still gets one resend.
      if (failureCount > 0 && performance.now() >= deadlineMs) {
        throw maybeApplied && isDefiniteRefusal(error) ? createUnknownResultError(error) : error;
      }
      await waitForBackoff(failureCount, signal);
    }
  }
}

/**
 * Calls `onResponse` whenever the node answers a small request, until the returned function is called.
 * `fetch` does not report an upload's progress, so only this tells a slow link from a paused node.
 */
function startProbes(url: string, getDeadlineMs: () => number, onResponse: () => void): () => void {
  const controller = new AbortController();
  const { signal } = controller;
  const sendProbe = async () => {
    const response = await fetch(`${url}/healthz`, { signal });
    await response.text();
    if (response.ok && !signal.aborted) {
      onResponse();
    }
  };
  const sendProbes = async () => {
    for (;;) {
      await waitForDelay(PROBE_INTERVAL_MS, signal);
      if (signal.aborted || performance.now() >= getDeadlineMs()) {
        return;
      }
      // The request's own timeout reports a lasting failure.
      await sendProbe().catch(() => {});
    }
  };
  void sendProbes();
  return () => controller.abort();
}

/** Like `response.text()`, but calls `onProgress` at the start and after each chunk. */
async function readText(
  response: Response,
  signal: AbortSignal,
  onProgress: (text: string) => void,
): Promise<string> {
  const readChunk = createChunkReader(response, signal);
  const decoder = new TextDecoder();
  for (let text = ""; ;) {
    onProgress(text);
    const chunk = await readChunk();
    text += decoder.decode(chunk, { stream: chunk !== undefined });
    if (chunk === undefined) {
      return text;
    }
  }
}

function isAccessRefusal(error: unknown): boolean {
  return error instanceof EpochStreamError && [401, 403].includes(error.problem.status);
}

/** Returns whether a failure that allows a resend proves that its own copy had no effect. */
function isDefiniteRefusal(error: EpochStreamError): boolean {
  return isAccessRefusal(error) || hasCode(error, "OVERLOADED", "STORAGE_FULL");
}

function createUnknownResultError(refusal: unknown): EpochStreamError {
  return createUnavailableError(`the result is unknown after ${String(refusal)}`, refusal);
}

function isNodeResponse(response: Response): boolean {
  const { status, headers } = response;
  return (
    status === 204 ||
    headers.has("Stream-Next-Offset") ||
    /^application\/(x-nd)?json/.test(headers.get("Content-Type") ?? "")
  );
}

/** Throws for the two names that `fetch` removes from a path, even if they are percent-encoded. */
export function createStreamPath(stream: string): string {
  if (stream === "." || stream === "..") {
    throw new TypeError(
      `the stream name "${stream}" is a dot segment, which fetch removes from a URL's path`,
    );
  }
  // Some proxies refuse %2F, and most merge or remove an empty or a dot segment.
  const segments = stream.split("/");
  const separator = segments.some((segment) => /^\.{0,2}$/.test(segment)) ? "%2F" : "/";
  return `/v1/stream/${segments.map(encodeURIComponent).join(separator)}`;
}

export function createQuery<Name extends string>(
  options: Partial<Record<NoInfer<Name>, string | number | boolean>>,
  names: Name[],
): URLSearchParams {
  return new URLSearchParams(
    names.filter((name) => options[name] !== undefined).map((name) => [name, String(options[name])]),
  );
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
