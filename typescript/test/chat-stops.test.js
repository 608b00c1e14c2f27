import { setTimeout } from "node:timers/promises";
import { expect, test, vi } from "vitest";
import {
  ACCEPTED,
  createCall,
  createRefusal,
  createText,
  defineChatFixture,
  importDefaultModules,
  QUESTION,
  STOPPED_PART,
  waitForAbort,
} from "./support/chat-fixture.js";
import { describeParts, getToolParts, getToolStates } from "./support/chat.js";

const createFixture = defineChatFixture(importDefaultModules);
const MODEL_ERROR = [{ type: "error", error: new Error("overloaded") }];
const STOPPED_REQUEST = {
  state: "output-denied",
  approval: { approved: false, reason: expect.stringContaining("stopped") },
};
const APPROVED_MESSAGE = {
  id: "answer",
  role: "assistant",
  parts: [
    {
      ...{ type: "tool-pay", toolCallId: "pay", input: {} },
      ...{ state: "approval-responded", approval: { id: "approval", approved: true } },
    },
  ],
};

function createLatch() {
  let release;
  return Object.assign(new Promise((resolve) => (release = () => resolve())), { release });
}

test("a stop keeps the partial text, and ends the read like the SDK's stop()", async (context) => {
  const fixture = await createFixture(context, { responses: [[...createText("Half", false), waitForAbort]] });
  const onFinish = vi.fn();
  const page = fixture.askQuestion({}, { onFinish });
  await expect.poll(() => describeParts(page)).toContain("Half");
  expect(await page.stopAnswer()).toEqual(ACCEPTED);
  const { status, message } = await fixture.expectAgreement(page);
  expect([status, message.parts.at(-1)]).toMatchObject(["stopped", { text: "Half", state: "done" }]);
  expect(onFinish.mock.calls).toMatchObject([[{ isAbort: true, isError: false }]]);
  expect(await page.stopAnswer()).toEqual(createRefusal("ended"));
});

test.for([
  ["a tool of the model call", "search", {}],
  ["an automatically approved tool", "pay", { toolApproval: { pay: () => "approved" } }],
  ["a workflow tool", "archive", {}],
  ["an automatically approved workflow tool", "transfer", { toolApproval: { transfer: () => "approved" } }],
  ["a page tool", "locate", {}],
])(
  "a stop during %s ends the call, and nothing continues the answer",
  async ([, name, modelOptions], context) => {
    let signal;
    const tools = { [name]: (abortSignal) => waitForAbort((signal = abortSignal)) };
    const fixture = await createFixture(context, { responses: [[createCall(name)]], tools, modelOptions });
    const page = fixture.askQuestion();
    await expect.poll(() => fixture.toolRuns).toEqual([name]);
    await page.stopAnswer();
    expect((await fixture.expectAgreement(page)).calls).toMatchObject([
      { ...STOPPED_PART, input: { amount: 1 } },
    ]);
    expect([signal.aborted, fixture.toolRuns, fixture.prompts.length]).toEqual([true, [name], 1]);
  },
);

test.for(["answerQuestion", "answerWithDefaultActivities"])(
  "in %s, a workflow tool that completes in spite of a stop keeps its result",
  async (workflowType, context) => {
    const latch = createLatch();
    const tools = { archive: () => latch.then(() => "archived") };
    const fixture = await createFixture(context, {
      responses: [[createCall("archive"), createCall("ask")]],
      tools,
      startOptions: { workflowType },
    });
    const page = fixture.askQuestion();
    await expect.poll(() => fixture.toolRuns).toEqual(["archive"]);
    const stop = page.stopAnswer();
    await page.waitForStates("input-available", "output-error");
    expect(await page.addOutput("ask", { output: 1 })).toEqual(createRefusal("stopped"));
    const repeatedStop = {
      answerId: fixture.storedAnswer.answerId,
      actionId: "repeated",
      action: { type: "stop" },
    };
    expect(await fixture.sendAction(repeatedStop)).toEqual(ACCEPTED);
    latch.release();
    expect(await stop).toEqual(ACCEPTED);
    expect((await fixture.expectAgreement(page)).calls).toMatchObject([{ output: "archived" }, STOPPED_PART]);
    expect(fixture.prompts).toHaveLength(1);
  },
);

