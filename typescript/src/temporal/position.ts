// The header that tells an activity its number. docs/temporal-formats.md specifies it.
// Workflow bundles include this file, so it uses no Node.js module.
import { defaultPayloadConverter, type Payload } from "@temporalio/common";
import { TASKS_PER_ACTIVITY } from "../source.js";

export const POSITION_HEADER = "epochstream";

export interface TaskPosition {
  task: number;
  concurrentTasks: number[];
}

/** Consecutive activity numbers, without `end`. */
type Range = [first: number, end: number];

/** Above this count, a header packs its ranges. Temporal limits all of a task's to 4 MiB. */
const MAX_UNPACKED_RANGES = 128;
const PACKED_RADIX = 26;
/** With Temporal's 2,000 pending activities, this stays within the cluster's limit on concurrent tasks. */
const MAX_ABANDONED_RANGE_LENGTH = 2_000;

/** `pendingActivities` must ascend. */
export function encodePosition(activityNumber: number, pendingActivities: number[]): Payload {
  const ranges: Range[] = [];
  for (const number of pendingActivities) {
    if (ranges.at(-1)?.[1] === number) {
      ranges.at(-1)![1]++;
    } else {
      ranges.push([number, number + 1]);
    }
  }
  return defaultPayloadConverter.toPayload(
    ranges.length > MAX_UNPACKED_RANGES
      ? `5:${activityNumber}:${packRanges(ranges)}:`
      : `3:${activityNumber}:${ranges.map((range) => range.join("-")).join(",")}`,
  );
}

export function decodePosition({ data }: Payload): TaskPosition {
  if (data?.[0] === 2) {
    return decodeVersion2(data);
  }
  const json = new TextDecoder().decode(data ?? undefined);
  const [, activityNumber, rangeList = "", abandonedFirst, abandonedEnd] =
    /^"3:(\d+):([\d,-]*)"$/.exec(json) ??
    /^"4:(\d+):([\d,-]*):(\d+)-(\d+)"$/.exec(json) ??
    /^"5:(\d+):([A-Za-z]*):(?:(\d+)-(\d+))?"$/.exec(json) ??
    [];
  if (activityNumber === undefined) {
    throw new TypeError(
      `the ${POSITION_HEADER} header is ${json}, expected version 2 to 5; upgrade epochstream`,
    );
  }
  const ranges = json.startsWith('"5') ? unpackRanges(rangeList) : parseRanges(rangeList);
  if (abandonedEnd !== undefined) {
    const end = Number(abandonedEnd);
    ranges.push([Math.max(Number(abandonedFirst), end - MAX_ABANDONED_RANGE_LENGTH), end]);
  }
  return { task: Number(activityNumber) * TASKS_PER_ACTIVITY, concurrentTasks: listTasks(ranges) };
}

/** Writes the differences between the endpoints. A lowercase letter is a number's last digit. */
function packRanges(ranges: Range[]): string {
  const formatDigits = (value: number, zeroDigit: string): string =>
    (value >= PACKED_RADIX ? formatDigits(Math.floor(value / PACKED_RADIX), "A") : "") +
    String.fromCharCode(zeroDigit.charCodeAt(0) + (value % PACKED_RADIX));
  return ranges
    .flat()
    .map((endpoint, index, endpoints) => formatDigits(endpoint - (endpoints[index - 1] ?? 0), "a"))
    .join("");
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

function decodeVersion2(data: Uint8Array): TaskPosition {
  const view = new DataView(data.buffer, data.byteOffset, data.byteLength);
  const getInteger = (offset: number) => Number(view.getBigInt64(offset));
  const ranges: Range[] = [];
  for (let offset = 9; offset < data.length; offset += 16) {
    ranges.push([getInteger(offset), getInteger(offset + 8)]);
  }
  return { task: getInteger(1), concurrentTasks: listTasks(ranges) };
}

function listTasks(ranges: Range[]): number[] {
  const numbers = ranges.flatMap(([first, end]) =>
    Array.from({ length: end - first }, (_, index) => first + index),
  );
  return [...new Set(numbers)]
    .sort((left, right) => left - right)
    .map((number) => number * TASKS_PER_ACTIVITY);
}
