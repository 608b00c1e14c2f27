// The differences between the WebSockets of Node.js and of other runtimes.
import { ISOLATES_INVOCATIONS } from "./runtime.js";

export interface SocketListener {
  onOpen(): void;
  onMessage(text: string): void;
  onClose(reason: string): void;
}

export interface SocketHandle {
  send(text: string): void;
  abort(): void;
}

interface NodeGlobals {
  process?: { versions?: { node?: string } };
  setImmediate?: (task: () => void) => unknown;
}

const { process, setImmediate } = globalThis as NodeGlobals;

export const SUPPORTS_SOCKETS =
  !ISOLATES_INVOCATIONS && (!!process?.versions?.node || "WebSocket" in globalThis);

/** Runs `task` once the callbacks that are due have run. A browser delays the timers of a hidden page. */
export const runAfterCallbacks = (task: () => void): unknown => (setImmediate ?? queueMicrotask)(task);

/** Keeps `timer` from holding a Node.js process open. */
export function unrefTimer<Timer>(timer: Timer): Timer {
  (timer as { unref?: () => void }).unref?.();
  return timer;
}

/** Returns a socket that does not hold a Node.js process open once it has connected. */
export async function openWebSocket(httpUrl: string, listener: SocketListener): Promise<SocketHandle> {
  const url = httpUrl.replace(/^http/, "ws");
  if (process?.versions?.node) {
    // The WebSocket of Node.js itself needs version 22, and has no `unref`.
    const { default: NodeWebSocket } = await import("ws");
    const socket = new NodeWebSocket(url, { perMessageDeflate: false })
      .on("upgrade", (response) => response.socket.unref())
      .on("open", () => listener.onOpen())
      .on("message", (data: Buffer) => listener.onMessage(data.toString()))
      .on("error", (error) => listener.onClose(error.message))
      .on("close", () => listener.onClose("the connection was closed"));
    return { send: (text) => socket.send(text), abort: () => socket.terminate() };
  }
  const socket = new WebSocket(url);
  socket.onopen = () => listener.onOpen();
  socket.onmessage = ({ data }) => listener.onMessage(data as string);
  socket.onclose = () => listener.onClose("the connection was closed");
  return { send: (text) => socket.send(text), abort: () => socket.close() };
}
