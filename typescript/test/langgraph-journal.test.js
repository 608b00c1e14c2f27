// What the checkpointer stores for a resume, and the resumes that cannot deliver an item again.
import { setTimeout } from "node:timers/promises";
import { AIMessage } from "@langchain/core/messages";
import { Context } from "@temporalio/activity";
import {
  Annotation,
  Command,
  interrupt,
  MemorySaver,
  MessagesAnnotation,
  Send,
  START,
  StateGraph,
  UntrackedValueChannel,
} from "@langchain/langgraph";
import { expect, test, vi } from "vitest";
import { findOutput } from "../dist/temporal/activity-output.js";
import { write } from "../dist/temporal/index.js";
import { encodePosition, POSITION_HEADER } from "../dist/temporal/position.js";
import { encodeScope, SCOPE_HEADER } from "../dist/temporal/scope.js";
import { hashText } from "../dist/temporal/stream-address.js";
import { expectFailure } from "./support/known-issues.js";
import {
  buildGraph,
  CONFIG,
  ModelError,
  RETRY,
  runAttempts,
  Scenario,
  State,
} from "./support/langgraph-scenario.js";

const CUSTOM = { ...CONFIG, streamMode: "custom" };
const LOG_CHECKPOINT_ID = "00000000-0000-6000-8000-000000000000";

const getInput = (attempt) => (attempt === 1 ? { text: "" } : null);
const buildStoredGraph = (...steps) => buildGraph(steps, {}, { checkpointer: new MemorySaver() });

function failFirstAttempt() {
  if (Context.current().info.attempt === 1) throw new ModelError();
}

function buildResumedGraph() {
  const scenario = new Scenario("stream");
  return buildStoredGraph(
    { plan: scenario.createNode("Plan. ") },
    { answer: scenario.createNode("Canberra", 1) },
  );
}

async function writeItems(items, convertItem = (item) => item) {
  for await (const item of await items) await write(convertItem(item));
}

function createLegacyConfig() {
  const { workflowExecution, activityId } = Context.current().info;
  const namespace = `epochstream-${hashText(`${workflowExecution.runId}/${activityId}`)}`;
  return { configurable: { thread_id: "1", checkpoint_ns: namespace, checkpoint_id: LOG_CHECKPOINT_ID } };
}

/** `plan` finishes beside `answer`, which then fails in the first attempt. */
function buildParallelGraph(usesSend) {
  const plan = () => write("Plan. ").then(() => ({ text: "Plan. " }));
  const answer = () =>
    vi.waitUntil(async () => (await graph.getState(CONFIG)).values.text, 60_000).then(failFirstAttempt);
  const graph = new StateGraph(State)
    .addNode({ plan, answer })
    .addConditionalEdges(START, () =>
      ["plan", "answer"].map((name) => (usesSend ? new Send(name, {}) : name)),
    )
    .compile({ checkpointer: new MemorySaver() });
  return graph;
}

test.each([null, 1n])(
  "stored records replace an item that serialization alters, with the field %s",
  async (field) => {
    class Status {
      field = field;
      getText = () => "b";
    }
    const plan = (_, { writer }) => ["a", new Status(), "c"].forEach((item) => writer(item));
    let isHandled = false;
    const end = () => vi.waitUntil(() => isHandled, 60_000).then(failFirstAttempt);
    const graph = buildStoredGraph({ plan }, { end });
    const convertItem = (item) => ((isHandled ||= item === "c"), item.getText?.() ?? item);
    const records = await runAttempts((attempt) =>
      writeItems(graph.stream(getInput(attempt), CUSTOM), convertItem),
    );
    expect(records).toEqual(["a", "b", "c"]);
  },
);

test("a retry without a loop restores the records of the first loop", async () => {
  const graph = buildStoredGraph({ plan: new Scenario("stream").createNode("Plan. ") });
  const records = await runAttempts((attempt) =>
    attempt === 1 ? writeItems(graph.stream({}, CUSTOM)).then(failFirstAttempt) : graph.invoke(null, CONFIG),
  );
  expect(records).toEqual(["P", "lan. "]);
});

