// Builds LangGraph nodes that write in one style, and runs their graph in an activity's attempts.
import { setTimeout } from "node:timers/promises";
import { dispatchCustomEvent } from "@langchain/core/callbacks/dispatch";
import { Annotation, getWriter, START, StateGraph } from "@langchain/langgraph";
import { MockActivityEnvironment } from "@temporalio/testing";
import { DefaultLogger } from "@temporalio/worker";
import { InMemoryOutput, write } from "../../dist/temporal/index.js";

export const CONFIG = { configurable: { thread_id: "1" } };
export const RETRY = {
  retryPolicy: { initialInterval: 1, jitter: false, maxAttempts: 10, logWarning: false },
};
export const STYLES = ["invoke", "stream", "slowStream", "streamEvents"];
export const State = Annotation.Root({
  text: Annotation({ reducer: (left, right) => left + right, default: () => "" }),
});

const SILENT_LOGGER = new DefaultLogger("ERROR");

export class ModelError extends Error {}

/** Each element of `steps` has the nodes that run in parallel, by name. */
export function buildGraph(steps, nodeOptions = {}, compileOptions = {}) {
  const builder = new StateGraph(State);
  let previous = START;
  for (const nodes of steps) {
    for (const [name, node] of Object.entries(nodes)) {
      builder.addNode(name, node, nodeOptions).addEdge(previous, name);
    }
    previous = Object.keys(nodes);
  }
  return builder.compile(compileOptions);
}

/** Retries `activity(attempt)` after each `ModelError`, with the last heartbeat, and returns the committed records. */
export async function runAttempts(activity, activityId = "1") {
  const output = new InMemoryOutput();
  let heartbeatDetails;
  for (let attempt = 1; ; attempt++) {
    const info = { attempt, activityId, heartbeatDetails };
    const environment = new MockActivityEnvironment(info, {
      interceptors: [output.interceptor],
      logger: SILENT_LOGGER,
    });
    environment.on("heartbeat", (details) => (heartbeatDetails = details));
    try {
      await environment.run(() => activity(attempt));
      return output.getRecords();
    } catch (error) {
      if (!((error.errors?.[0] ?? error) instanceof ModelError) || attempt === 30) {
        throw error;
      }
    }
  }
}

export class Scenario {
  tryCounts = {};

  constructor(style) {
    this.style = style;
  }

  async emitText(text) {
    if (this.style === "invoke") {
      await write(text);
    } else if (this.style === "streamEvents") {
      await dispatchCustomEvent("text", text);
    } else {
      getWriter()(text);
    }
  }

  createNode(text, failureCount = 0, delayMs = 0) {
    return async () => {
      const fails = (this.tryCounts[text] = (this.tryCounts[text] ?? 0) + 1) <= failureCount;
      await this.emitText(fails ? "Sydney" : text.slice(0, 1));
      await setTimeout(delayMs);
      await this.emitText(fails ? "!" : text.slice(1));
      if (fails) {
        throw new ModelError("model overloaded");
      }
      return { text };
    };
  }

  async runGraph(graph, input, options = {}) {
    if (this.style === "invoke") {
      await graph.invoke(input, { ...CONFIG, ...options });
    } else if (this.style === "streamEvents") {
      for await (const { event, data } of graph.streamEvents(input, {
        ...CONFIG,
        ...options,
        version: "v2",
      })) {
        if (event === "on_custom_event") {
          await setTimeout(1);
          await write(data);
        }
      }
    } else {
      const config = { ...CONFIG, ...options, streamMode: "custom", subgraphs: true };
      for await (const [, text] of await graph.stream(input, config)) {
        await (this.style === "slowStream" && setTimeout(5));
        await write(text);
      }
    }
  }

  /** The retries resume the graph. */
  async runActivity(graph, options) {
    const runAttempt = (attempt) => this.runGraph(graph, attempt === 1 ? { text: "" } : null, options);
    return (await runAttempts(runAttempt)).join("");
  }
}
