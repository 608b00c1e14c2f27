import { once } from "node:events";
import { connect, createServer } from "node:net";
import { pipeline } from "node:stream";
import { setImmediate } from "node:timers/promises";
import { onTestFinished } from "vitest";

export { findFreePort } from "../../../conformance/free-port.js";

/** Starts a TCP proxy to `nodeUrl` whose responses pass through the async generator `transformResponses`. */
export async function startProxy(nodeUrl, transformResponses) {
  const { hostname, port } = new URL(nodeUrl);
  const sockets = [];
  const server = createServer({ noDelay: true }, (socket) => {
    const upstream = connect(Number(port), hostname);
    sockets.push(socket, upstream);
    socket.pipe(upstream);
    pipeline(upstream, transformResponses, socket, () => upstream.destroy());
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  const closeConnections = () => sockets.splice(0).forEach((socket) => socket.destroy());
  onTestFinished(() => {
    server.close();
    closeConnections();
  });
  return { url: `http://127.0.0.1:${server.address().port}`, closeConnections };
}

/** Yields one byte per event loop iteration, so that a client in this process reads each one separately. */
export async function* splitBytes(chunks) {
  for await (const chunk of chunks) {
    for (const byte of chunk) {
      yield Buffer.of(byte);
      await setImmediate();
    }
  }
}
