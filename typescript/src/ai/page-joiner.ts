import type { EpochStreamClient } from "../client.js";
import { getAttemptKey, type StreamEvent } from "../events.js";
import { createStoppedResults } from "./answer-writer.js";
import type { Chunk } from "./chunks.js";

type RecordsEvent = Extract<StreamEvent<Chunk>, { type: "records" }>;

/**
 * Joins the `records` events of a large attempt from a tool call to the end of its step. Only the
 * step's end shows whether the page may run the call, or whether a stop has ended it. An `abort`
 * that the workflow wrote after the attempt is moved into the attempt's event for the same reason.
 */
export async function* joinToolCallPages(
  client: EpochStreamClient,
  events: AsyncIterable<StreamEvent<Chunk>>,
): AsyncGenerator<StreamEvent<Chunk>, void> {
  let held: RecordsEvent | undefined;
  for await (let event of events) {
    if (held !== undefined && event.type !== "reset") {
      if (event.type === "records" && getAttemptKey(event) === getAttemptKey(held)) {
        event = { ...event, offset: held.offset, records: held.records.concat(event.records) };
      } else if (event.type === "records" && event.records[0]?.type === "abort") {
        yield { ...held, records: [...held.records, event.records[0]] };
        event = { ...event, offset: event.offset + 1, records: event.records.slice(1) };
      } else {
        yield held;
      }
      held = undefined;
    }
    if (
      event.type === "records" &&
      (endsInStepWithCall(event.records) || createStoppedResults(event.records).length > 0) &&
      (await hasLaterRecords(client, event))
    ) {
      held = event;
    } else {
      yield event;
    }
  }
}

function endsInStepWithCall(chunks: Chunk[]): boolean {
  const last = chunks.findLast(({ type }) => /^(tool-input-available|finish-step|finish|abort)$/.test(type));
  return last?.type === "tool-input-available";
}

async function hasLaterRecords(client: EpochStreamClient, event: RecordsEvent): Promise<boolean> {
  // Holding a call without a later record could stall an answer that waits for the page's result.
  const description = await client.admin.describeStream(event.stream).catch(() => undefined);
  return (description?.nextOffset ?? 0) > event.offset + event.records.length;
}