test("a question right after a stop has the stopped message", async (context) => {
  const fixture = await createFixture(context, { responses: [[createCall("transfer")]] });
  const requests = [];
  const startAnswer = (request) =>
    requests.push(structuredClone(request.messages)) && fixture.startAnswer(request);
  const page = fixture.askQuestion({ startAnswer });
  await page.waitForStates("approval-requested");
  await page.stopAnswer();
  await page.sendMessage({ text: "next" });
  expect(requests[1][1].parts.at(-1)).toMatchObject(STOPPED_REQUEST);
});

test("onToolCall can await a stop", async (context) => {
  const fixture = await createFixture(context, { responses: [[createCall("ask")]] });
  const page = fixture.askQuestion({}, { onToolCall: () => page.stopAnswer() });
  expect(await fixture.expectAgreement(page)).toMatchObject({ status: "stopped" });
});

test("a question after a stop follows the stopped answer, although its start had no reply", async (context) => {
  const fixture = await createFixture(context, { responses: [[...createText("Half", false), waitForAbort]] });
  const latch = createLatch();
  const startAnswer = vi
    .fn(fixture.startAnswer)
    .mockImplementationOnce((request) =>
      fixture.startAnswer(request).then((answer) => latch.then(() => answer)),
    );
  const page = fixture.askQuestion({ startAnswer });
  await expect.poll(() => fixture.prompts).toHaveLength(1);
  await page.stopAnswer();
  expect(page.status).toBe("ready");
  await page.sendMessage({ text: "next" });
  latch.release();
  await fixture.expectAgreement(page);
  expect(page.messages.map(({ role }) => role)).toEqual(["user", "assistant", "user", "assistant"]);
});

test("a tool that completes in a scope of its own keeps its result at a stop", async (context) => {
  const latch = createLatch();
  const fixture = await createFixture(context, {
    responses: [[createCall("archive"), createCall("ask")]],
    tools: { archive: () => latch.then(() => "archived") },
    startOptions: { workflowType: "answerWithDefaultActivities" },
    workflowOptions: { timeoutMs: 600_000 },
  });
  const page = fixture.askQuestion();
  await expect.poll(() => fixture.toolRuns).toEqual(["archive"]);
  await fixture.startStop(page);
  await expect.poll(() => getToolStates(page)[1]).toBe("output-error");
  latch.release();
  const { calls } = await fixture.expectAgreement(page);
  expect(calls[0].output).toBe("archived");
});

test("a regeneration right after a stop replaces the stopped answer", async (context) => {
  const fixture = await createFixture(context, { responses: [[...createText("Half", false), waitForAbort]] });
  const page = fixture.askQuestion();
  await expect.poll(() => describeParts(page)).toContain("Half");
  const stoppedHandle = fixture.getHandle();
  await page.stopAnswer();
  await page.regenerate();
  await stoppedHandle.result();
  await fixture.expectAgreement(page);
  expect(page.messages.map(({ role }) => role)).toEqual(["user", "assistant"]);
});

test.for([
  ["an approved tool of the model call", "pay"],
  ["an approved workflow tool", "transfer"],
  ["an approved page tool", "share"],
])("a stop before the next step's first token keeps the result of %s", async ([, name], context) => {
  const fixture = await createFixture(context, { responses: [[createCall(name)], [waitForAbort]] });
  const page = fixture.askQuestion();
  await page.waitForStates("approval-requested");
  await page.respond(name);
  await expect.poll(() => fixture.prompts).toHaveLength(2);
  await page.stopAnswer();
  expect((await fixture.expectAgreement(page)).calls).toMatchObject([{ output: `${name} result` }]);
  expect(fixture.toolRuns).toEqual([name]);
});

test("a stop between two attempts of the model call ends an approved call", async (context) => {
  const beforeModelCall = vi.fn().mockRejectedValue(new Error("unavailable"));
  const workflowOptions = { activityOptions: { retry: { initialInterval: "1 hour" } } };
  const fixture = await createFixture(context, { beforeModelCall, workflowOptions });
  const page = fixture.openPage({}, { messages: [QUESTION, APPROVED_MESSAGE] });
  void page.sendMessage();
  await expect.poll(() => beforeModelCall).toHaveBeenCalled();
  await page.stopAnswer();
  expect((await fixture.expectAgreement(page)).calls).toMatchObject([STOPPED_PART]);
  expect(fixture.toolRuns).toEqual([]);
});

