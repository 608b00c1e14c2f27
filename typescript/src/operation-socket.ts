import { createUnavailableError, EpochStreamError, type Problem } from "./error.js";
import type { Target } from "./node-pool.js";
import {
  OperationBatcher,
  parseLines,
  type ResultLine,
  settleOperation,
  type Waiter,
} from "./operation-batch.js";
import { openWebSocket, runAfterCallbacks, type SocketHandle, unrefTimer } from "./web-socket.js";

/** The node's limit. */
export const MAX_MESSAGE_BYTES = 1 << 16;

/** A timeout is rounded up to the next tick. */
const TICK_MS = 100;
/** Below the 60 s after which proxies close a silent connection by default. */
const IDLE_TIMEOUT_MS = 30_000;

/** A line without `index` accepts or refuses the token, gives advice, or is a keep-alive. */
interface Line extends ResultLine {
  intervalMs?: number;
}

/** One WebSocket to a node. Operations share its messages, and each result arrives when it is ready. */
export class OperationSocket {
  readonly target: Target;
  /** Resolves once the node accepts the token. */
  readonly accepted: Promise<void>;
  hasOpened = false;
  /** False once it has closed, or only waits for its last results. */
  isUsable = true;
  #greeting: Waiter<void> | undefined;
  #handle: SocketHandle | undefined;
  #closeError: EpochStreamError | undefined;
  readonly #unanswered = new Map<number, Waiter<object>>();
  #nextIndex = 0;
  readonly #batcher = new OperationBatcher<string>(
    MAX_MESSAGE_BYTES,
    (send) => {
      this.endInterval();
      runAfterCallbacks(send);
    },
    (lines) => this.#closeError ?? this.#handle!.send(lines.join("\n")),
  );
  #intervalMs = 0;
  #interval: { ended: Promise<void>; end: () => void } | undefined;
  #timeoutMs: number;
  /** Counted in ticks, so that a blocked event loop is not taken for a silent node. */
  #silenceMs = 0;
  #ticker: ReturnType<typeof setInterval> | undefined;
  #idleTimer: ReturnType<typeof setTimeout> | undefined;

  constructor(target: Target, timeoutMs: number) {
    this.target = target;
    this.#timeoutMs = timeoutMs;
    this.accepted = new Promise((resolve, reject) => (this.#greeting = { resolve, reject }));
    this.#updateTimers();
    openWebSocket(`${target.url}/v1/attempts/socket`, {
      onOpen: () => {
        this.hasOpened = true;
        this.#handle!.send(JSON.stringify({ token: target.token?.trim() }));
      },
      onMessage: (text) => this.#handleMessage(text),
      onClose: (reason) => this.#fail(reason),
    }).then(
      (handle) => (this.#closeError ? handle.abort() : (this.#handle = handle)),
      (error) => this.#fail(String(error)),
    );
  }

  /** Resolves to the operation's reply. The socket fails if the node is silent for `timeoutMs`. */
  sendOperation(json: string, sizeBytes: number, timeoutMs: number): Promise<object> {
    if (this.#closeError) {
      return Promise.reject(this.#closeError);
    }
    this.#batcher.addOperation(json, sizeBytes);
    this.#timeoutMs = this.#unanswered.size === 0 ? timeoutMs : Math.max(this.#timeoutMs, timeoutMs);
    return new Promise((resolve, reject) => {
      this.#unanswered.set(this.#nextIndex++, { resolve, reject });
      this.#updateTimers();
    });
  }

  /** A busy node advises an interval between messages, which any operation ends. */
  waitForInterval(): Promise<void> | undefined {
    const delayMs = this.#intervalMs && this.#batcher.lastSendMs + this.#intervalMs - performance.now();
    if (this.#interval === undefined && delayMs > 0 && this.#batcher.isEmpty) {
      const timer = setTimeout(() => this.endInterval(), delayMs);
      let end!: () => void;
      const ended = new Promise<void>((resolve) => (end = () => resolve(clearTimeout(timer))));
      this.#interval = { ended, end };
    }
    return this.#interval?.ended;
  }

  endInterval(): void {
    this.#interval?.end();
    this.#interval = undefined;
  }

  /** Closes the socket once its operations have their results. */
  retire(): void {
    this.isUsable = false;
    this.#updateTimers();
  }

  #handleMessage(text: string): void {
    this.#silenceMs = 0;
    try {
      for (const line of parseLines<Line>(text)) {
        this.#handleLine(line);
      }
    } catch (error) {
      this.#fail(`its message is invalid: ${String(error)}`);
    }
    if (!this.isUsable) {
      this.#updateTimers();
    }
  }

  #handleLine(line: Line): void {
    const { index, status, intervalMs } = line;
    if (index !== undefined) {
      return settleOperation(this.#unanswered, line);
    }
    if (status && status !== 200) {
      const error = new EpochStreamError(line as Problem);
      // After the greeting, the refusal says nothing about the operations that were sent.
      return this.#greeting ? this.#close(error) : this.#fail(error.message);
    }
    if (status === 200) {
      this.#greeting?.resolve();
      this.#greeting = undefined;
    }
    this.#intervalMs = intervalMs ?? this.#intervalMs;
  }

  get #isWaiting(): boolean {
    return this.#greeting !== undefined || this.#unanswered.size > 0;
  }

  /** The ticker also holds a Node.js process open while it waits, and for one tick more. */
  #updateTimers(): void {
    if (this.#closeError) {
      return;
    }
    if (!this.isUsable && !this.#isWaiting) {
      this.#fail("it was closed");
    } else if (this.#ticker === undefined) {
      clearTimeout(this.#idleTimer);
      this.#ticker = setInterval(() => this.#checkSilence(), TICK_MS);
    }
  }

  #checkSilence(): void {
    if (!this.#isWaiting) {
      clearInterval(this.#ticker);
      this.#ticker = undefined;
      this.#silenceMs = 0;
      this.#idleTimer = unrefTimer(setTimeout(() => this.retire(), IDLE_TIMEOUT_MS));
    } else if ((this.#silenceMs += TICK_MS) > this.#timeoutMs) {
      this.#fail(`no data arrived for ${Math.floor(this.#timeoutMs)} ms`);
    }
  }

  #fail(reason: string): void {
    this.#close(createUnavailableError(`the WebSocket to ${this.target.url} failed: ${reason}`));
  }

  #close(error: EpochStreamError): void {
    if (this.#closeError) {
      return;
    }
    this.#closeError = error;
    this.isUsable = false;
    clearInterval(this.#ticker);
    clearTimeout(this.#idleTimer);
    this.endInterval();
    this.#handle?.abort();
    this.#greeting?.reject(error);
    this.#unanswered.forEach(({ reject }) => reject(error));
    this.#unanswered.clear();
  }
}
