import { StreamState } from "../../src/index.js";

/** Follows the provisional view until the stream or the test ends. Concurrent tests can use it. */
export function followStream({ expect, onTestFinished }, client, stream) {
  const controller = new AbortController();
  onTestFinished(() => controller.abort());
  const state = new StreamState();
  /** The records, and the types of all other events, in the order of arrival. */
  const log = [];
  const transcript = (async () => {
    for await (const event of client.readEvents(stream, { view: "provisional", signal: controller.signal })) {
      state.applyEvent(event);
      log.push(...(event.records ?? [event.type]));
      if (event.type === "end") {
        return [...state.committed, `end:${event.reason}`];
      }
    }
  })();
  // The read rejects if the test ends before the stream.
  transcript.catch(() => {});
  return {
    log,
    state,
    transcript,
    waitForRecord: (record) => expect.poll(() => log).toContain(record),
    waitForCommit: (record) => expect.poll(() => state.committed).toContain(record),
    /** Expects these committed records, and `end:<reason>` last. */
    expectTranscript: async (...expected) => expect(await transcript).toEqual(expected),
  };
}
