// Draws a graph, and an activity that streams it. Each try of a leaf has a unique label.
import { randomBytes } from "node:crypto";
import { setImmediate, setTimeout } from "node:timers/promises";
import { dispatchCustomEvent } from "@langchain/core/callbacks/dispatch";
import { SimpleChatModel } from "@langchain/core/language_models/chat_models";
import { AIMessageChunk } from "@langchain/core/messages";
import { ChatGenerationChunk } from "@langchain/core/outputs";
import {
  Annotation,
  Command,
  entrypoint,
  getWriter,
  interrupt,
  InvalidUpdateError,
  Send,
  START,
  StateGraph,
  task,
} from "@langchain/langgraph";
import { write } from "../../dist/temporal/index.js";
import { ModelError } from "./langgraph-scenario.js";

const NODE_STYLES = ["write", "write in model loop", "write in callback"];
const ITEM_STYLES = ["custom", "messages", "updates", "values", "tasks", "debug", "mixed", "buffer"];
const EVENT_STYLES = ["custom events", "model events", "node events", "graph events"];
const MODEL_STYLES = ["write in model loop", "write in callback", "messages", "model events"];
const STREAM_MODES = { mixed: ["custom", "updates"], buffer: ["custom"] };
const RETRY_POLICY = { initialInterval: 1, jitter: false, maxAttempts: 2, logWarning: false };
const MAX_LEAF_COUNT = 6;

const State = Annotation.Root({
  labels: Annotation({
    reducer: (left, right) => [...new Set([...left, ...right])].sort(),
    default: () => [],
  }),
  model: Annotation({ reducer: (_left, right) => right }),
});

export class Random {
  #state;

  constructor(seed) {
    this.#state = Math.imul(seed + 1, 0x9e3779b1) >>> 1 || 1;
  }

