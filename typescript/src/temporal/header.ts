// The header that tells an activity its task number. docs/temporal-formats.md specifies it.
// Workflow bundles include this file, so it uses no Node.js module.
import { defaultPayloadConverter, type Payload } from "@temporalio/common";

export const HEADER_NAME = "epochstream";
/** The task numbers between two activities are those of workflow tasks. */
export const TASKS_PER_ACTIVITY = 2 ** 27;

export interface TaskPosition {
  task: number;
  concurrentTasks: number[];
  /** Contains further concurrent tasks, which only the history identifies. */
  abandonedRange?: Range;
}

/** Consecutive numbers, without `end`. */
export type Range = [first: number, end: number];

/** Above this count, one range replaces those of the abandoned activities. */
const MAX_ABANDONED_RANGES = 16;
/** Above this count, a header packs its ranges. Temporal limits all of a task's to 4 MiB. */
const MAX_UNPACKED_RANGES = 128;
const PACKED_RADIX = 26;

/** The numbers must ascend. `pendingActivities` includes `abandonedActivities`, which only grows. */
export function encodeHeader(
  activityNumber: number,
  pendingActivities: number[],
  abandonedActivities: number[] = [],
): Payload {
  const hasAbandonedRange = listRanges(abandonedActivities).length > MAX_ABANDONED_RANGES;
  const abandonedRange = hasAbandonedRange
    ? `${abandonedActivities[0]}-${abandonedActivities.at(-1)! + 1}`
    : "";
  const omitted = new Set(hasAbandonedRange ? abandonedActivities : []);
  const numbers = pendingActivities.filter((pending) => !omitted.has(pending));
  if (listRanges(numbers).length > MAX_UNPACKED_RANGES) {
    return defaultPayloadConverter.toPayload(`5:${activityNumber}:${packRanges(numbers)}:${abandonedRange}`);
  }
  const fields = `${activityNumber}:${formatRanges(numbers)}`;
  return defaultPayloadConverter.toPayload(
    hasAbandonedRange ? `4:${fields}:${abandonedRange}` : `3:${fields}`,
  );
}

/** Writes the differences between the endpoints. A lowercase letter is a number's last digit. */
function packRanges(numbers: number[]): string {
  return listRanges(numbers)
    .flat()
    .map((endpoint, index, endpoints) => formatDigits(endpoint - (endpoints[index - 1] ?? 0), "a"))
    .join("");
}

function formatDigits(value: number, zeroDigit: string): string {
  const prefix = value >= PACKED_RADIX ? formatDigits(Math.floor(value / PACKED_RADIX), "A") : "";
  return prefix + String.fromCharCode(zeroDigit.charCodeAt(0) + (value % PACKED_RADIX));
}

function unpackRanges(text: string): Range[] {
  let endpoint = 0;
  const parseEndpoint = (digits: string) =>
    (endpoint += [...digits.toLowerCase()].reduce(
      (value, digit) => value * PACKED_RADIX + digit.charCodeAt(0) - "a".charCodeAt(0),
      0,
    ));
  return [...text.matchAll(/([A-Z]*[a-z])([A-Z]*[a-z])/g)].map(([, gap, length]) => [
    parseEndpoint(gap!),
    parseEndpoint(length!),
  ]);
}

function parseRanges(text: string): Range[] {
  return [...text.matchAll(/(\d+)-(\d+)/g)].map(([, first, end]) => [Number(first), Number(end)]);
}

function formatRanges(numbers: number[]): string {
  return listRanges(numbers)
    .map((range) => range.join("-"))
    .join(",");
}

function listRanges(numbers: number[]): Range[] {
  const ranges: Range[] = [];
  for (const number of numbers) {
    const lastRange = ranges.at(-1);
    if (lastRange?.[1] === number) {
      lastRange[1]++;
    } else {
      ranges.push([number, number + 1]);
    }
  }
  return ranges;
}

export function decodeHeader(payload: Payload): TaskPosition {
  if (payload.data?.[0] === 2) {
    return decodeVersion2(payload.data);
  }
  const json = new TextDecoder().decode(payload.data ?? undefined);
  const [, activityNumber, rangeList = "", first, end] =
    /^"3:(\d+):([\d,-]*)"$/.exec(json) ??
    /^"4:(\d+):([\d,-]*):(\d+)-(\d+)"$/.exec(json) ??
    /^"5:(\d+):([A-Za-z]*):(?:(\d+)-(\d+))?"$/.exec(json) ??
    [];
  if (activityNumber === undefined) {
    throw new TypeError(`the ${HEADER_NAME} header is ${json}, expected version 2 to 5; upgrade epochstream`);
  }
  const ranges = json.startsWith('"5') ? unpackRanges(rangeList) : parseRanges(rangeList);
  return {
    task: Number(activityNumber) * TASKS_PER_ACTIVITY,
    concurrentTasks: ranges.flatMap(listTasks),
    ...(first !== undefined && {
      abandonedRange: [Number(first) * TASKS_PER_ACTIVITY, Number(end) * TASKS_PER_ACTIVITY],
    }),
  };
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
