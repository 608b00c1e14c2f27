// Model calls, tools, runnables and subgraphs that fail or time out within a node that succeeds.
import { PromptTemplate } from "@langchain/core/prompts";
import { RunnableLambda } from "@langchain/core/runnables";
import { tool } from "@langchain/core/tools";
import { FakeListChatModel } from "@langchain/core/utils/testing";
import { expect, test } from "vitest";
import { z } from "zod";
import { write } from "../dist/temporal/index.js";
import { WordModel } from "./support/graph-program.js";
import { expectFailure } from "./support/known-issues.js";
import { buildGraph, ModelError, RETRY, runAttempts, Scenario } from "./support/langgraph-scenario.js";

const model = new WordModel();

const runNode = (answer) => runAttempts(() => buildGraph([{ answer }]).invoke({}));
const ignoreError = () => {};

async function writeTokens(chunks) {
  for await (const { text } of await chunks) await write(text);
}

test.each(["model", "subgraph", "aborted subgraph"])(
  "a %s that loses a race leaves no token",
  async (kind) => {
    const answer = async () => {
      const controller = new AbortController();
      await new Promise((onStall) => {
        const callModel = () => new WordModel({ onStall }).invoke("Sydney stall");
        const subgraph = buildGraph([{ callModel }]);
        (kind === "model" ? callModel() : subgraph.invoke({}, { signal: controller.signal })).catch(
          ignoreError,
        );
      });
      if (kind === "aborted subgraph") controller.abort();
      await model.invoke("Canberra");
    };
    const records = await runAttempts(async () => {
      const options = { streamMode: "messages", subgraphs: true };
      for await (const [, [chunk]] of await buildGraph([{ answer }]).stream({}, options))
        await write(chunk.text);
    });
    expect(records).toEqual(["Canberra"]);
  },
);

test("a loop over a failed sequence leaves no token", async () => {
  const chain = PromptTemplate.fromTemplate("{text}").pipe(model);
  const records = await runNode(async () => {
    await write("before");
    await writeTokens(chain.stream({ text: "Sydney is fail" })).catch(ignoreError);
    await writeTokens(chain.stream({ text: "Canberra" }));
  });
  expect(records).toEqual(["before", "Canberra"]);
});

test.each(["model", "subgraph"])(
  "a node that leaves its loop over a %s keeps what it has written",
  async (kind) => {
    const subgraph = buildGraph([{ stall: () => model.invoke("It is").then(() => new Promise(() => {})) }]);
    const records = await runNode(async () => {
      for await (const item of await (kind === "model"
        ? model.stream("It is")
        : subgraph.stream({}, { streamMode: "messages" }))) {
        const { text } = item[0] ?? item;
        await write(text);
        break;
      }
      await write("end");
    });
    expect(records).toEqual(["It", "end"]);
  },
);

test("the tokens of a handler that LangChain runs in the background belong to their call", async () => {
  const handleLLMNewToken = async (token) => (await new Promise(setImmediate), write(token));
  const options = { callbacks: [{ handleLLMNewToken }] };
  const answer = () =>
    model
      .invoke("Sydney fail")
      .catch(() => model.invoke("Canberra"))
      .then(ignoreError);
  expect(await runAttempts(() => buildGraph([{ answer }]).invoke({}, options))).toEqual(["Canberra"]);
});

test.each(["runnable", "tool"])("a retried %s leaves only its last try", async (kind) => {
  const cities = ["Canberra", "Sydney"];
  const findCity = async () => {
    await write(cities.pop());
    if (cities.length > 0) throw new ModelError();
  };
  const runnable =
    kind === "tool" ? tool(findCity, { name: "find", schema: z.string() }) : RunnableLambda.from(findCity);
  const records = await runNode(() =>
    runnable
      .invoke("?")
      .catch(() => runnable.invoke("?"))
      .then(ignoreError),
  );
  expect(records).toEqual(["Canberra"]);
});

test("a failed tool that is not retried keeps its records", async () => {
  const search = (query) => write(query).then(() => Promise.reject(new ModelError()));
  const searchTool = tool(search, { name: "search", schema: z.string() });
  const records = await runNode(async () => {
    for (const query of "ab") await searchTool.invoke(query).catch(ignoreError);
  });
  expect(records).toEqual(["a", "b"]);
});

