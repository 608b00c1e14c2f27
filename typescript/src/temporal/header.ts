// The header that tells an activity its task number. docs/temporal-formats.md specifies it.
// Workflow bundles include this file, so it uses no Node.js module.
import { defaultPayloadConverter, type Payload } from "@temporalio/common";

export const HEADER_NAME = "epochstream";
/** The task numbers between two activities are those of workflow tasks. */
export const TASKS_PER_ACTIVITY = 2 ** 27;

export interface TaskPosition {
  task: number;
  concurrentTasks: number[];
}

/** Consecutive activity numbers, without `end`. */
type Range = [first: number, end: number];

/** `pendingActivities` must ascend. */
export function encodeHeader(activityNumber: number, pendingActivities: Iterable<number>): Payload {
  const ranges: Range[] = [];
  for (const pending of pendingActivities) {
    const lastRange = ranges.at(-1);
    if (lastRange?.[1] === pending) {
      lastRange[1]++;
    } else {
      ranges.push([pending, pending + 1]);
    }
  }
  return defaultPayloadConverter.toPayload(
    `3:${activityNumber}:${ranges.map((range) => range.join("-")).join(",")}`,
  );
}

export function decodeHeader(payload: Payload): TaskPosition {
  if (payload.data?.[0] === 2) {
    return decodeVersion2(payload.data);
  }
  const json = new TextDecoder().decode(payload.data ?? undefined);
  const activityNumber = /^"3:(\d+):[\d,-]*"$/.exec(json)?.[1];
  if (activityNumber === undefined) {
    throw new TypeError(`the ${HEADER_NAME} header is ${json}, expected version 2 or 3; upgrade epochstream`);
  }
  const ranges = [...json.matchAll(/(\d+)-(\d+)/g)].map(([, first, end]): Range => [
    Number(first),
    Number(end),
  ]);
  return { task: Number(activityNumber) * TASKS_PER_ACTIVITY, concurrentTasks: ranges.flatMap(listTasks) };
}

function decodeVersion2(data: Uint8Array): TaskPosition {
  const view = new DataView(data.buffer, data.byteOffset, data.byteLength);
  const getInteger = (offset: number) => Number(view.getBigInt64(offset));
  const ranges: Range[] = [];
  for (let offset = 9; offset < data.length; offset += 16) {
    ranges.push([getInteger(offset), getInteger(offset + 8)]);
  }
  return { task: getInteger(1), concurrentTasks: ranges.flatMap(listTasks) };
}

function listTasks([first, end]: Range): number[] {
  return Array.from({ length: end - first }, (_, index) => (first + index) * TASKS_PER_ACTIVITY);
}
