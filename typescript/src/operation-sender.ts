import { hasCode } from "./error.js";
import { getUtf8Length } from "./json.js";
import type { NodePool, RequestCopy } from "./node-pool.js";
import { OperationRequests } from "./operation-requests.js";
import { MAX_MESSAGE_BYTES, OperationSocket } from "./operation-socket.js";
import { SUPPORTS_SOCKETS } from "./web-socket.js";

/** The delay before another WebSocket to a URL at which one did not open. It doubles with each such failure. */
const MIN_RECONNECT_DELAY_MS = 250;
const MAX_RECONNECT_DELAY_MS = 30_000;

/**
 * Sends the operations of a client's attempts over one WebSocket. An operation takes a request if it
 * exceeds a message, or if the runtime, a proxy or an older node has no WebSocket.
 */
export class OperationSender {
  readonly #pool: NodePool;
  readonly #requests: OperationRequests;
  #socket: OperationSocket | undefined;
  /** Operations for these URLs take requests until a WebSocket has opened, because a proxy may never answer. */
  readonly #fallbacks = new Map<string, { delayMs: number; reconnectAtMs: number }>();

  constructor(pool: NodePool) {
    this.#pool = pool;
    this.#requests = new OperationRequests(pool);
  }

  /** `json` includes `op`. An attempt must wait for the result before its next operation, except an abort. */
  sendOperation<Reply>(operation: string, json: string, ambiguousCodes: string[] = []): Promise<Reply> {
    const sizeBytes = getUtf8Length(json);
    let unavailableSocket: OperationSocket | undefined;
    const sendCopy = async (copy: RequestCopy) => {
      const socket = SUPPORTS_SOCKETS && sizeBytes < MAX_MESSAGE_BYTES ? this.#getSocket(copy) : undefined;
      if (socket === undefined) {
        return (await this.#requests.sendOperation(operation, json, sizeBytes, copy)) as Reply;
      }
      Object.assign(copy.target, socket.target);
      await socket.accepted.catch((error) => {
        // A failed handshake has applied nothing, so a request can still get a definite refusal.
        copy.hasNoEffect = true;
        throw error;
      });
      try {
        return (await socket.sendOperation(json, sizeBytes, copy.timeoutMs)) as Reply;
      } catch (error) {
        // One refusal can be due to an election. A second suggests that this node is cut off.
        if (hasCode(error, "UNAVAILABLE")) {
          if (unavailableSocket === socket) {
            socket.retire();
          }
          unavailableSocket = socket;
        }
        throw error;
      }
    };
    return this.#pool.sendWithResends(sendCopy, true, ambiguousCodes);
  }

  /** Resolves when the node wants the next appends, or is undefined if it does now. */
  waitForInterval(): Promise<void> | undefined {
    return this.#socket?.waitForInterval();
  }

  endInterval(): void {
    this.#socket?.endInterval();
  }

  #getSocket({ target, timeoutMs }: RequestCopy): OperationSocket | undefined {
    if (!this.#socket?.isUsable) {
      if (performance.now() < (this.#fallbacks.get(target.url)?.reconnectAtMs ?? 0)) {
        return undefined;
      }
      this.#socket = new OperationSocket({ ...target }, timeoutMs);
      void this.#updateFallback(this.#socket);
    }
    return this.#fallbacks.has(this.#socket.target.url) ? undefined : this.#socket;
  }

  async #updateFallback(socket: OperationSocket): Promise<void> {
    const { url } = socket.target;
    await socket.accepted.catch(() => {});
    if (socket.hasOpened) {
      this.#fallbacks.delete(url);
      this.#pool.handleSuccess(socket.target);
    } else {
      const lastDelayMs = this.#fallbacks.get(url)?.delayMs ?? 0;
      const delayMs = Math.min(Math.max(2 * lastDelayMs, MIN_RECONNECT_DELAY_MS), MAX_RECONNECT_DELAY_MS);
      this.#fallbacks.set(url, { delayMs, reconnectAtMs: performance.now() + delayMs });
    }
  }
}
