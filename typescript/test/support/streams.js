import { onTestFinished } from "vitest";
import { StreamState } from "../../src/index.js";

/** Opens an attempt, stages `records` durably and returns the writer. */
export async function stageRecords(client, stream, epoch, records, options = {}) {
  const writer = await client.openAttempt({ stream, epoch, startedAtMs: Date.now(), ...options });
  await appendRecords(writer, records);
  return writer;
}

export async function appendRecords(writer, records) {
  for (const record of records) {
    await writer.append(record);
  }
  await writer.flush();
}

export async function commitAttempt(writer, { close = false } = {}) {
  await writer.prepare({ close });
  return writer.commit();
}

export async function commitRecords(client, stream, epoch, records, { close, ...options } = {}) {
  return commitAttempt(await stageRecords(client, stream, epoch, records, options), { close });
}

/** Reads in the background until the stream or the test ends. */
export function startReader(client, stream, options = {}) {
  const controller = new AbortController();
  const reader = { state: new StreamState(), events: [], retryErrors: [] };
  const onRetry = (error) => reader.retryErrors.push(error);
  reader.finished = (async () => {
    for await (const event of client.readEvents(stream, { signal: controller.signal, onRetry, ...options })) {
      reader.events.push({ ...event, receivedAtMs: performance.now() });
      reader.state.applyEvent(event);
    }
    return reader.state.committed;
  })();
  // A test that expects the rejection attaches its handler later.
  reader.finished.catch(() => {});
  onTestFinished(() => controller.abort());
  return reader;
}