test("a resume emits no values for a step that had none", async () => {
  const graph = buildStoredGraph(
    { plan: () => ({ text: "Plan. " }) },
    { wait: () => {} },
    { end: failFirstAttempt },
  );
  const options = { ...CONFIG, streamMode: "values" };
  const records = await runAttempts((attempt) =>
    writeItems(graph.stream(getInput(attempt), options), ({ text }) => text),
  );
  expect(records).toEqual(["", "Plan. "]);
});

test.each([
  ["getState", async (graph) => (await graph.getState(CONFIG)).values.text],
  ["getStateHistory", async (graph) => (await graph.getStateHistory(CONFIG).next()).value],
  ["get", (graph) => graph.checkpointer.get(CONFIG)],
])("a retry that only reads the finished state with %s is refused", async (_, readState) => {
  const graph = buildStoredGraph({ answer: new Scenario("stream").createNode("Canberra") });
  const result = runAttempts(async () => {
    if (!(await readState(graph))) await writeItems(graph.stream({}, CUSTOM));
    failFirstAttempt();
  });
  await expect(result).rejects.toThrow("has only read its state");
});

test.each([
  [true, 1, {}, expect.stringContaining("a workflow reset")],
  [true, 2, {}, ["Booked."]],
  [false, 1, {}, ["Booked."]],
  [false, 1, { firstRunId: "a", retried: true }, expect.stringContaining("a workflow reset or retry")],
  [false, 1, { firstRunId: "a" }, ["Booked."]],
  [false, 1, { firstRunId: "a later execution", retried: true }, ["Booked."]],
])(
  "a resume of a state from after a reset point is refused (reset %s, activity %d, scope %j)",
  async (isReset, number, fields, expected) => {
    const graph = buildStoredGraph(
      { plan: () => write("Plan. ") },
      { book: () => (interrupt("?"), write("Booked.")) },
    );
    const runActivity = (generation, activityNumber, startOffsetMs, input) =>
      runAttempts(() => {
        const { headers, info } = findOutput();
        const startedAtMs = info.scheduledTimestampMs + startOffsetMs;
        headers[POSITION_HEADER] = encodePosition(activityNumber, []);
        headers[SCOPE_HEADER] = encodeScope({
          ...info.workflowExecution,
          generation,
          producer: "workflow",
          run: 0,
          startedAtMs,
          ...(generation === "b" && fields),
        });
        return graph.invoke(input, CONFIG);
      }, generation);
    await runActivity("a", 1, 0, {});
    // A reset run has the start time of the original one, and a new execution has a later one.
    const result = runActivity("b", number, isReset ? 0 : 1, new Command({ resume: "yes" }));
    expect(await result.catch(({ message }) => message)).toEqual(expected);
  },
);

test.each([{}, RETRY])(
  "a message of a node that runs again appears once, with the options %j",
  async (options) => {
    const errors = [new ModelError()];
    const createUpdate = () => ({ message: new AIMessage({ content: "Canberra", id: "1" }) });
    const subgraph = buildGraph([{ say: createUpdate }]);
    const answer = () =>
      subgraph.invoke({}).then(() => (errors.length > 0 ? Promise.reject(errors.pop()) : createUpdate()));
    const graph = buildGraph([{ answer }], options, { checkpointer: new MemorySaver() });
    const config = { ...CONFIG, streamMode: "messages", subgraphs: true };
    const records = await runAttempts((attempt) =>
      writeItems(graph.stream(getInput(attempt), config), ([, [{ text }]]) => text),
    );
    expect(records).toEqual(["Canberra"]);
  },
);