test("a failed subgraph is withdrawn before its fallback", async () => {
  const scenario = new Scenario("invoke");
  const subgraph = buildGraph([
    { plan: scenario.createNode("Plan. ") },
    { answer: scenario.createNode("No", 1) },
  ]);
  expect(await runNode(() => subgraph.invoke({}).catch(() => write("Canberra")))).toEqual(["Canberra"]);
});

test("the events of a chain around a graph belong to their try", async () => {
  const graph = buildGraph([{ answer: new Scenario("streamEvents").createNode("Canberra", 1) }], RETRY);
  const records = await runAttempts(async () => {
    for await (const { event, data } of RunnableLambda.from((input) => input)
      .pipe(graph)
      .streamEvents({}, { version: "v2" })) {
      if (event === "on_custom_event") await write(data.length);
    }
  });
  expect(records).toEqual([1, 7]);
});

test.each([
  ['version "v1"', (graph) => graph.streamEvents({}, { version: "v1" })],
  ['version "v3"', (graph) => graph.streamEvents({}, { version: "v3" })],
  ["text/event-stream", (graph) => graph.stream({}, { encoding: "text/event-stream" })],
  ["text/event-stream", (graph) => graph.streamEvents({}, { version: "v2", encoding: "text/event-stream" })],
])("a write after a stream with %s is refused", async (form, streamGraph) => {
  const result = runAttempts(async () => {
    const items = [];
    for await (const item of await streamGraph(buildGraph([{ answer: () => ({ text: "Canberra" }) }])))
      items.push(item);
    await write(items.length);
  });
  await expect(result).rejects.toMatchObject({ nonRetryable: true, message: expect.stringContaining(form) });
});

test.each(["model", "chain around a graph"])(
  "a node that leaves its loop over the events of a %s keeps what it has written",
  async (kind) => {
    const slowModel = new FakeListChatModel({ responses: ["C".repeat(1000)], sleep: 5 });
    const graph = buildGraph([{ call: () => slowModel.invoke("?") }]);
    const runnable = kind === "model" ? slowModel : RunnableLambda.from(() => ({})).pipe(graph);
    const records = await runNode(async () => {
      for await (const { event, data } of runnable.streamEvents("?", { version: "v2" })) {
        if (event === "on_chat_model_stream") {
          await write(data.chunk.text);
          break;
        }
      }
      await write("end");
    });
    expect(records).toEqual(["C", "end"]);
  },
);

test("a node's loop over the events of a failed model leaves no token", async () => {
  const writeEvents = async (prompt) => {
    for await (const { event, data } of model.streamEvents(prompt, { version: "v2" })) {
      if (event === "on_chat_model_stream") await write(data.chunk.text);
    }
  };
  expect(await runNode(() => writeEvents("It is Sydney fail").catch(() => writeEvents("Canberra")))).toEqual([
    "Canberra",
  ]);
});

test("a node that reads a failed model through a pipe leaves no token", async () => {
  const writePipedTokens = async (prompt) =>
    writeTokens((await model.stream(prompt)).pipeThrough(new TransformStream()));
  const records = await runNode(() =>
    writePipedTokens("Sydney is not fail").catch(() => writePipedTokens("Canberra")),
  );
  await expectFailure(
    "A failed model call's tokens stay if a TypeScript node reads them indirectly",
    /Sydney/,
    () => expect(records).toEqual(["Canberra"]),
  );
});

test("the caller of a generator that formats a graph's items writes none of a failed try", async () => {
  const graph = buildGraph([{ answer: new Scenario("stream").createNode("Canberra", 1) }], RETRY);
  async function* formatItems() {
    for await (const text of await graph.stream({}, { streamMode: "custom" })) yield `data: ${text}`;
  }
  const records = await runAttempts(async () => {
    for await (const line of formatItems()) await write(line);
  });
  await expectFailure(
    "A generator around a TypeScript graph's loop keeps a failed try's first item",
    /Sydney/,
    () => expect(records).toEqual(["data: C", "data: anberra"]),
  );
});
