// The TypeScript writers of AppendBenchmark, which passes the arguments and checks the records.
// Prints the acknowledgement latency of each append in microseconds.
import { setTimeout } from "node:timers/promises";
import { EpochStreamClient } from "../../dist/index.js";

/** Bounds the concurrent opens and commits, because each concurrent request takes a connection. */
const MAX_CONCURRENT_CALLS = 8;

const [url, prefix, ...numbers] = process.argv.slice(2);
const [nodeIndex, nodeCount, writerCount, recordCount, gapMs] = numbers.map(Number);
const client = new EpochStreamClient({ urls: url, token: process.env.EPOCHSTREAM_TOKEN });
const writers = [];
const latenciesMs = [];

async function callForEach(values, action) {
  const iterator = values.values();
  const drainIterator = async () => {
    for (const value of iterator) {
      await action(value);
    }
  };
  await Promise.all(Array.from({ length: MAX_CONCURRENT_CALLS }, drainIterator));
}

async function openAttempt(index) {
  writers.push(
    await client.openAttempt({ stream: prefix + index, epoch: [0, 1, 1], startedAtMs: Date.now() }),
  );
}

async function appendRecords(writer) {
  const startMs = performance.now() + Math.random() * gapMs;
  for (let sequence = 0; sequence < recordCount; sequence++) {
    const dueMs = startMs + sequence * gapMs;
    await setTimeout(Math.max(0, dueMs - performance.now()));
    // A timer may fire early.
    const appendMs = Math.min(dueMs, performance.now());
    await writer.append(sequence + "x".repeat(104));
    writer.flush().then(() => latenciesMs.push(performance.now() - appendMs));
  }
}

async function commitAttempt(writer) {
  await writer.prepare({ close: true });
  await writer.commit();
}

const writerIndexes = [...Array(writerCount).keys()].filter((index) => index % nodeCount === nodeIndex);
await callForEach(writerIndexes, openAttempt);
await Promise.all(writers.map(appendRecords));
await callForEach(writers, commitAttempt);
process.stdout.write(latenciesMs.map((latencyMs) => `${Math.round(latencyMs * 1000)}\n`).join(""));
