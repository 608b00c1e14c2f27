// Real graphs in activities. Each scenario runs with every way in which an activity can write.
import { createRequire } from "node:module";
import { setTimeout } from "node:timers/promises";
import {
  Command,
  entrypoint,
  interrupt,
  MemorySaver,
  Send,
  START,
  StateGraph,
  task,
} from "@langchain/langgraph";
import { InMemoryCache } from "@langchain/langgraph-checkpoint";
import { beforeEach, describe, expect, test } from "vitest";
import { write } from "../dist/temporal/index.js";
import {
  buildGraph,
  CONFIG,
  ModelError,
  RETRY,
  runAttempts,
  Scenario,
  State,
  STYLES,
} from "./support/langgraph-scenario.js";

const SEED_COUNT = Number(process.env.EPOCHSTREAM_GRAPH_SEEDS ?? 10);

describe.each(STYLES)("%s", (style) => {
  let scenario, checkpointer;
  const createNode = (...parameters) => scenario.createNode(...parameters);
  const createSteps = (failureCount = 1) => [
    { plan: createNode("Plan. ") },
    { answer: createNode("Canberra", failureCount) },
  ];
  beforeEach(() => {
    scenario = new Scenario(style);
    checkpointer = new MemorySaver();
  });

  test("a node's retry withdraws the failed try", async () => {
    expect(await scenario.runActivity(buildGraph(createSteps(2), RETRY))).toBe("Plan. Canberra");
  });

  test("a parallel node keeps its records", async () => {
    const graph = buildGraph([{ search: createNode("12", 0, 20), answer: createNode("ab", 1) }], RETRY);
    expect([...(await scenario.runActivity(graph))].sort().join("")).toBe("12ab");
  });

  test.each(["sync", "async", "exit"])(
    "a resume restores the finished nodes, with durability %s",
    async (durability) => {
      const graph = buildGraph(createSteps(2), {}, { checkpointer });
      expect(await scenario.runActivity(graph, { durability })).toBe("Plan. Canberra");
      expect(scenario.tryCounts).toEqual({ "Plan. ": 1, Canberra: 3 });
    },
  );

  test("a resume within one attempt repeats and loses nothing", async () => {
    const graph = buildGraph(createSteps(), {}, { checkpointer });
    const records = await runAttempts(() =>
      scenario.runGraph(graph, { text: "" }).catch(() => scenario.runGraph(graph, null)),
    );
    expect(records.join("")).toBe("Plan. Canberra");
  });

  test("a retry with new input restores nothing of earlier attempts", async () => {
    const graph = buildGraph(createSteps(2), {}, { checkpointer });
    const records = await runAttempts((attempt) =>
      scenario.runGraph(graph, attempt < 3 ? { text: "" } : null),
    );
    expect(records.join("")).toBe("Plan. Canberra");
  });

  test("a resume of a finished graph restores everything", async () => {
    const graph = buildGraph(createSteps(0), {}, { checkpointer });
    const records = await runAttempts(async (attempt) => {
      await scenario.runGraph(graph, attempt === 1 ? { text: "" } : null);
      if (attempt === 1) throw new ModelError();
    });
    expect([records.join(""), scenario.tryCounts.Canberra]).toEqual(["Plan. Canberra", 1]);
  });

  test("a later activity repeats no committed node, and an interrupted one keeps its records", async () => {
    const approve = async () => {
      await scenario.emitText("Approve? ");
      return { text: interrupt("?") };
    };
    const [plan, answer] = createSteps();
    const graph = buildGraph([plan, { approve }, answer], RETRY, { checkpointer });
    const first = await runAttempts(() => scenario.runGraph(graph, { text: "" }), "1");
    const second = await runAttempts(() => scenario.runGraph(graph, new Command({ resume: "yes" })), "2");
    expect([first.join(""), second.join("")]).toEqual(["Plan. Approve? ", "Approve? Canberra"]);
  });

  test.each([
    ["a node's retry", RETRY],
    ["a resume", {}],
  ])(
    "a node that returns a command for its parent graph keeps its records, before %s",
    async (_, options) => {
      const plan = createNode("Plan. ");
      const handOff = async () =>
        new Command({ graph: Command.PARENT, goto: "answer", update: await plan() });
      const graph = new StateGraph(State)
        .addNode("planner", buildGraph([{ handOff }]), { ends: ["answer"] })
        .addNode("answer", createNode("Canberra", 1), options)
        .addEdge(START, "planner")
        .compile({ checkpointer });
      expect(await scenario.runActivity(graph)).toBe("Plan. Canberra");
    },
  );

  test("sends to one node are separate tasks", async () => {
    const nodes = [createNode("ab"), createNode("cd", 1, 10), createNode("ef")];
    const graph = new StateGraph(State)
      .addNode("search", ({ index }) => nodes[index]())
      .addConditionalEdges(START, () => nodes.map((_, index) => new Send("search", { index })))
      .compile({ checkpointer });
    expect([...(await scenario.runActivity(graph))].sort().join("")).toBe("abcdef");
  });

  test.each([1, 3])(
    "a functional task appears once and in order, with %d tries of its caller",
    async (maxAttempts) => {
      const [plan, answer] = [task("plan", createNode("Plan. ")), createNode("Canberra", 1)];
      const greet = createNode("Hello. ");
      const runTasks = async () => (await greet(), await plan(), await answer());
      const retry = { ...RETRY.retryPolicy, maxAttempts };
      const graph = entrypoint({ name: "main", checkpointer }, () =>
        task({ name: "run", retry }, runTasks)(),
      );
      expect(await scenario.runActivity(graph)).toBe("Hello. Plan. Canberra");
    },
  );

  test.each(["before", "after"])(
    "a functional task that ends just %s its caller's failure appears once",
    async (order) => {
      const errors = [new ModelError()];
      const plan = task("plan", createNode("Plan. ", 0, 5));
      const graph = entrypoint({ name: "main", checkpointer }, async () => {
        const result = plan();
        result.catch(() => {});
        await (order === "after" && errors.length > 0 ? undefined : result);
        if (errors.length > 0) throw errors.pop();
        return "done";
      });
      expect(await scenario.runActivity(graph)).toBe("Plan. ");
      expect(order === "after" || scenario.tryCounts["Plan. "] === 1).toBe(true);
    },
  );

  test("a resume restores a node whose edge has failed", async () => {
    const errors = [new ModelError()];
    const graph = new StateGraph(State)
      .addNode("plan", createNode("Plan. "))
      .addEdge(START, "plan")
      .addConditionalEdges("plan", () => (errors.length > 0 ? Promise.reject(errors.pop()) : []))
      .compile({ checkpointer });
    expect(await scenario.runActivity(graph)).toBe("Plan. ");
  });

  test("a node's timeout withdraws the try, also what it writes afterwards", async () => {
    let finishFirstTry, firstTry;
    const answer = async () => {
      if (firstTry === undefined) {
        await scenario.emitText("Sydney");
        return (firstTry = new Promise((resolve) => (finishFirstTry = resolve)).then(() =>
          scenario.emitText("!"),
        ));
      }
      finishFirstTry();
      await firstTry;
      await scenario.emitText("Canberra");
    };
    expect(await scenario.runActivity(buildGraph([{ answer }], { ...RETRY, timeout: 200 }))).toBe("Canberra");
  });

  test("an error handler replaces the failed node's records", async () => {
    const graph = buildGraph([{ answer: createNode("Canberra", 1) }], { errorHandler: createNode("Sorry.") });
    expect(await scenario.runActivity(graph)).toBe("Sorry.");
  });

  test("the cache serves only nodes without records", async () => {
    let silentCount = 0;
    const cached = { cachePolicy: true };
    const graph = new StateGraph(State)
      .addNode("silent", () => void silentCount++, cached)
      // LangGraph leaks a rejection from `streamEvents` if all of a step's nodes hit the cache.
      .addNode("uncached", () => {})
      .addNode("plan", createNode("Plan. "), cached)
      .addNode("answer", createNode("Canberra", 1), cached)
      .addEdge(START, "silent")
      .addEdge(START, "uncached")
      .addEdge("silent", "plan")
      .addEdge("plan", "answer")
      .compile({ cache: new InMemoryCache() });
    const records = await runAttempts(() => scenario.runGraph(graph, { text: "" }));
    expect([records.join(""), silentCount]).toEqual(["Plan. Canberra", 1]);
  });

  test("a caller that aborts the graph keeps the partial answer", async () => {
    const controller = new AbortController();
    const answer = async () => {
      await scenario.emitText("Can");
      await setTimeout(50);
      controller.abort();
      await new Promise(() => {});
    };
    const run = () => scenario.runGraph(buildGraph([{ answer }]), {}, { signal: controller.signal });
    expect(await runAttempts(() => expect(run()).rejects.toThrow(/abort/i))).toEqual(["Can"]);
  });

  test.each([...Array(SEED_COUNT).keys()])("random graph %d writes each node once", async (seed) => {
    let state = seed + 1;
    const drawInteger = (limit) => ((state = (state * 48_271) % 2_147_483_647) >> 8) % limit;
    const texts = [];
    const createGraph = (depth, compileOptions) => {
      const createMember = () => {
        if (depth < 2 && drawInteger(4) === 0) return createGraph(depth + 1);
        texts.push(String.fromCodePoint(0x4e00 + 2 * texts.length, 0x4e01 + 2 * texts.length));
        return createNode(texts.at(-1), drawInteger(4) === 0 ? 1 : 0, drawInteger(4));
      };
      const steps = Array.from({ length: 1 + drawInteger(3) }, (_, step) =>
        Object.fromEntries(
          Array.from({ length: 1 + drawInteger(2) }, (_, index) => [`n${step}${index}`, createMember()]),
        ),
      );
      return buildGraph(steps, drawInteger(2) === 0 ? RETRY : {}, compileOptions);
    };
    const durability = ["sync", "async", "exit"][seed % 3];
    const text = await scenario.runActivity(createGraph(0, { checkpointer }), { durability });
    expect([...text].sort().join("")).toBe(texts.join(""));
    expect(texts.filter(([first, second]) => text.indexOf(first) > text.indexOf(second))).toEqual([]);
  });
});