test("a new record of a resumed graph follows the replayed items", async () => {
  const cite = () => write("[source]").then(failFirstAttempt);
  const graph = buildStoredGraph({ plan: new Scenario("stream").createNode("Plan. ") }, { cite });
  const records = await runAttempts(async (attempt) => {
    for await (const text of await graph.stream(getInput(attempt), CUSTOM))
      await setTimeout(50).then(() => write(text));
  });
  expect(records).toEqual(["P", "lan. ", "[source]"]);
});

test("a resume keeps the record for an interrupt that the activity has answered", async () => {
  const graph = buildStoredGraph({ book: () => (interrupt("?"), write("Booked.")) });
  const records = await runAttempts(async (attempt) => {
    for (const input of attempt === 1 ? [{}, new Command({ resume: "yes" })] : [null]) {
      for await (const update of await graph.stream(input, CONFIG))
        await ("__interrupt__" in update && write("Approve? "));
    }
    failFirstAttempt();
  });
  expect(records).toEqual(["Approve? ", "Booked."]);
});

test.each([
  [false, false, ["Plan. ", "PLAN. "]],
  [true, false, ["Plan. ", "PLAN. "]],
  [false, true, [""]],
  [true, true, [""]],
])(
  "an update keeps the records of the results that it applies (send %s, id %s)",
  async (usesSend, hasId, expected) => {
    const graph = buildParallelGraph(usesSend);
    const records = await runAttempts(async (attempt) => {
      if (attempt > 1)
        await graph.updateState(hasId ? (await graph.getState(CONFIG)).config : CONFIG, {}, "answer");
      await write((await graph.invoke(getInput(attempt), CONFIG)).text.toUpperCase());
    });
    expect(records).toEqual(expected);
  },
);

test("a missing manifest is an error", async () => {
  const graph = buildParallelGraph(false);
  const { writes } = graph.checkpointer;
  const result = runAttempts((attempt) => {
    Object.keys(writes).forEach((key) => key.includes("epochstream-") && delete writes[key]);
    return graph.invoke(getInput(attempt), CONFIG).catch(failFirstAttempt);
  });
  await expect(result).rejects.toThrow("lacks row");
});

test("a later activity with the same id restores nothing", async () => {
  const graph = buildStoredGraph(
    { plan: () => write("Plan. ") },
    { book: () => (interrupt("?"), write("Booked.")) },
  );
  const runActivity = (number, input) =>
    runAttempts(() => {
      findOutput().headers[POSITION_HEADER] = encodePosition(number, []);
      return graph.invoke(input, CONFIG);
    });
  expect([await runActivity(1, {}), await runActivity(2, new Command({ resume: "yes" }))]).toEqual([
    ["Plan. "],
    ["Booked."],
  ]);
});

test("the task log of release 0.4.0 is restored", async () => {
  const graph = buildResumedGraph();
  await expect(graph.invoke({ text: "" }, CONFIG)).rejects.toThrow(ModelError);
  const change = {
    id: "000000000000001-000000000000001-000000000000000",
    key: "| 4a0e4b0c-5d0b-3c57-9a55-0b0b1f1e3f6d",
    output: {
      ...{ graphId: "|", step: 1, position: 2, isCall: false, writtenItemIds: [], batchedTaskIds: [] },
      ...{ records: ['"P"'], items: [[0, [[], "custom", "lan. "], "9f1c"]] },
    },
  };
  const records = await runAttempts(async () => {
    const checkpoint = {
      v: 4,
      id: LOG_CHECKPOINT_ID,
      channel_values: {},
      channel_versions: {},
      versions_seen: {},
    };
    await graph.checkpointer.put(createLegacyConfig(), checkpoint, { step: -1 }, {});
    await graph.checkpointer.putWrites(createLegacyConfig(), [["epochstream1", [change]]], change.id);
    await writeItems(graph.stream(null, CUSTOM));
    failFirstAttempt();
  });
  expect(records.join("")).toBe("Plan. Canberra");
});

