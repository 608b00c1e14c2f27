import { afterEach, beforeEach, expect, test, vi } from "vitest";
import { EpochStreamClient } from "../src/index.js";

vi.mock("../src/web-socket.js", async (importOriginal) => ({
  ...(await importOriginal()),
  SUPPORTS_SOCKETS: false,
}));

const UPLINK_BYTES_PER_MS = 40;
const TICK_INTERVAL_MS = 20;

beforeEach(() => vi.useFakeTimers());
afterEach(() => {
  vi.useRealTimers();
  vi.restoreAllMocks();
});

test.each([
  ["equal", () => 0.5],
  ["different", (index) => (index * 0.618) % 1],
])(
  "without WebSockets, appends on a shared slow uplink complete after one lost connection, with %s backoffs",
  async (_, getRandom) => {
    const uploads = new Set();
    setInterval(() => {
      const sentBytes = (UPLINK_BYTES_PER_MS * TICK_INTERVAL_MS) / uploads.size;
      for (const upload of uploads) {
        upload.remainingBytes -= sentBytes;
        if (upload.remainingBytes <= 0) upload.resolve();
      }
    }, TICK_INTERVAL_MS);
    let randomCount = 0;
    let hasLostConnection = false;
    vi.spyOn(Math, "random").mockImplementation(() => getRandom(randomCount++));
    vi.spyOn(globalThis, "fetch").mockImplementation(async (url, { body, signal }) => {
      if (url.endsWith("/open") || url.endsWith("/healthz")) return Response.json({ prepared: [] });
      const upload = { remainingBytes: body.length };
      await new Promise((resolve, reject) => {
        uploads.add(Object.assign(upload, { resolve }));
        signal.addEventListener("abort", () => reject(signal.reason));
        // The request with the last stream's append, which is the largest if appends share requests.
        if (body.includes("stream-20") && !hasLostConnection) {
          hasLostConnection = true;
          setTimeout(() => reject(new TypeError("fetch failed")), 1_500);
        }
      }).finally(() => uploads.delete(upload));
      return Response.json({ results: JSON.parse(body).operations?.map(() => ({ status: 200 })) });
    });
    const client = new EpochStreamClient({ urls: "http://127.0.0.1:1" });
    const writers = await Promise.all(
      Array.from({ length: 21 }, (_, index) =>
        client.openAttempt({ stream: `stream-${index}`, epoch: [0, 1, 1], startedAtMs: 1 }),
      ),
    );
    const results = Promise.allSettled(
      writers.map((writer) => writer.append("x".repeat(24_000)).then(() => writer.flush())),
    );
    await vi.advanceTimersByTimeAsync(45_000);
    const failures = (await results).filter(({ status }) => status === "rejected");
    expect(failures).toHaveLength(0);
  },
);
