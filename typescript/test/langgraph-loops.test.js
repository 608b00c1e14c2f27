// Loops over a graph that do more than write each item, and graphs beside other retries.
import { mkdtemp, readFile, rm, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { setTimeout } from "node:timers/promises";
import { FakeListChatModel } from "@langchain/core/utils/testing";
import { MemorySaver } from "@langchain/langgraph";
import { beforeEach, expect, test, vi } from "vitest";
import { restoreCheckpoint, saveCheckpoint, savepoint, write } from "../dist/temporal/index.js";
import {
  buildGraph,
  CONFIG,
  ModelError,
  RETRY,
  runAttempts,
  Scenario,
} from "./support/langgraph-scenario.js";

const CUSTOM = { ...CONFIG, streamMode: "custom" };

let createNode;
beforeEach(() => {
  const scenario = new Scenario("stream");
  createNode = (...parameters) => scenario.createNode(...parameters);
});

const buildRetriedGraph = () => buildGraph([{ answer: createNode("Canberra", 1) }], RETRY);

function buildResumedGraph() {
  const steps = [{ plan: createNode("Plan. ") }, { answer: createNode("Canberra", 1) }];
  return buildGraph(steps, {}, { checkpointer: new MemorySaver() });
}

const getInput = (attempt) => (attempt === 1 ? { text: "" } : null);

async function writeItems(items, convertItem = (item) => item) {
  for await (const item of await items) {
    await write(convertItem(item));
  }
}

async function collectItems(items) {
  const collected = [];
  for await (const item of await items) {
    collected.push(item);
  }
  return collected;
}

/** Streams three tokens and fails. */
class FailingModel extends FakeListChatModel {
  async *_streamResponseChunks(...parameters) {
    yield* super._streamResponseChunks(...parameters);
    throw new ModelError();
  }
}

test("a write after a break does not belong to the item's failed node", async () => {
  const records = await runAttempts(async () => {
    for await (const text of await buildRetriedGraph().stream({}, CUSTOM)) {
      await write(text);
      await setTimeout(50);
      break;
    }
    await write("fallback");
  });
  expect(records).toEqual(["fallback"]);
});

test("tasks beside the loop, and those from its body, keep their records", async () => {
  const records = await runAttempts(async () => {
    let writeTitle, title;
    const runLoop = async () => {
      for await (const text of await buildRetriedGraph().stream({}, CUSTOM)) {
        title ??= new Promise((resolve) => (writeTitle = resolve)).then(() => write("title"));
        await Promise.all([write(text), (writeStatus(), status)]);
      }
    };
    let writeStatus;
    const status = new Promise((resolve) => (writeStatus = resolve)).then(() => write("status"));
    await runLoop();
    await (writeTitle(), title);
  });
  expect(records).toEqual(["status", "C", "anberra", "title"]);
});

test("two loops in one activity keep their items apart", async () => {
  const graphs = [buildRetriedGraph(), buildGraph([{ search: createNode("12", 0, 5) }])];
  const records = await runAttempts(() =>
    Promise.all(graphs.map((graph) => writeItems(graph.stream({}, CUSTOM), (text) => text.length))),
  );
  expect(records.sort()).toEqual([1, 1, 1, 7]);
});

test("the caller of a generator around the loop writes to the item's try", async () => {
  async function* generateTokens() {
    for await (const text of await buildRetriedGraph().stream({}, CUSTOM)) {
      yield { text };
    }
  }
  expect(await runAttempts(() => writeItems(generateTokens()))).toEqual([{ text: "C" }, { text: "anberra" }]);
});

test("a savepoint in a node covers its items", async () => {
  const callModel = createNode("Canberra", 1);
  const graph = buildGraph([{ answer: () => savepoint(callModel).catch(callModel) }]);
  expect(await runAttempts(() => writeItems(graph.stream({}, CUSTOM)))).toEqual(["C", "anberra"]);
});

test.each(["messages", "events", "chunk events"])(
  "the tokens of a failed model call are withdrawn from %s",
  async (mode) => {
    const fallback = new FakeListChatModel({ responses: ["Canberra"] });
    const model = new FailingModel({ responses: ["Syd"] }).withFallbacks([fallback]);
    const graph = buildGraph([{ answer: async () => ({ text: (await model.invoke("?")).text }) }]);
    const getText = ({ event, name, data }) =>
      mode === "events"
        ? event === "on_chat_model_stream" && data.chunk.text
        : event === "on_chain_stream" && name === "LangGraph" && data.chunk[0].text;
    const records = await runAttempts(() =>
      mode === "messages"
        ? writeItems(graph.stream({}, { streamMode: "messages" }), ([message]) => message.text)
        : writeItems(
            graph.streamEvents({}, { version: "v2", streamMode: "messages" }),
            (event) => getText(event) || "",
          ),
    );
    expect(records.join("")).toBe("Canberra");
  },
);

test("a resume emits the messages that a failed loop had not written", async () => {
  const model = new FakeListChatModel({ responses: ["Canberra"] });
  const answer = vi.fn(async () => ({ text: (await model.invoke("?")).text }));
  const graph = buildGraph([{ answer }], {}, { checkpointer: new MemorySaver() });
  const records = await runAttempts(async (attempt) => {
    for await (const [message] of await graph.stream(getInput(attempt), {
      ...CONFIG,
      streamMode: "messages",
    })) {
      await write(message.text);
      if (attempt === 1 && message.text === "n") {
        await vi.waitUntil(async () => (await graph.getState(CONFIG)).values.text, 60_000);
        throw new ModelError();
      }
    }
  });
  expect([records.join(""), answer.mock.calls.length]).toEqual(["Canberra", 1]);
});

test.each(["messages", "events"])(
  "a resume within one attempt emits the unread tokens of %s",
  async (mode) => {
    const model = new FakeListChatModel({ responses: ["Canberra"] });
    const answer = vi.fn(async () => ({ text: (await model.invoke("?")).text }));
    const graph = buildGraph([{ answer }], {}, { checkpointer: new MemorySaver() });
    const writeTokens = async (input) => {
      const items = await (mode === "messages"
        ? graph.stream(input, { ...CONFIG, streamMode: "messages" })
        : graph.streamEvents(input, { ...CONFIG, version: "v2" }));
      for await (const item of items) {
        const text = (mode === "messages" ? item[0] : item.data.chunk)?.content ?? "";
        await write(text);
        if (input !== null && text === "n") {
          await vi.waitUntil(async () => (await graph.getState(CONFIG)).values.text, 60_000);
          throw new ModelError();
        }
      }
    };
    const records = await runAttempts(() => writeTokens({ text: "" }).catch(() => writeTokens(null)));
    expect([records.join(""), answer.mock.calls.length]).toEqual(["Canberra", 1]);
  },
);

test.each([{}, RETRY])("a subgraph's updates appear once, with the options %j", async (options) => {
  const subgraph = buildGraph([{ plan: createNode("Plan. ") }, { answer: createNode("Canberra", 1) }]);
  const graph = buildGraph([{ sub: subgraph }], options, { checkpointer: new MemorySaver() });
  const config = { ...CONFIG, streamMode: "updates", subgraphs: true };
  const records = await runAttempts((attempt) =>
    writeItems(graph.stream(getInput(attempt), config), ([, update]) => Object.keys(update)[0]),
  );
  expect(records).toEqual(["plan", "answer", "sub"]);
});

test("a resume repeats no values", async () => {
  const graph = buildResumedGraph();
  const records = await runAttempts((attempt) =>
    writeItems(graph.stream(getInput(attempt), { ...CONFIG, streamMode: "values" }), ({ text }) => text),
  );
  expect(records).toEqual(["", "Plan. ", "Plan. Canberra"]);
});

test("heartbeat checkpoints and the graph restore each record once", async () => {
  const answers = [createNode("One. "), createNode("Two. ", 1)];
  const answer = ({ text }) => answers[+text.includes("One")]();
  const graph = buildGraph([{ answer }], {}, { checkpointer: new MemorySaver() });
  const records = await runAttempts(async () => {
    for (let turn = restoreCheckpoint() ?? 0; turn < 2; turn++) {
      const input = (await graph.getState(CONFIG)).next.length > 0 ? null : { text: "" };
      for await (const text of await graph.stream(input, CUSTOM)) {
        await write(text);
        saveCheckpoint(turn);
      }
      saveCheckpoint(turn + 1);
    }
  });
  expect(records.join("")).toBe("One. Two. ");
});

test.each([
  ["joins the items", async (items) => write((await collectItems(items)).join(""))],
  ["writes the items after the graph", async (items) => writeItems(collectItems(items))],
  ["pipes the items", async (items) => (await items).pipeTo(new WritableStream({ write }))],
])("an activity that %s fails after a node's retry", async (_, consumeItems) => {
  const graph = buildRetriedGraph();
  const runActivity = () => runAttempts(() => consumeItems(graph.stream({}, CUSTOM)));
  await expect(runActivity()).rejects.toThrow("text of a failed try");
  expect((await runActivity()).join("")).toBe("Canberra");
});

test.each([
  ["is withdrawn with a finished node's text", ["Sydney", "anberra"], "text of a failed try"],
  ["is kept with a failed try's text", [". ", "anberra"], "text of a failed try"],
  ["has the items of one try", [". ", "!", "anberra"], undefined],
])("a batch of items that %s", async (_, batchEnds, expectedError) => {
  const graph = buildGraph([{ plan: createNode("Plan. ") }, { answer: createNode("Canberra", 1) }], RETRY);
  const result = runAttempts(async () => {
    let batch = "";
    for await (const text of await graph.stream({}, CUSTOM)) {
      batch += text;
      if (batchEnds.some((end) => batch.endsWith(end))) {
        await write({ text: batch });
        batch = "";
      }
    }
  });
  if (expectedError === undefined) {
    expect(await result).toEqual([{ text: "Plan. " }, { text: "Canberra" }]);
  } else {
    await expect(result).rejects.toThrow(expectedError);
  }
});

test("an unrelated record after a node's retry is accepted", async () => {
  const records = await runAttempts(async () => {
    await collectItems(buildRetriedGraph().stream({}, CUSTOM));
    await write("title");
  });
  expect(records).toEqual(["title"]);
});

test("a resume emits the collected items of skipped nodes", async () => {
  const graph = buildResumedGraph();
  const records = await runAttempts(async (attempt) =>
    write((await collectItems(graph.stream(getInput(attempt), CUSTOM))).join("")),
  );
  expect(records).toEqual(["Plan. Canberra"]);
});

test("a resume does not repeat items that a loop has buffered and written", async () => {
  const steps = ["One ", "Two.", "Three."].map((text, index) => ({
    [`n${index}`]: createNode(text, index >> 1),
  }));
  const graph = buildGraph(steps, {}, { checkpointer: new MemorySaver() });
  const records = await runAttempts(async (attempt) => {
    let sentence = "";
    for await (const text of await graph.stream(getInput(attempt), CUSTOM)) {
      if ((sentence += text).endsWith(".")) {
        await write(sentence);
        sentence = "";
      }
    }
  });
  expect(records).toEqual(["One Two.", "Three."]);
});

test("a batch with a failed try's text fails only its attempt", async () => {
  const graph = buildGraph([{ answer: createNode("Canberra", 1) }], RETRY, {
    checkpointer: new MemorySaver(),
  });
  const result = runAttempts(async () => {
    let batch = "";
    for await (const text of await graph.stream({}, CUSTOM)) {
      if ((batch += text).endsWith("anberra")) await write(batch);
    }
  });
  const error = await result.catch((reason) => reason);
  expect([error.message, error.nonRetryable]).toEqual([
    expect.stringContaining("text of a failed try"),
    undefined,
  ]);
});

test("a resume emits the items that a loop has buffered after its first write", async () => {
  const graph = buildResumedGraph();
  const records = await runAttempts(async (attempt) => {
    let batch = "";
    for await (const text of await graph.stream(getInput(attempt), CUSTOM)) {
      batch += text;
      if (text === "P" || text === "anberra") {
        await write(batch);
        batch = "";
      }
    }
  });
  expect(records.join("")).toBe("Plan. Canberra");
});

test.each([1, 2, 3].flatMap((failedIndex) => [2, 3, 4, 5, 7].map((batchSize) => [failedIndex, batchSize])))(
  "a resume at node %d writes each item once, in batches of %d",
  async (failedIndex, batchSize) => {
    const texts = ["One ", "Two ", "Three ", "Four."];
    const steps = texts.map((text, index) => ({ [`n${index}`]: createNode(text, +(index === failedIndex)) }));
    const graph = buildGraph(steps, {}, { checkpointer: new MemorySaver() });
    const records = await runAttempts(async (attempt) => {
      const batch = [];
      for await (const text of await graph.stream(getInput(attempt), CUSTOM)) {
        if (batch.push(text) === batchSize) await write(batch.splice(0).join(""));
      }
      await write(batch.join(""));
    });
    expect(records.join("")).toBe(texts.join(""));
  },
);

test("a resume does not repeat a batch that a loop has written at an update", async () => {
  const graph = buildResumedGraph();
  const config = { ...CONFIG, streamMode: ["custom", "updates"] };
  const records = await runAttempts(async (attempt) => {
    const batch = [];
    for await (const [mode, item] of await graph.stream(getInput(attempt), config)) {
      if (mode === "custom") batch.push(item);
      else if (batch.length > 0) await write(batch.splice(0).join(""));
    }
  });
  expect(records).toEqual(["Plan. ", "Canberra"]);
});

test("a resume repairs a batch with a failed try's text", async () => {
  const graph = buildGraph([{ answer: createNode("Canberra", 1) }], RETRY, {
    checkpointer: new MemorySaver(),
  });
  const result = runAttempts(async (attempt) => {
    let batch = "";
    for await (const text of await graph.stream(getInput(attempt), CUSTOM)) {
      if ((batch += text).endsWith("anberra")) await write(batch);
    }
    if (attempt === 1) throw new ModelError();
  });
  expect(await result).toEqual(["Canberra"]);
});

test("a resume repairs a batch with the text of a parallel failed try", async () => {
  let [batch, hasWritten, hasFailed] = ["", false, false];
  const plan = async (_state, { writer }) => {
    await vi.waitUntil(() => batch !== "", 60_000);
    writer("Plan.");
    await vi.waitUntil(() => hasWritten, 60_000);
    return { text: "Plan." };
  };
  const answer = async (_state, { writer }) => {
    writer(hasFailed ? "Canberra" : "Sydney");
    if (hasFailed) return;
    await vi.waitUntil(async () => (await graph.getState(CONFIG)).values.text, 60_000);
    hasFailed = true;
    throw new ModelError();
  };
  const graph = buildGraph([{ plan, answer }], {}, { checkpointer: new MemorySaver() });
  const result = runAttempts(async (attempt) => {
    batch = "";
    for await (const text of await graph.stream(getInput(attempt), CUSTOM)) {
      batch += text;
      if (text === "Plan.") {
        await write(batch);
        hasWritten = true;
      }
    }
  });
  expect(await result).toEqual(["Plan."]);
});

test("a resume keeps the rest of a partly written buffer", async () => {
  const graph = buildResumedGraph();
  const records = await runAttempts(async (attempt) => {
    let buffer = "";
    for await (const text of await graph.stream(getInput(attempt), CUSTOM)) {
      const endIndex = (buffer += text).lastIndexOf(".") + 1;
      if (endIndex > 0) await write(buffer.slice(0, endIndex));
      buffer = buffer.slice(endIndex);
    }
    await write(buffer);
  });
  expect(records.join("")).toBe("Plan. Canberra");
});

test("the example of docs/savepoints.md prints the answer", async (context) => {
  const manual = await readFile(join(import.meta.dirname, "../../docs/savepoints.md"), "utf8");
  // Within the package, the program can import it by name.
  const directory = await mkdtemp(join(import.meta.dirname, "../.manual-"));
  context.onTestFinished(() => rm(directory, { recursive: true }));
  const path = join(directory, "program.js");
  await writeFile(path, /```js\n(.*?)```/s.exec(manual)[1]);
  const log = vi.spyOn(console, "log");
  await import(path);
  expect(log).toHaveBeenLastCalledWith("Canberra");
});