test("the journal has a change without the id that release 0.4.0 needs to load it", async () => {
  const graph = buildResumedGraph();
  const records = await runAttempts(async (attempt) => {
    await writeItems(graph.stream(getInput(attempt), CUSTOM));
    const { pendingWrites } = await graph.checkpointer.getTuple(createLegacyConfig());
    await write(pendingWrites.flatMap(([, , changes]) => changes.map((change) => "id" in change)));
  });
  expect(records.at(-1)).toEqual([false]);
});

test("a count of items omits those of a failed try", async () => {
  const graph = buildGraph([{ answer: new Scenario("stream").createNode("Canberra", 1) }], RETRY);
  const records = await runAttempts(async () => {
    const items = [];
    for await (const item of await graph.stream({}, CUSTOM)) items.push(item);
    await write(items.length);
  });
  await expectFailure("A count or an excerpt of LangGraph items includes failed tries", /\[ 4 \]/, () =>
    expect(records).toEqual([2]),
  );
});

test("a node that runs again after an interrupt gets the items of its subgraph", async () => {
  const subgraph = buildGraph([{ plan: () => ({ text: "Plan. " }) }]);
  const book = async () => {
    await writeItems(subgraph.stream({}, { streamMode: "updates" }), ({ plan }) => plan.text);
    interrupt("?");
  };
  const graph = buildStoredGraph({ book });
  const records = await runAttempts(() =>
    graph.invoke({}, CONFIG).then(() => graph.invoke(new Command({ resume: "yes" }), CONFIG)),
  );
  expect(records).toEqual(["Plan. "]);
});

test("a node gets the replayed events of its subgraph while the activity's loop is behind", async () => {
  const subgraph = buildGraph([
    { search: () => ({ text: "Found. " }) },
    { plan: () => ({ text: "Plan. " }) },
  ]);
  const research = async () => {
    for await (const { event, name } of subgraph.streamEvents({}, { version: "v2" })) {
      if (event === "on_chain_end" && name === "plan") await write(name);
    }
    failFirstAttempt();
  };
  const graph = buildStoredGraph({ research });
  const records = await runAttempts(async (attempt) => {
    const items = await graph.stream(getInput(attempt), {
      ...CONFIG,
      streamMode: "updates",
      subgraphs: true,
    });
    while (!(await items.next()).done) await setTimeout(100);
  });
  expect(records).toEqual(["plan"]);
});

test.each([true, false])(
  "a graph that is aborted and called again withdraws the first run (same input %s)",
  async (isSameInput) => {
    const [controller, input] = [new AbortController(), {}];
    const answer = () =>
      controller.signal.aborted
        ? write("Canberra")
        : write("Sydney").then(() => (controller.abort(), new Promise(() => {})));
    const graph = buildGraph([{ answer }]);
    const records = await runAttempts(() =>
      graph.invoke(input, { signal: controller.signal }).catch(() => graph.invoke(isSameInput ? input : {})),
    );
    const checkRecords = () => expect(records).toEqual(["Canberra"]);
    await (isSameInput
      ? checkRecords()
      : expectFailure(
          "A TypeScript graph that times out and is called again keeps its tokens",
          /Sydney/,
          checkRecords,
        ));
  },
);

test("a resume does not emit the input message of a finished subgraph", async () => {
  const prompt = new AIMessage({ content: "prompt", id: "1" });
  const subgraph = new StateGraph(MessagesAnnotation)
    .addNode("read", () => {})
    .addEdge(START, "read")
    .compile();
  const delegate = () => subgraph.invoke({ messages: [prompt] }).then((state) => (failFirstAttempt(), state));
  const graph = buildStoredGraph({ delegate });
  const config = { ...CONFIG, streamMode: "messages", subgraphs: true };
  const records = await runAttempts((attempt) =>
    writeItems(graph.stream(getInput(attempt), config), ([, [{ text }]]) => text),
  );
  await expectFailure("A resumed LangGraph graph emits a subgraph's input message", /prompt/, () =>
    expect(records).toEqual([]),
  );
});