test("the CommonJS build of LangGraph is followed too", async () => {
  const langGraph = createRequire(import.meta.url)("@langchain/langgraph");
  expect(langGraph.StateGraph).not.toBe(StateGraph);
  const graph = new langGraph.StateGraph(langGraph.Annotation.Root({ text: langGraph.Annotation() }))
    .addNode("answer", new Scenario("invoke").createNode("Canberra", 1), RETRY)
    .addEdge(START, "answer")
    .compile();
  expect(await runAttempts(() => graph.invoke({}))).toEqual(["C", "anberra"]);
});

test("a retry of the whole graph withdraws the failed run", async () => {
  const scenario = new Scenario("invoke");
  const graph = buildGraph([
    { plan: scenario.createNode("Plan. ") },
    { answer: scenario.createNode("Canberra", 1) },
  ]);
  expect((await runAttempts(() => graph.withRetry().invoke({}))).join("")).toBe("Plan. Canberra");
});

test("a graph outside an activity is unchanged", async () => {
  await runAttempts(() => write("installs the hooks"));
  const graph = buildGraph([{ answer: new Scenario("stream").createNode("Canberra", 1) }], RETRY);
  const items = [];
  for await (const item of await graph.stream({}, { ...CONFIG, streamMode: "custom" })) {
    items.push(item);
  }
  expect(items).toEqual(["Sydney", "!", "C", "anberra"]);
});
