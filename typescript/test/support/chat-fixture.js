// A worker, a backend and pages around a real Temporal server, with a scripted model.
import { join } from "node:path";
import { Context } from "@temporalio/activity";
import { afterAll, expect, inject } from "vitest";
import { createPlainChat, getToolParts, getToolStates } from "./chat.js";
import { requireProgram } from "./programs.js";
import { startTemporalServer } from "./temporal-server.js";

export const STOPPED_PART = { state: "output-error", errorText: expect.stringContaining("stopped") };
export const QUESTION = { id: "question", role: "user", parts: [{ type: "text", text: "?" }] };
export const ACCEPTED = { isAccepted: true };

/**
 * Each tool's options. `search` and `pay` run in the model activity, `archive` and `transfer` in the workflow,
 * and `locate`, `share` and `ask` in a page. Nothing runs `orphan`.
 */
const TOOLS = {
  search: { hasExecute: true },
  pay: { hasExecute: true, needsApproval: true },
  archive: {},
  transfer: { needsApproval: true },
  locate: {},
  share: { needsApproval: true },
  ask: {},
  orphan: {},
};

/** Returns the model parts of a text. Without `isComplete`, the text stays open. */
export function createText(delta, isComplete = true) {
  const parts = [
    { type: "text-start", id: "0" },
    { type: "text-delta", id: "0", delta },
  ];
  return isComplete ? [...parts, { type: "text-end", id: "0" }] : parts;
}

export function createCall(toolName, toolCallId = toolName) {
  return { type: "tool-call", toolCallId, toolName, input: '{"amount":1}' };
}

export function waitForAbort(signal) {
  return new Promise((_, reject) => {
    signal.throwIfAborted();
    signal.addEventListener("abort", () => reject(signal.reason));
  });
}

export function createRefusal(reason) {
  return { isAccepted: false, reason };
}

/** Returns the modules of this package and of the `ai` version that it is developed with. */
export async function importDefaultModules() {
  return {
    sdk: await import("ai"),
    sdkTest: await import("ai/test"),
    page: await import("../../dist/ai/index.js"),
    worker: await import("../../dist/ai/temporal/index.js"),
    temporal: await import("../../dist/temporal/index.js"),
  };
}

/** Returns a function that creates one chat. All chats share a Temporal server and a worker. */
export function defineChatFixture(importModules, workerOptions = {}) {
  let system;
  afterAll(async () => (await system)?.stop());
  return async (context, options) => {
    const program = requireProgram(context, "temporal");
    system ??= importModules().then((modules) => startSystem(program, modules, workerOptions));
    return new ChatFixture(await system, context, options);
  };
}

async function startSystem(program, modules, workerOptions) {
  const { sdk, page, worker, temporal } = modules;
  const server = await startTemporalServer(program);
  // The test files share a cluster, and each has its own Temporal server.
  const naming = { urls: inject("nodeUrls"), streamPrefix: `chat-${crypto.randomUUID().slice(0, 8)}/` };
  const plugin = new temporal.EpochStreamPlugin(naming);
  const resolver = server.startResolver(naming);
  const fixtures = new Map();
  const sendHeartbeats = async (run) => {
    const activity = Context.current();
    const heartbeats = setInterval(() => activity.heartbeat(), 50);
    return run(activity).finally(() => clearInterval(heartbeats));
  };
  const activities = {
    ...worker.createAnswerActivities((call) => fixtures.get(call.chatId).callModel(call), {
      messageMetadata: ({ part }) => (part.type === "finish" ? { model: "mock" } : undefined),
    }),
    runTool: (chatId, toolName, toolCallId) =>
      sendHeartbeats(({ cancellationSignal }) =>
        fixtures.get(chatId).runTool(toolName, { toolCallId, abortSignal: cancellationSignal }),
      ),
    // The activities of release 0.3.0's manual.
    generateAnswer: (messages, chatId) =>
      sendHeartbeats(async (activity) => {
        const call = { messages, abortSignal: activity.cancellationSignal };
        await page.writeAnswer(await fixtures.get(chatId).callModel(call), temporal.write, {
          originalMessages: messages,
          isStopRequested: () => activity.cancellationDetails?.cancelRequested,
        });
      }),
    writeAbort: (toolResults) => temporal.write({ type: "abort", toolResults }),
  };
  const stopWorker = await server.startWorker({
    taskQueue: "chat",
    workflowsPath: join(import.meta.dirname, "chat-workflows.js"),
    activities,
    plugins: [plugin],
    maxHeartbeatThrottleInterval: 50,
    shutdownGraceTime: 0,
    ...workerOptions,
  });
  const temporalClient = server.createClient();
  return {
    ...{ modules, sdk, server, plugin, temporalClient, fixtures },
    stop: () => stopWorker().finally(resolver.stop).finally(server.stop),
  };
}

