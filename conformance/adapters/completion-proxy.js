import { once } from "node:events";
import { connect, constants, createServer } from "node:http2";
import { buffer } from "node:stream/consumers";
import { gunzipSync } from "node:zlib";
import proto from "@temporalio/proto";

const { RespondActivityTaskCompletedRequest } = proto.temporal.api.workflowservice.v1;
const GRPC_FRAME_HEADER_BYTES = 5;
const GRPC_UNAVAILABLE = {
  "content-type": "application/grpc",
  "grpc-status": "14",
  "grpc-message": "dropped",
};

/**
 * Starts a gRPC proxy to `temporalAddress`, which counts the calls by method in `callCounts`.
 *
 * It passes each activity completion to `handleCompletion(request, sendRequest)`. `sendRequest` resolves to
 * Temporal's reply. The caller gets the reply that `handleCompletion` returns, and UNAVAILABLE for `undefined`.
 */
export async function startCompletionProxy(temporalAddress, handleCompletion = (_, send) => send()) {
  const callCounts = {};
  const sessions = new Set();
  const trackSession = (session) => {
    sessions.add(session);
    return session.on("error", () => {}).on("close", () => sessions.delete(session));
  };
  let upstream;
  /** Temporal closes each connection after five minutes. */
  const getUpstream = () =>
    upstream && !upstream.closed && !upstream.destroyed
      ? upstream
      : (upstream = trackSession(connect(`http://${temporalAddress}`)));
  const server = createServer().on("session", trackSession);
  server.on("stream", (stream, headers) => {
    stream.on("error", () => {});
    forwardCall(stream, headers).catch(() => stream.close(constants.NGHTTP2_INTERNAL_ERROR));
  });

  async function forwardCall(stream, headers) {
    const method = headers[":path"].split("/").at(-1);
    callCounts[method] = (callCounts[method] ?? 0) + 1;
    const body = await buffer(stream.iterator({ destroyOnReturn: false }));
    let reply;
    if (method === "RespondActivityTaskCompleted") {
      const message = body.subarray(GRPC_FRAME_HEADER_BYTES);
      const request = RespondActivityTaskCompletedRequest.decode(body[0] ? gunzipSync(message) : message);
      reply = await handleCompletion(request, () => sendCall(getUpstream(), headers, body));
    } else {
      // Temporal must learn that a long poll's worker has died.
      const controller = new AbortController();
      stream.on("close", () => controller.abort());
      reply = await sendCall(getUpstream(), headers, body, controller.signal);
    }
    if (reply?.trailers) {
      stream.respond(reply.headers, { waitForTrailers: true });
      stream.on("wantTrailers", () => stream.sendTrailers(reply.trailers)).end(reply.body);
    } else {
      stream.respond(reply?.headers ?? GRPC_UNAVAILABLE, { endStream: true });
    }
  }

  await once(server.listen(0, "127.0.0.1"), "listening");
  return {
    address: `127.0.0.1:${server.address().port}`,
    callCounts,
    stop() {
      server.close();
      sessions.forEach((session) => session.destroy());
    },
  };
}

async function sendCall(upstream, requestHeaders, requestBody, signal) {
  const reply = {};
  const call = upstream.request(requestHeaders, { signal }).end(requestBody);
  call.on("response", (headers) => (reply.headers = headers));
  call.on("trailers", (trailers) => (reply.trailers = trailers));
  reply.body = await buffer(call);
  return reply;
}