test.for([
  ["a stop", "provisional", (fixture, page) => fixture.startStop(page)],
  ["a stop", "committed", (fixture, page) => fixture.startStop(page)],
  ["a cancellation", "provisional", (fixture) => fixture.getHandle().cancel()],
])(
  "after %s that the activity misses, no page in the %s view runs a call",
  async ([, view, stop], context) => {
    const latch = createLatch();
    const calls = ["search", "locate", "archive", "pay"].map((name) => createCall(name));
    const fixture = await createFixture(context, {
      responses: [[...createText("Go"), () => latch, ...calls], createText("Next")],
      modelOptions: { abortSignal: undefined },
      transportOptions: { view },
    });
    const pages = [fixture.askQuestion(), await fixture.reloadPage()];
    await expect.poll(() => fixture.prompts).toHaveLength(1);
    await stop(fixture, pages[0]);
    latch.release();
    const result = await fixture.expectAgreement(...pages);
    expect(result.calls).toMatchObject([
      { output: "search result" },
      STOPPED_PART,
      STOPPED_PART,
      STOPPED_REQUEST,
    ]);
    expect(fixture.toolRuns).toEqual(["search"]);

    await pages[0].sendMessage({ text: "?" });
    expect((await fixture.expectAgreement(pages[0])).status).toBe("finished");
  },
);

test.for([
  ["a result", () => "here", { output: "here" }],
  ["a result of 1 MB", () => "x".repeat(1_000_000), { state: "output-available" }],
  ["an error", () => Promise.reject(new Error("declined")), { errorText: "declined" }],
])(
  "a stop and a reload keep %s from a page, and end the step's other call",
  async ([, locate, expected], context) => {
    const responses = [[createCall("locate"), createCall("ask")]];
    const fixture = await createFixture(context, { responses, tools: { locate } });
    const page = fixture.askQuestion();
    await expect.poll(() => getToolStates(page)[0]).toMatch(/^output-/);
    await page.stopAnswer();
    expect((await fixture.expectAgreement(page)).calls).toMatchObject([expected, STOPPED_PART]);
    expect(fixture.toolRuns).toEqual(["locate"]);
  },
);

test("a page tool's result after a stop changes no page and continues nothing", async (context) => {
  const latch = createLatch();
  const fixture = await createFixture(context, { responses: [[createCall("locate")]] });
  const results = [];
  const sendAction = async (request) => {
    await (request.action.type === "result" && latch);
    return results[results.push(await fixture.sendAction(request)) - 1];
  };
  const page = fixture.askQuestion({ sendAction });
  await expect.poll(() => fixture.toolRuns).toEqual(["locate"]);
  await page.stopAnswer();
  await fixture.getHandle().result();
  latch.release();
  await expect.poll(() => results).toEqual([ACCEPTED, ACCEPTED, createRefusal("ended")]);
  expect((await fixture.expectAgreement(page)).calls).toMatchObject([STOPPED_PART]);
});

test("a stop does not affect an earlier step's call with the same id", async (context) => {
  const responses = ["locate", "search", "ask"].map((name) => [createCall(name, "call")]);
  const fixture = await createFixture(context, { responses });
  const page = fixture.askQuestion();
  await page.waitForStates("output-available", "output-available", "input-available");
  const action = { type: "result", toolCallId: "call", reuseCount: 0, output: "late" };
  const { answerId } = fixture.storedAnswer;
  expect(await fixture.sendAction({ answerId, actionId: "late", action })).toEqual(createRefusal("conflict"));
  await page.stopAnswer();
  const { calls } = await fixture.expectAgreement(page);
  expect(calls).toMatchObject([{ output: "locate result" }, { output: "search result" }, STOPPED_PART]);
});