test.each(
  ["none", "before", "after"].flatMap((point) =>
    ["node retry", "resume", "resume in the attempt"].map((recovery) => [point, recovery]),
  ),
)(
  "a node's second task does not get the items that its first has read (failure %s, %s)",
  async (failurePoint, recovery) => {
    const failurePoints = new Set([failurePoint]);
    const failOnce = (point) => failurePoints.delete(point) && Promise.reject(new ModelError());
    const subagent = buildGraph([{ compose: () => ({ text: "" }) }], {}, { checkpointer: true });
    const runRound = async ({ text }) => {
      await (text && failOnce("before"));
      const items = subagent.stream(text ? null : { text }, { streamMode: "updates" });
      await writeItems(items, (update) => `${text.length}: ${Object.keys(update)}`);
      await (text && failOnce("after"));
      await write(`${text.length} ends`);
      return { text: "." };
    };
    const graph = new StateGraph(State)
      .addNode("runRound", runRound, recovery === "node retry" ? RETRY : {})
      .addEdge(START, "runRound")
      .addConditionalEdges("runRound", ({ text }) => (text.length < 2 ? "runRound" : []))
      .compile({ checkpointer: new MemorySaver() });
    const records = await runAttempts((attempt) =>
      graph
        .invoke(getInput(attempt), CONFIG)
        .catch((error) => (recovery === "resume" ? Promise.reject(error) : graph.invoke(null, CONFIG))),
    );
    expect(records).toEqual(["0: compose", "0 ends", "1 ends"]);
  },
);

test("a resume emits the values of a skipped node whose only write is untracked", async () => {
  const checkpointer = new MemorySaver();
  const putCheckpoint = checkpointer.put.bind(checkpointer);
  checkpointer.put = async (config, checkpoint, metadata) => {
    if (metadata.step === 1) failFirstAttempt();
    return putCheckpoint(config, checkpoint, metadata);
  };
  const graph = new StateGraph(Annotation.Root({ ...State.spec, jumpTo: () => new UntrackedValueChannel() }))
    .addNode({ route: () => ({ jumpTo: "answer" }), answer: () => ({ text: "Canberra" }) })
    .addEdge(START, "route")
    .addEdge("route", "answer")
    .compile({ checkpointer });
  const options = { ...CONFIG, streamMode: "values", durability: "sync" };
  const records = await runAttempts((attempt) =>
    writeItems(graph.stream(getInput(attempt), options), ({ text }) => text),
  );
  await expectFailure(
    "A resumed TypeScript agent omits one repeated `values` item",
    /\[ '', 'Canberra' \]/,
    () => expect(records).toEqual(["", "", "Canberra"]),
  );
});

test("a skipped task does not move the earlier records of its subagent", async () => {
  const checkpointer = new MemorySaver();
  const putCheckpoint = checkpointer.put.bind(checkpointer);
  checkpointer.put = async (config, checkpoint, metadata) => {
    if (metadata.step === 2 && !config.configurable.checkpoint_ns) failFirstAttempt();
    return putCheckpoint(config, checkpoint, metadata);
  };
  const subagent = buildGraph([{ plan: () => write("Plan. ") }], {}, { checkpointer: true });
  const runRound = async ({ text }) => {
    await (text && write("Approved."));
    await subagent.invoke(text ? null : { text });
    return { text: "." };
  };
  const graph = new StateGraph(State)
    .addNode("runRound", runRound)
    .addEdge(START, "runRound")
    .addConditionalEdges("runRound", ({ text }) => (text.length < 2 ? "runRound" : []))
    .compile({ checkpointer });
  const records = await runAttempts((attempt) =>
    graph.invoke(getInput(attempt), { ...CONFIG, durability: "sync" }),
  );
  expect(records).toEqual(["Plan. ", "Approved."]);
});