  drawInteger(limit) {
    return ((this.#state = (this.#state * 48_271) % 2_147_483_647) >> 8) % limit;
  }

  drawBoolean(probability) {
    return this.drawInteger(1000) < 1000 * probability;
  }

  choose(values) {
    return values[this.drawInteger(values.length)];
  }
}

/** Streams the words of its prompt. It throws at the word `fail`, and calls `onStall` and stalls at `stall`. */
export class WordModel extends SimpleChatModel {
  constructor({ onStall, ...fields } = {}) {
    super(fields);
    this.onStall = onStall;
  }

  _llmType() {
    return "words";
  }

  async _call(...parameters) {
    let text = "";
    for await (const chunk of this._streamResponseChunks(...parameters)) text += chunk.text;
    return text;
  }

  async *_streamResponseChunks([prompt], _options, runManager) {
    for (const text of prompt.text.split(" ")) {
      if (text === "fail") throw new ModelError("model");
      if (text === "stall") await new Promise(() => this.onStall());
      const chunk = new ChatGenerationChunk({ text, message: new AIMessageChunk(text) });
      yield chunk;
      await runManager?.handleLLMNewToken(text, undefined, undefined, undefined, undefined, { chunk });
    }
  }
}

/** The faults of one run of the activity. A reference has none, and collects its records. */
export class Execution {
  failureCounts = {};
  loopFault;
  referenceLabels;
  referenceRecords = [];
  loopRecordCount = 0;
  buffer = "";
  controller = new AbortController();

  constructor(fields) {
    Object.assign(this, fields);
  }

  writeRecord(record) {
    return this.referenceLabels ? this.referenceRecords.push(record) : write(record);
  }
}

export class Program {
  leafNames = [];
  #nodeCount = 0;

  constructor(seed) {
    const random = (this.random = new Random(seed));
    // Consecutive seeds cover all styles.
    const styles = [...NODE_STYLES, ...ITEM_STYLES, ...EVENT_STYLES];
    this.style = styles[seed % styles.length];
    this.isFunctional = random.drawBoolean(0.25);
    this.durability = random.choose(["async", "async", "sync", "exit"]);
    this.config = { configurable: { thread_id: "1" } };
    // A loop's buffer cannot be rolled back within an attempt.
    const hasRollbacks = this.style !== "buffer";
    this.maxWidth = hasRollbacks ? random.choose([1, 2]) : 1;
    this.hasRetries = hasRollbacks && random.drawBoolean(0.4);
    this.hasInterrupts = hasRollbacks && random.drawBoolean(0.3);
    while (this.leafNames.length < 2 || this.leafNames.length > MAX_LEAF_COUNT) {
      this.leafNames = [];
      this.steps = this.#drawSteps(0);
    }
    // The other methods change the steps, and with them the items of these styles.
    const hasOneMethod =
      this.isFunctional || ["values", "tasks", "debug", "node events"].includes(this.style);
    this.resumeMethods = hasOneMethod
      ? ["null"]
      : ["null", "null", "command", "update", "last id", "earlier id"];
  }

  toString() {
    const { style, isFunctional, durability, hasRetries, hasInterrupts, maxWidth } = this;
    return JSON.stringify({ style, isFunctional, durability, hasRetries, hasInterrupts, maxWidth });
  }

  /** Whether `record` has the name of an outermost node, and the label of a leaf outside that node. */
  isInputLabel(record) {
    const [, nodeName, leafName] = /^(\w+) (leaf\d+)#/.exec(record) ?? [];
    const containsLeaf = ({ name, steps }) => name === leafName || steps.flat().some(containsLeaf);
    return this.steps.flat().some((node) => node.name === nodeName && !containsLeaf(node));
  }

  #drawSteps(depth) {
    const drawArray = (maxLength, drawElement) =>
      Array.from({ length: 1 + this.random.drawInteger(maxLength) }, drawElement);
    return drawArray(depth > 0 ? 2 : 3, () => drawArray(this.maxWidth, () => this.#drawNode(depth)));
  }

  #drawNode(depth) {
    const { random } = this;
    const isLeaf = depth === 2 || random.drawBoolean(0.5 + 0.25 * depth);
    const kind = isLeaf ? "leaf" : random.choose(["subgraph", "caller", "tasks", "sends"]);
    const name = `${kind}${this.#nodeCount++}`;
    if (isLeaf) this.leafNames.push(name);
    const retryPolicy = this.hasRetries && random.drawBoolean(0.5) ? RETRY_POLICY : undefined;
    const drawLeaves = () => [Array.from({ length: this.maxWidth }, () => this.#drawNode(2))];
    const steps = isLeaf ? [] : kind === "sends" ? drawLeaves() : this.#drawSteps(depth + 1);
    return { name, kind, retryPolicy, steps, hasInterrupt: this.hasInterrupts && random.drawBoolean(0.3) };
  }

  buildGraph(execution, checkpointer) {
    return this.isFunctional
      ? entrypoint({ name: "main", checkpointer }, this.#createTaskCaller(execution, this.steps))
      : this.#buildStateGraph(execution, this.steps).compile({ checkpointer });
  }

  #buildStateGraph(execution, steps) {
    const builder = new StateGraph(State);
    let previous = START;
    for (const step of steps) {
      for (const node of step) {
        builder.addNode(node.name, this.#createAction(execution, node, true), {
          retryPolicy: node.retryPolicy,
        });
        builder.addEdge(previous, node.name);
      }
      previous = step.map(({ name }) => name);
    }
    return builder;
  }

  #createAction(execution, node, isNode) {
    if (node.kind === "leaf") return this.#createLeaf(execution, node);
    if (node.kind === "tasks") return this.#createTaskCaller(execution, node.steps);
    let builder = new StateGraph(State);
    if (node.kind === "sends") {
      const [leaves] = node.steps;
      leaves.forEach((leaf) =>
        builder.addNode(leaf.name, this.#createLeaf(execution, leaf), { retryPolicy: leaf.retryPolicy }),
      );
      builder.addConditionalEdges(START, () => leaves.map(({ name }) => new Send(name, {})));
    } else {
      builder = this.#buildStateGraph(execution, node.steps);
    }
    const graph = builder.compile();
    return isNode && node.kind !== "caller" ? graph : () => graph.invoke({ labels: [] });
  }

  #createTaskCaller(execution, steps) {
    const createTask = (node) =>
      task({ name: node.name, retry: node.retryPolicy }, this.#createAction(execution, node, false));
    const taskSteps = steps.map((step) => step.map(createTask));
    return async () => {
      const results = [];
      for (const step of taskSteps) results.push(...(await Promise.all(step.map((call) => call({})))));
      return { labels: results.flatMap(({ labels }) => labels) };
    };
  }

  #createLeaf(execution, { name, hasInterrupt }) {
    const { style, random } = this;
    const emitText = async (text) => {
      if (style === "write" || style === "mixed") await execution.writeRecord(`node ${text}`);
      if (style === "custom" || style === "mixed" || style === "buffer") getWriter()(text);
      if (style === "custom events") await dispatchCustomEvent("text", text);
    };
    const handler = { awaitHandlers: true, handleLLMNewToken: (token) => execution.writeRecord(token) };
    const callModel = async (prompt, onStall) => {
      const callbacks = style === "write in callback" ? [handler] : undefined;
      for await (const { text } of await new WordModel({ callbacks, onStall }).stream(prompt)) {
        if (style === "write in model loop") await execution.writeRecord(text);
      }
    };
    return async () => {
      const isReference = execution.referenceLabels !== undefined;
      if (hasInterrupt && !isReference) interrupt("continue?");
      const labels = execution.referenceLabels?.filter((label) => label.startsWith(`${name}#`)) ?? [
        `${name}#${randomBytes(3).toString("hex")}`,
      ];
      const prompts = labels.map((label) => `${label}a ${label}b`);
      if (!isReference && random.drawBoolean(0.3))
        prompts.unshift(`discarded ${random.choose(["fail", "stall"])}`);
      for (const label of labels) await emitText(`${label} start `);
      for (const prompt of MODEL_STYLES.includes(style) ? prompts : []) {
        await new Promise((resolve, reject) => {
          const call = callModel(prompt, () => setImmediate().then(resolve));
          call.then(resolve, prompt.startsWith("discarded") ? resolve : reject);
        });
      }
      await (random.drawBoolean(0.5) && setTimeout(2));
      for (const label of labels) await emitText(`${label}. end `);
      if (execution.failureCounts[name]-- > 0) throw new ModelError(name);
      return { labels };
    };
  }

  /** Returns the input and the config that continue from the checkpointer's state. */
  async prepareResume(graph, method) {
    const { config } = this;
    if ((await graph.checkpointer.getTuple(config)) === undefined) return [{ labels: [] }, config];
    if (method === "update") {
      // LangGraph refuses an update after parallel nodes.
      await graph.updateState(config, { model: "fallback" }).catch((error) => {
        if (!(error instanceof InvalidUpdateError)) throw error;
      });
    } else if (method.endsWith(" id")) {
      const history = [];
      for await (const state of graph.getStateHistory(config)) history.push(state.config);
      return [null, method === "last id" ? history[0] : this.random.choose(history)];
    }
    return [method === "command" ? new Command({ update: { model: "fallback" } }) : null, config];
  }

  async runGraph(execution, graph, input, config) {
    const { style, durability, random } = this;
    const options = { ...config, durability, signal: execution.controller.signal };
    if (NODE_STYLES.includes(style)) {
      await graph.invoke(input, options);
    } else {
      const items = EVENT_STYLES.includes(style)
        ? graph.streamEvents(input, { ...options, version: "v2" })
        : await graph.stream(input, {
            ...options,
            streamMode: STREAM_MODES[style] ?? [style],
            subgraphs: true,
          });
      for await (const item of items) {
        await (random.drawBoolean(0.1) && setTimeout(1));
        await this.#handleItem(execution, item);
      }
    }
    if (execution.buffer !== "") await execution.writeRecord(execution.buffer);
    const state = this.hasInterrupts ? await graph.getState(graph.checkpointer.lastConfig) : undefined;
    const answers = state?.tasks.flatMap(({ interrupts }) => interrupts).map(({ id }) => [id, "yes"]);
    if (answers?.length > 0) {
      await this.runGraph(
        execution,
        graph,
        new Command({ resume: Object.fromEntries(answers) }),
        this.config,
      );
    }
  }

  async #handleItem(execution, item) {
    for (const record of Array.isArray(item)
      ? this.#convertItem(execution, ...item)
      : this.#convertEvent(item)) {
      await execution.writeRecord(record);
      if (++execution.loopRecordCount === execution.loopFault?.number) {
        if (execution.loopFault.kind === "loop error") throw new ModelError("loop");
        execution.controller.abort(new ModelError("abort"));
      }
    }
  }

  #convertEvent({ event, name, data, metadata }) {
    switch (`${this.style} ${event}`) {
      case "custom events on_custom_event":
        return [data];
      case "model events on_chat_model_stream":
        return [data.chunk.text];
      case "node events on_chain_end":
        return name.startsWith("leaf") ? (data.output?.labels ?? []) : [];
      case "graph events on_chain_stream":
        return metadata.langgraph_node === undefined ? listUpdateLabels(data.chunk) : [];
      default:
        return [];
    }
  }

  #convertItem(execution, namespace, mode, data) {
    // The subgraph of a node's later try has a counter in its namespace.
    const depth = namespace.filter((part) => part.includes(":")).length;
    if (this.style === "buffer") {
      const text = execution.buffer + data;
      execution.buffer = text.slice(text.lastIndexOf(".") + 1);
      return text.includes(".") ? [text.slice(0, text.lastIndexOf(".") + 1)] : [];
    }
    switch (mode) {
      case "messages":
        return [data[0].text];
      case "updates":
        return listUpdateLabels(data).filter((record) => record.startsWith("leaf"));
      case "values":
        return data?.labels && !("__interrupt__" in data) ? [`${depth} ${data.labels}`] : [];
      case "debug":
        return data.type === "checkpoint"
          ? [`${depth} step ${data.step}`]
          : this.#convertItem(execution, namespace, "tasks", data.payload);
      case "tasks":
        return "input" in data
          ? [`${data.name} started`]
          : data.result?.labels
            ? [`${data.name} finished`]
            : [];
      default:
        return [data];
    }
  }
}

function listUpdateLabels(update) {
  return Object.entries(update ?? {}).flatMap(([name, value]) =>
    (value?.labels ?? []).map((label) => `${name} ${label}`),
  );
}