/** Returns a page that has responded to the first of two approval requests. */
async function respondToFirstRequest(context, approved = true) {
  const fixture = await createFixture(context, {
    responses: [[createCall("pay"), createCall("pay", "next")]],
  });
  const page = fixture.askQuestion();
  await page.waitForStates("approval-requested", "approval-requested");
  expect(await page.respond("pay", approved)).toEqual(ACCEPTED);
  await page.waitForStates(approved ? "approval-responded" : "output-denied", "approval-requested");
  return { fixture, page };
}

test.for([
  [true, STOPPED_PART],
  [false, { state: "output-denied" }],
])(
  "a stop ends a call with the response %s, and refuses every later response",
  async ([approved, expected], context) => {
    const { fixture, page } = await respondToFirstRequest(context, approved);
    const otherPage = await fixture.reloadPage();
    await expect.poll(() => getToolStates(otherPage)).toEqual(getToolStates(page));
    // This page still shows the request after the stop.
    await otherPage.stop();
    await page.stopAnswer();
    for (const refusedPage of [page, otherPage]) {
      expect(await refusedPage.respond("next")).toEqual(
        createRefusal(expect.stringMatching(/stopped|ended/)),
      );
    }
    expect((await fixture.expectAgreement(page, otherPage)).calls).toMatchObject([expected, STOPPED_REQUEST]);
    expect([fixture.toolRuns, fixture.answers.size]).toEqual([[], 1]);
  },
);

const NOTICE = { id: "notice", role: "assistant", parts: [{ type: "text", text: "!" }] };

test.for([
  ["added a message", (messages) => [...messages, NOTICE]],
  [
    "replaced the message ids",
    (messages) => messages.map((message) => ({ ...message, id: `${message.id}!` })),
  ],
])("a page that has %s still reaches the answer's workflow", async ([, changeMessages], context) => {
  const { fixture, page } = await respondToFirstRequest(context);
  page.messages = changeMessages(page.messages);
  expect(await page.respond("pay")).toEqual(createRefusal("conflict"));
  await page.stopAnswer();
  expect((await page.respond("next")).isAccepted).toBe(false);
  expect((await fixture.expectAgreement(page)).calls).toMatchObject([STOPPED_PART, STOPPED_REQUEST]);
  expect([fixture.toolRuns, fixture.answers.size]).toEqual([[], 1]);
});

test("a request that the page reopens after a stop gets an explicit refusal", async (context) => {
  const fixture = await createFixture(context, { responses: [[createCall("pay")]] });
  const page = fixture.askQuestion();
  await page.waitForStates("approval-requested");
  const openMessages = structuredClone(page.messages);
  await page.stopAnswer();
  await fixture.expectAgreement(page);
  page.messages = openMessages;
  expect(await page.respond("pay")).toEqual(createRefusal("ended"));
  expect([fixture.toolRuns, fixture.answers.size]).toEqual([[], 1]);
});

test("a stopped call stays ended after another question, a reload and a continuation", async (context) => {
  const { fixture, page } = await respondToFirstRequest(context);
  await page.stopAnswer();
  await fixture.expectAgreement(page);
  const stoppedMessages = structuredClone(page.messages);
  await page.sendMessage({ text: "?" });
  const reloaded = fixture.openPage({}, { messages: page.messages });
  expect(await reloaded.respond("next")).toEqual(createRefusal("conflict"));
  await fixture.openPage({}, { messages: stoppedMessages }).sendMessage();
  expect(fixture.getPromptResults()).toEqual(Array(2).fill(expect.stringContaining("stopped")));
  expect(fixture.toolRuns).toEqual([]);
});

test.for(["user", "system"])(
  "a stop of the answer to a %s message leaves an earlier answer waiting",
  async (role, context) => {
    const responses = [[createCall("pay"), createCall("pay", "next")], [waitForAbort]];
    const fixture = await createFixture(context, { responses });
    const page = fixture.askQuestion();
    await page.waitForStates("approval-requested", "approval-requested");
    const firstAnswer = fixture.storedAnswer;
    await page.respond("pay");
    void page.sendMessage({ role, parts: [{ type: "text", text: "!" }] });
    await expect.poll(() => fixture.prompts).toHaveLength(2);
    await page.stopAnswer();
    expect((await fixture.getHandle().result()).status).toBe("stopped");
    expect(await page.respond("next")).toEqual(ACCEPTED);
    fixture.storedAnswer = firstAnswer;
    expect((await fixture.expectAgreement(page)).status).toBe("finished");
    expect([fixture.toolRuns, fixture.answers.size]).toEqual([["pay", "next"], 2]);
  },
);

