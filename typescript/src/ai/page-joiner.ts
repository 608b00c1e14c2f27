import type { EpochStreamClient } from "../client.js";
import { getAttemptKey, type StreamEvent } from "../events.js";
import type { Chunk } from "./chunks.js";

type RecordsEvent = Extract<StreamEvent<Chunk>, { type: "records" }>;

/**
 * Joins the `records` events of a large attempt from a tool call to the end of its step. Only the
 * step's end shows whether the page may run the call, or whether a stop has ended it.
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
      } else {
        yield held;
      }
      held = undefined;
    }
    if (
      event.type === "records" &&
      endsInStepWithCall(event.records) &&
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
