// The TypeScript writers of AppendBenchmark, which passes the arguments and checks the records.
import { setTimeout } from "node:timers/promises";
import { EpochStreamClient } from "../../dist/index.js";

const [url, prefix, ...numbers] = process.argv.slice(2);
const [writerCount, recordCount, gapMs] = numbers.map(Number);
const client = new EpochStreamClient({ urls: url });

async function writeStream(index) {
  const writer = await client.openAttempt({
    stream: prefix + index,
    epoch: [0, 1, 1],
    startedAtMs: Date.now(),
  });
  const startMs = performance.now() + Math.random() * gapMs;
  for (let sequence = 0; sequence < recordCount; sequence++) {
    await setTimeout(Math.max(0, startMs + sequence * gapMs - performance.now()));
    await writer.append(sequence + "x".repeat(104));
  }
  await writer.flush();
  const delayMs = performance.now() - startMs - (recordCount - 1) * gapMs;
  await writer.prepare({ close: true });
  await writer.commit();
  return delayMs;
}

const delaysMs = await Promise.all(Array.from({ length: writerCount }, (_, index) => writeStream(index)));
const { user, system } = process.cpuUsage();
console.log(
  `client: ${Math.round((user + system) / writerCount / recordCount)} us of CPU per append,`,
  `slowest last acknowledgement ${Math.round(Math.max(...delaysMs))} ms`,
);