class ChatFixture {
  chatId = crypto.randomUUID();
  /** The prompt of each request to the model. */
  prompts = [];
  /** The `toolCallId` of each run of a tool, wherever it runs. */
  toolRuns = [];
  /** By `answerId`, in the order of their starts. */
  answers = new Map();
  /** What `findAnswer` returns. */
  storedAnswer = null;
  #options;
  #pages = [];
  #isStopAccepted = false;

  /**
   * @param options.responses The model's responses: arrays of parts, or functions that return one. A function
   *   among the parts is awaited. A later request gets the text "Done".
   * @param options.tools By name, replaces a tool's implementation, which returns "NAME result".
   */
  constructor(system, context, options = {}) {
    Object.assign(this, system);
    this.#options = { ...options, responses: [...(options.responses ?? [])] };
    this.answerClient = new system.modules.worker.AnswerClient({
      ...{ temporalClient: system.temporalClient, plugin: system.plugin },
      ...{ workflowType: "answerQuestion", taskQueue: "chat", ...options.startOptions },
    });
    system.fixtures.set(this.chatId, this);
    context.onTestFinished(() => Promise.all(this.#pages.map((page) => page.stop())));
  }

  async callModel({ messages, abortSignal, write }) {
    const { sdk, sdkTest } = this.modules;
    const tools = Object.entries(TOOLS).map(([name, { hasExecute, needsApproval }]) => {
      const execute = hasExecute ? (_, call) => this.runTool(name, call) : undefined;
      return [name, sdk.tool({ inputSchema: sdk.jsonSchema({ type: "object" }), needsApproval, execute })];
    });
    await this.#options.beforeModelCall?.(write);
    return sdk.streamText({
      model: new sdkTest.MockLanguageModelV3({
        doStream: async (request) => ({ stream: ReadableStream.from(this.#generateParts(request)) }),
      }),
      tools: Object.fromEntries(tools),
      messages: await sdk.convertToModelMessages(messages),
      stopWhen: sdk.stepCountIs(10),
      allowSystemInMessages: true,
      abortSignal,
      onError() {},
      ...this.#options.modelOptions,
    });
  }

  async *#generateParts({ prompt, abortSignal }) {
    this.prompts.push(prompt);
    const response =
      this.#options.getResponse?.(prompt) ?? this.#options.responses.shift() ?? createText("Done");
    for (const part of response) {
      yield* typeof part === "function" ? ((await part(abortSignal)) ?? []) : [part];
    }
    const unified = response.some(({ type }) => type === "tool-call") ? "tool-calls" : "stop";
    yield { type: "finish", finishReason: { unified }, usage: { inputTokens: {}, outputTokens: {} } };
  }

  async runTool(toolName, { toolCallId, abortSignal }) {
    this.toolRuns.push(toolCallId);
    return this.#options.tools?.[toolName]?.(abortSignal) ?? `${toolName} result`;
  }

  /** Returns the tool results of the model's last prompt. */
  getPromptResults() {
    const parts = this.prompts.at(-1).flatMap(({ content }) => content);
    return parts.filter(({ type }) => type === "tool-result").map(({ output }) => output.value);
  }

  startAnswer = async (request) => {
    const { workflowOptions } = this.#options;
    const answer = await this.answerClient.startAnswer(this.chatId, copyJson(request), workflowOptions);
    if (!this.answers.has(answer.answerId)) {
      this.answers.set(answer.answerId, answer);
      this.storedAnswer = copyJson(answer);
    }
    return copyJson(answer);
  };

  sendAction = async (request) => {
    const result = await this.answerClient.sendAction(this.chatId, copyJson(request));
    this.#isStopAccepted ||= request.action?.type === "stop" && result.isAccepted;
    return result;
  };

  /** Returns once the workflow has accepted the stop of `page`, whose `stopAnswer` also waits for the answer's end. */
  async startStop(page) {
    void page.stopAnswer();
    await expect.poll(() => this.#isStopAccepted).toBe(true);
  }

  getHandle(answerId = this.storedAnswer.answerId) {
    return this.temporalClient.workflow.getHandle(`chat/${this.chatId}/${answerId}`);
  }

  /** Returns a chat that also has its transport's actions as methods. It would continue any complete message. */
  openPage(transportOptions = {}, chatOptions = {}) {
    const { sdk, chatId } = this;
    const createTool = (name) => [name, (_, call) => this.runTool(name, call)];
    const chat = createPlainChat(
      {
        client: this.plugin.client,
        startAnswer: this.startAnswer,
        findAnswer: () => this.storedAnswer,
        sendAction: this.sendAction,
        tools: Object.fromEntries(["locate", "share"].map(createTool)),
        ...this.#options.transportOptions,
        ...transportOptions,
      },
      {
        ...{ id: chatId, sdk, Transport: this.modules.page.EpochStreamChatTransport },
        sendAutomaticallyWhen: (state) =>
          sdk.lastAssistantMessageIsCompleteWithToolCalls(state) ||
          sdk.lastAssistantMessageIsCompleteWithApprovalResponses(state),
        ...chatOptions,
      },
    );
    this.#pages.push(chat);
    const { transport } = chat;
    return Object.assign(chat, {
      stopAnswer: () => transport.stopAnswer(chatId),
      addOutput: (toolCallId, result) => transport.addToolOutput(chatId, { toolCallId, ...result }),
      respond(toolCallId, approved = true, reason = undefined) {
        const { approval } = getToolParts(chat).findLast((part) => part.toolCallId === toolCallId);
        return transport.respondToApproval(chatId, { id: approval.id, approved, reason });
      },
      waitForStates: (...states) => expect.poll(() => getToolStates(chat)).toEqual(states),
    });
  }

  /** Returns a page that has sent a question. */
  askQuestion(transportOptions, chatOptions) {
    const page = this.openPage(transportOptions, chatOptions);
    void page.sendMessage({ text: "?" });
    return page;
  }

  /** Returns a page that has started to read the stored answer. */
  async reloadPage(transportOptions, chatOptions) {
    await expect.poll(() => this.storedAnswer).not.toBeNull();
    const page = this.openPage(transportOptions, chatOptions);
    void page.resumeStream();
    return page;
  }

  /**
   * Waits for the latest answer's end, and returns its workflow's result. Checks that `pages` and a reloaded
   * page show the workflow's message, that the SDK accepts it, and that the reload sends no request.
   */
  async expectAgreement(...pages) {
    await expect.poll(() => this.storedAnswer).not.toBeNull();
    const { answerId } = this.storedAnswer;
    const result = await this.getHandle().result();
    const requests = [];
    const recordRequest = (request) => void requests.push(request);
    const reloaded = this.openPage({ sendAction: recordRequest, startAnswer: recordRequest });
    await reloaded.resumeStream();
    for (const page of [...pages, reloaded]) {
      const getMessage = () => page.messages.findLast(({ id }) => id === result.message.id);
      await expect
        .poll(() => [page.status, page.error, normalizeMessage(getMessage())])
        .toEqual(["ready", undefined, normalizeMessage(result.message)]);
      if (result.message.parts.length > 0) {
        await this.sdk.validateUIMessages({ messages: [copyJson(getMessage())] });
      }
    }
    expect(requests).toEqual([]);
    expect(this.storedAnswer.answerId).toBe(answerId);
    return { ...result, calls: getToolParts({ messages: [result.message] }) };
  }
}

export function copyJson(value) {
  return JSON.parse(JSON.stringify(value));
}

/** Removes the empty step that a withdrawn preview leaves, because no chunk removes a step. */
export function normalizeMessage(message) {
  const hasEmptyStep = message?.parts.at(-1)?.type === "step-start";
  return (
    message && copyJson({ ...message, parts: hasEmptyStep ? message.parts.slice(0, -1) : message.parts })
  );
}
