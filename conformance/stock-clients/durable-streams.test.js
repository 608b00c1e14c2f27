import { stream } from "@durable-streams/client";
import { expect, inject, test, vi } from "vitest";

const [writerUrl, readerUrl] = inject("nodeUrls");

/** Opens an attempt and stages `records`. Returns a function that prepares and commits it. */
async function stageRecords(name, epoch, records, contentType = "application/json") {
  const sendOperation = async (operation, fields) => {
    const response = await fetch(`${writerUrl}/v1/attempts/${operation}`, {
      method: "POST",
      body: JSON.stringify({ stream: name, epoch, writer: `writer-${epoch}`, ...fields }),
    });
    expect(response.status, await response.text()).toBe(200);
  };
  await sendOperation("open", { startedAtMs: Date.now(), contentType });
  await sendOperation("append", { sequence: 0, records });
  return async ({ close }) => {
    await sendOperation("prepare", { recordCount: records.length, close });
    await sendOperation("commit", {});
  };
}

test.each(["sse", "long-poll"])("the stock client tails only completed attempts with %s", async (live) => {
  const name = `stock/${live}`;
  const url = `${readerUrl}/v1/stream/${name}`;
  const commitQuestion = await stageRecords(name, [0, 1, 1], ["question"]);
  await commitQuestion({ close: false });
  await stageRecords(name, [0, 2, 1], ["abandoned"]);

  const received = [];
  const response = await stream({ url, live });
  response.subscribeJson((batch) => void received.push(...batch.items));
  await vi.waitFor(() => expect(received).toEqual(["question"]), 10_000);
  const commitRetry = await stageRecords(name, [0, 2, 2], ["whole", { answer: "答え\n🙂" }]);
  await commitRetry({ close: true });

  const expected = ["question", "whole", { answer: "答え\n🙂" }];
  await vi.waitFor(() => expect(response.streamClosed).toBe(true), 10_000);
  await vi.waitFor(() => expect(received).toEqual(expected), 10_000);
  expect(await (await stream({ url, live: false })).json()).toEqual(expected);
});

test.each([
  ["text/plain", [" 答え", "\ndata: x"], Buffer.from(" 答え\ndata: x")],
  ["application/octet-stream", ["AP8=", "Cg=="], Buffer.from([0, 255, 10])],
])("the stock client reads the bytes of a %s attempt", async (contentType, records, expected) => {
  const name = `stock/${contentType}`;
  const commitAttempt = await stageRecords(name, [0, 1, 1], records, contentType);
  await commitAttempt({ close: true });

  const response = await stream({ url: `${readerUrl}/v1/stream/${name}`, live: false });
  expect(Buffer.from(await response.body())).toEqual(expected);
});
