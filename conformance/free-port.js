import { randomInt } from "node:crypto";
import { createSocket } from "node:dgram";
import { once } from "node:events";
import { createServer } from "node:net";

const [MIN_PORT, MAX_PORT] = (process.env.TEST_PORT_RANGE ?? "12000-31999").split("-").map(Number);

/**
 * Returns a port below the ephemeral range, which no outgoing connection takes. As in the Java class `LoopbackPorts`,
 * a UDP socket with the same number reserves it against other tests until this process exits.
 */
export async function findFreePort() {
  for (;;) {
    const port = randomInt(MIN_PORT, MAX_PORT + 1);
    const reservation = createSocket("udp4").unref();
    const server = createServer();
    try {
      await once(reservation.bind(port, "127.0.0.1"), "listening");
      await once(server.listen(port, "127.0.0.1"), "listening");
      await once(server.close(), "close");
      return port;
    } catch (error) {
      reservation.close();
      if (error.code !== "EADDRINUSE") {
        throw error;
      }
    }
  }
}
