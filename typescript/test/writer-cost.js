// The TypeScript part of bench/measure-writers.
import assert from "node:assert/strict";
import { setTimeout } from "node:timers/promises";
import { EpochStreamClient } from "epochstream";

const { EPOCHSTREAM_URL, EPOCHSTREAM_TOKEN } = process.env;
const client = new EpochStreamClient({ urls: EPOCHSTREAM_URL.split(","), token: EPOCHSTREAM_TOKEN });

async function writeRecords(writer, startMs, rate, recordCount) {
  for (let index = 0; index < recordCount; index++) {
    const delayMs = rate && startMs + (1000 * index) / rate - performance.now();
    if (delayMs > 0) {
      await setTimeout(delayMs);
    }
    await writer.append({ type: "text-delta", id: "0", delta: `token ${index}` });
  }
  await writer.prepare({ close: true });
  assert.equal((await writer.commit()).recordCount, recordCount);
}

for (const load of process.argv.slice(2)) {
  const [agentCount, rate, recordCount] = load.split(":").map(Number);
  const openAttempt = () =>
    client.openAttempt({ stream: `cost/${crypto.randomUUID()}`, epoch: [0, 1, 1], startedAtMs: Date.now() });
  const writers = await Promise.all(Array.from({ length: agentCount }, openAttempt));
  const [startMs, startUsage] = [performance.now(), process.cpuUsage()];
  const getOffsetMs = (index) => rate && (1000 * index) / rate / agentCount;
  await Promise.all(
    writers.map((writer, index) => writeRecords(writer, startMs + getOffsetMs(index), rate, recordCount)),
  );
  const [seconds, { user, system }] = [(performance.now() - startMs) / 1000, process.cpuUsage(startUsage)];
  const recordRate = Math.round((agentCount * recordCount) / seconds);
  console.log(
    `TypeScript ${load}: ${recordRate} records/s, ${((user + system) / 1e6 / seconds).toFixed(3)} cores`,
  );
}