test("an answer that fails ends its approved call in every page", async (context) => {
  const beforeModelCall = vi.fn().mockRejectedValue(new Error("unavailable"));
  const fixture = await createFixture(context, { beforeModelCall });
  const page = fixture.openPage({}, { messages: [QUESTION, APPROVED_MESSAGE] });
  await page.sendMessage();
  expect(await page.stopAnswer()).toEqual(createRefusal("ended"));
  const reloaded = fixture.openPage({}, { messages: [QUESTION] });
  await reloaded.resumeStream();
  for (const failedPage of [page, reloaded]) {
    expect(failedPage.error.message).toContain("end reason is failed");
    expect(getToolStates(failedPage)).toEqual(["output-error"]);
  }
  beforeModelCall.mockReset();
  await reloaded.sendMessage();
  expect([reloaded.error, fixture.toolRuns]).toEqual([undefined, []]);
});

test("a model call that fails after a stop leaves the answer stopped", async (context) => {
  const latch = createLatch();
  const responses = [[...createText("Half"), () => latch, ...MODEL_ERROR]];
  const fixture = await createFixture(context, { responses, modelOptions: { abortSignal: undefined } });
  const page = fixture.askQuestion();
  await expect.poll(() => describeParts(page)).toContain("Half");
  await fixture.startStop(page);
  latch.release();
  expect(await fixture.expectAgreement(page)).toMatchObject({ status: "stopped", message: { parts: [] } });
});

test.for([
  ["is delayed", (latch, forwardRequest) => latch.then(forwardRequest)],
  ["will be resent", (latch) => latch.then(() => new Response(null, { status: 503 }))],
  ["has failed", () => new Response(null, { status: 400 })],
])(
  "a stop while the start request %s starts the workflow as stopped",
  async ([, handleFirstRequest], context) => {
    const fixture = await createFixture(context);
    const latch = createLatch();
    const startAnswer = vi
      .fn(fixture.startAnswer)
      .mockImplementationOnce((request) => handleFirstRequest(latch, () => fixture.startAnswer(request)));
    const page = fixture.openPage({ startAnswer }, { messages: [QUESTION, APPROVED_MESSAGE] });
    void page.sendMessage();
    await setTimeout(10);
    expect(await page.stopAnswer()).toEqual(ACCEPTED);
    latch.release();
    expect((await fixture.expectAgreement(page)).calls).toMatchObject([STOPPED_PART]);
    expect([fixture.toolRuns, fixture.prompts, fixture.answers.size]).toEqual([[], [], 1]);
  },
);

test("a stop reaches a workflow whose start has no reply yet, and keeps its results", async (context) => {
  const fixture = await createFixture(context, { responses: [[waitForAbort]] });
  const latch = createLatch();
  const startAnswer = vi
    .fn(fixture.startAnswer)
    .mockImplementationOnce((request) =>
      fixture.startAnswer(request).then((answer) => latch.then(() => answer)),
    );
  const page = fixture.openPage({ startAnswer }, { messages: [QUESTION, APPROVED_MESSAGE] });
  void page.sendMessage();
  await expect.poll(() => fixture.prompts).toHaveLength(1);
  expect(await page.stopAnswer()).toEqual(ACCEPTED);
  latch.release();
  const result = await fixture.expectAgreement(page);
  expect(result).toMatchObject({ status: "stopped", calls: [{ output: "pay result" }] });
});

test("a stop while findAnswer is in flight applies to the answer that it returns", async (context) => {
  const fixture = await createFixture(context, { responses: [[createCall("ask")]] });
  const page = fixture.askQuestion();
  await page.waitForStates("input-available");
  const latch = createLatch();
  const reloaded = await fixture.reloadPage({ findAnswer: () => latch.then(() => fixture.storedAnswer) });
  const stopped = reloaded.stopAnswer();
  latch.release();
  expect(await stopped).toEqual(ACCEPTED);
  await fixture.expectAgreement(page, reloaded);
  expect(getToolParts(reloaded)).toMatchObject([STOPPED_PART]);
});
