import { ApplicationFailure } from "@temporalio/activity";
import { expect, inject, test, vi } from "vitest";
import { EpochStreamChatTransport } from "../src/ai/index.js";
import { EpochStreamClient } from "../src/index.js";
import { savepoint } from "../dist/temporal/index.js";
import {
  ACCEPTED,
  createCall,
  createRefusal,
  createText,
  defineChatFixture,
  importDefaultModules,
  QUESTION,
  waitForAbort,
} from "./support/chat-fixture.js";
import { describeParts, getToolParts, getToolStates } from "./support/chat.js";

const createFixture = defineChatFixture(importDefaultModules);
const MODEL_ERROR = [{ type: "error", error: new Error("overloaded") }];

const createDeepValue = () => JSON.parse("[".repeat(520) + "]".repeat(520));

test("one workflow runs every kind of tool once, for two pages, and the chat stays streaming", async (context) => {
  const names = ["search", "archive", "locate", "ask", "pay", "transfer", "share"];
  const fixture = await createFixture(context, {
    responses: [names.map((name) => createCall(name))],
    beforeModelCall: (write) => write({ type: "data-order", id: "order", data: 9007199254740993n }),
  });
  const onFinish = vi.fn();
  const pages = [fixture.askQuestion({}, { onFinish }), await fixture.reloadPage()];
  const states = [
    ...Array(3).fill("output-available"),
    "input-available",
    ...Array(3).fill("approval-requested"),
  ];
  await Promise.all(pages.map((page) => page.waitForStates(...states)));
  expect(pages.map(({ status }) => status)).toEqual(["streaming", "streaming"]);
  for (const name of ["pay", "transfer", "share"]) {
    const results = await Promise.all(pages.map((page) => page.respond(name)));
    expect(results).toEqual(expect.arrayContaining([ACCEPTED, createRefusal("conflict")]));
  }
  expect(await pages[1].addOutput("ask", { output: "ask result" })).toEqual(ACCEPTED);

  const { status, message } = await fixture.expectAgreement(...pages);
  expect([status, message.metadata, message.parts[0].data]).toEqual([
    "finished",
    { model: "mock" },
    "9007199254740993",
  ]);
  expect(fixture.toolRuns.toSorted()).toEqual(names.filter((name) => name !== "ask").sort());
  expect(fixture.getPromptResults().toSorted()).toEqual(names.map((name) => `${name} result`).sort());
  expect(onFinish.mock.calls).toMatchObject([[{ isAbort: false, finishReason: "stop" }]]);
});

test.for(["pay", "transfer", "share"])(
  "a denial of %s reaches the model with its reason",
  async (name, context) => {
    const fixture = await createFixture(context, { responses: [[createCall(name)]] });
    const page = fixture.askQuestion();
    await page.waitForStates("approval-requested");
    expect(await page.addOutput(name, { output: "forged" })).toEqual(createRefusal("conflict"));
    expect(await page.respond(name, false, "too much")).toEqual(ACCEPTED);
    expect((await fixture.expectAgreement(page)).calls).toMatchObject([{ state: "output-denied" }]);
    expect([fixture.getPromptResults(), fixture.toolRuns]).toEqual([["too much"], []]);
  },
);

test("a retry of the model call repeats no workflow tool, and a withdrawn call runs nowhere", async (context) => {
  const withdrawn = [
    createCall("locate", "withdrawn"),
    createCall("archive", "withdrawn too"),
    ...MODEL_ERROR,
  ];
  const fixture = await createFixture(context, { responses: [[createCall("transfer")], withdrawn] });
  const page = fixture.askQuestion();
  await page.waitForStates("approval-requested");
  await page.respond("transfer");
  expect((await fixture.expectAgreement(page)).calls).toMatchObject([{ output: "transfer result" }]);
  expect([fixture.toolRuns, fixture.prompts.length]).toEqual([["transfer"], 3]);
});

test("a page runs a later step's call that reuses an id", async (context) => {
  const fixture = await createFixture(context, { responses: Array(3).fill([createCall("locate", "call")]) });
  const { calls } = await fixture.expectAgreement(fixture.askQuestion(), await fixture.reloadPage());
  expect(calls).toMatchObject(Array(3).fill({ output: "locate result" }));
  expect(fixture.toolRuns).toHaveLength(3);
});

test("an action whose reply is lost is resent, and applies once", async (context) => {
  const fixture = await createFixture(context, { responses: [[createCall("share")]] });
  const seenIds = new Set();
  const sendAction = async (request) => {
    const result = await fixture.sendAction(request);
    return seenIds.size < seenIds.add(request.actionId).size ? new Response(null, { status: 502 }) : result;
  };
  const page = fixture.askQuestion({ sendAction });
  await page.waitForStates("approval-requested");
  expect(await page.respond("share")).toEqual(ACCEPTED);
  expect((await fixture.expectAgreement(page)).calls).toMatchObject([{ output: "share result" }]);
  expect(fixture.toolRuns).toEqual(["share"]);
});

test.for([
  ["a page tool that exceeds the limit of an action", "locate", () => "x".repeat(5_000_000), "too large"],
  ["a page tool that overfills the conversation", "locate", () => "x".repeat(20_000), "too large"],
  ["a page tool that is nested too deeply", "locate", createDeepValue, "too large"],
  ["a workflow tool that overfills the conversation", "archive", () => "x".repeat(20_000), "too large"],
  ["a workflow tool that is nested too deeply", "archive", createDeepValue, "too large"],
  ["a page tool that is not JSON", "locate", () => 1n, "BigInt"],
  ["a page tool that never ends", "locate", waitForAbort, "sent no result"],
  [
    "a workflow tool that throws",
    "archive",
    () => Promise.reject(new Error("secret")),
    /^The tool failed\.$/,
  ],
  [
    "a workflow tool that refuses",
    "archive",
    () => Promise.reject(ApplicationFailure.nonRetryable("full")),
    "full",
  ],
  ["a tool without an implementation", "orphan", undefined, "neither tools nor pageTools"],
])("the model gets an error for %s", async ([, name, runTool, expectedText], context) => {
  const fixture = await createFixture(context, {
    responses: [[createCall(name)]],
    tools: { [name]: runTool },
    workflowOptions: {
      claimTimeoutMs: runTool === waitForAbort ? 500 : 60_000,
      maxConversationBytes: 10_000,
    },
  });
  expect((await fixture.expectAgreement(fixture.askQuestion())).status).toBe("finished");
  expect(fixture.getPromptResults()).toEqual([expect.stringMatching(expectedText)]);
});

test("a result that the backend refuses with 413 becomes an error, and another refusal fails the read", async (context) => {
  const fixture = await createFixture(context, {
    responses: [[createCall("locate")], [createCall("locate")]],
  });
  const sendAction = (request) => {
    const status = request.action.output ? 413 : request.action.reuseCount > 0 && 403;
    return status ? new Response(null, { status }) : fixture.sendAction(request);
  };
  const page = fixture.askQuestion({ sendAction });
  await expect.poll(() => page.error?.problem.status).toBe(403);
  const { calls } = await fixture.expectAgreement(await fixture.reloadPage());
  expect(calls).toMatchObject([
    { errorText: expect.stringContaining("too large") },
    { output: "locate result" },
  ]);
});

test("an oversized result of the user is refused, and the call stays open", async (context) => {
  const fixture = await createFixture(context, { responses: [[createCall("ask")]] });
  const page = fixture.askQuestion();
  await page.waitForStates("input-available");
  expect(await page.addOutput("ask", { output: "x".repeat(1_899_800) })).toEqual(createRefusal("too-large"));
  expect(await page.addOutput("ask", { output: "x".repeat(1_899_000) })).toEqual(ACCEPTED);
  expect((await fixture.expectAgreement(page)).status).toBe("finished");
});

test("an answer fails if the model's own output overfills the next call", async (context) => {
  const fixture = await createFixture(context, {
    responses: [[...createText("x".repeat(300_000)), createCall("archive")]],
  });
  const page = fixture.openPage();
  await page.sendMessage({ text: "?".repeat(1_850_000) });
  await expect(fixture.getHandle().result()).rejects.toMatchObject({
    cause: { message: expect.stringContaining("maxConversationBytes") },
  });
  expect(page.error).toBeDefined();
});

test("a failed savepoint withdraws the callback's chunks", async (context) => {
  const createPart = (data) => ({ type: "data-status", data });
  const beforeModelCall = async (write) => {
    const block = () => write(createPart("failed")).then(() => Promise.reject(new Error("failed")));
    await savepoint(block).catch(() => savepoint(() => write(createPart("fallback"))));
  };
  const fixture = await createFixture(context, { beforeModelCall });
  const { message } = await fixture.expectAgreement(fixture.askQuestion());
  expect(message.parts.filter(({ type }) => type === "data-status")).toEqual([createPart("fallback")]);
});

test.for([true, false])(
  "a reloaded page's approval in an earlier answer runs its tool once (first: %s)",
  async (isFirst, context) => {
    const fixture = await createFixture(context, { responses: [[createCall("pay")]] });
    const page = fixture.askQuestion();
    await page.waitForStates("approval-requested");
    const handle = fixture.getHandle();
    const messages = JSON.parse(JSON.stringify(page.messages));
    await fixture.startAnswer({
      answerId: "later",
      messages: [...messages, { ...QUESTION, id: "later question" }],
    });
    await fixture.getHandle().result();
    const reloaded = fixture.openPage({}, { messages });
    const [first, second] = isFirst ? [reloaded, page] : [page, reloaded];
    const { approval } = getToolParts(page)[0];

    expect(await first.respond("pay")).toEqual(ACCEPTED);
    await handle.result();
    const response = { id: approval.id, approved: true };
    expect(await second.transport.respondToApproval(fixture.chatId, response)).toEqual(
      createRefusal("ended"),
    );

    await Promise.all([page, reloaded].map((chat) => chat.waitForStates("output-available")));
    expect(fixture.toolRuns).toEqual(["pay"]);
  },
);

test.for([
  ["the user's continuation", false],
  ["the continuation of a saved message", true],
])("two pages run a call once that %s has added", async ([, isSaved], context) => {
  const responses = [...(isSaved ? [] : [createText("First")]), [createCall("pay")]];
  const fixture = await createFixture(context, { responses });
  const savedParts = [
    { type: "step-start" },
    { type: "text", text: "First", state: "done" },
    { type: "tool-pay", toolCallId: "old", input: {}, state: "approval-requested", approval: { id: "old" } },
  ];
  const savedMessages = [QUESTION, { id: "saved", role: "assistant", parts: savedParts }];
  const page = isSaved ? fixture.openPage({}, { messages: savedMessages }) : fixture.askQuestion();
  if (isSaved) {
    await page.respond("old");
  } else {
    await fixture.expectAgreement(page);
    void page.sendMessage();
  }
  const earlierStates = isSaved ? ["output-available"] : [];
  await page.waitForStates(...earlierStates, "approval-requested");
  const { answerId } = fixture.storedAnswer;
  const reloaded = fixture.openPage({}, { messages: JSON.parse(JSON.stringify(page.messages)) });

  expect(await reloaded.respond("pay")).toEqual(ACCEPTED);

  await fixture.expectAgreement(page, reloaded);
  expect(await page.respond("pay")).toEqual(createRefusal("ended"));
  expect(fixture.storedAnswer.answerId).toBe(answerId);
  expect(describeParts(reloaded)).toContain("First");
  expect(fixture.toolRuns).toEqual(isSaved ? ["old", "pay"] : ["pay"]);
});

test("a page that would show the owner of a call twice is refused", async (context) => {
  const fixture = await createFixture(context, { responses: [[createCall("pay")]] });
  const page = fixture.askQuestion();
  await page.waitForStates("approval-requested");
  const startAnswer = (request) => fixture.startAnswer({ ...request, acceptsOwner: undefined });
  const reloaded = fixture.openPage({ startAnswer }, { messages: JSON.parse(JSON.stringify(page.messages)) });

  await expect(reloaded.respond("pay")).rejects.toThrow("reload the page");

  expect([fixture.answers.size, fixture.toolRuns]).toEqual([1, []]);
});

test("an answer ends after userTimeoutMs", async (context) => {
  const responses = [[createCall("pay"), createCall("ask")]];
  const fixture = await createFixture(context, { responses, workflowOptions: { userTimeoutMs: 200 } });
  expect(await fixture.expectAgreement(fixture.askQuestion())).toMatchObject({
    status: "timed-out",
    calls: [{ state: "output-denied" }, { errorText: expect.stringContaining("did not respond") }],
  });
  expect(fixture.prompts).toHaveLength(1);
});

test("an answer ends after maxModelCalls", async (context) => {
  const getResponse = (prompt) => [createCall("archive", String(prompt.length))];
  const fixture = await createFixture(context, { getResponse, workflowOptions: { maxModelCalls: 2 } });
  const page = fixture.askQuestion({}, { sendAutomaticallyWhen: undefined });
  const { status } = await expect
    .poll(() => fixture.storedAnswer)
    .not.toBeNull()
    .then(() => fixture.getHandle().result());
  await page.waitForStates("output-available", "output-available");
  expect([status, fixture.prompts.length]).toEqual(["finished", 2]);
});

test("an invalid limit fails the workflow with its name", async (context) => {
  const fixture = await createFixture(context, { workflowOptions: { claimTimeoutMs: "1 minute" } });
  await fixture.startAnswer({ answerId: "a", messages: [QUESTION] });
  await expect(fixture.getHandle().result()).rejects.toHaveProperty(
    "cause.message",
    expect.stringContaining("claimTimeoutMs"),
  );
});

test("malformed requests and those of another chat are refused, and add nothing to the history", async (context) => {
  const fixture = await createFixture(context, { responses: [[createCall("ask"), createCall("archive")]] });
  const page = fixture.askQuestion();
  await page.waitForStates("input-available", "output-available");
  const { answerId } = fixture.storedAnswer;
  const sendAction = (action, fields) => fixture.sendAction({ answerId, actionId: "id", action, ...fields });
  const claim = { type: "claim", toolCallId: "ask", reuseCount: 0, claimId: "claim" };
  for (const action of [
    null,
    "stop",
    { type: "x" },
    { type: "approve" },
    { ...claim, reuseCount: "length" },
  ]) {
    expect(await sendAction(action)).toEqual(createRefusal("invalid"));
  }
  expect(await sendAction(claim, { answerId: 1 })).toEqual(createRefusal("invalid"));
  expect(await sendAction({ ...claim, reuseCount: -1 })).toEqual(createRefusal("unknown-call"));
  expect(await sendAction({ ...claim, toolCallId: "archive" })).toEqual(createRefusal("conflict"));
  expect(await sendAction({ ...claim, type: "result" })).toEqual(createRefusal("conflict"));
  const stop = { answerId, actionId: "stop", action: { type: "stop" } };
  expect(await fixture.answerClient.sendAction("other", stop)).toEqual(createRefusal("ended"));
  const { events } = await fixture.getHandle().fetchHistory();
  expect(events.filter((event) => event.workflowExecutionUpdateAcceptedEventAttributes)).toEqual([]);

  const createMessage = (part) => ({ id: "m", role: "assistant", parts: [part] });
  for (const request of [
    null,
    { answerId: "", messages: [] },
    { answerId: "a\u001f", messages: [] },
    { answerId: "a" },
    { answerId: "a", messages: [createMessage(null)] },
    { answerId: "a", messages: [], continuedMessage: QUESTION },
    {
      answerId: "a",
      messages: [createMessage({ type: "tool-pay", toolCallId: "c", state: "approval-requested" })],
    },
  ]) {
    await expect(fixture.startAnswer(request)).rejects.toHaveProperty("problem.status", 400);
  }
  expect(await page.addOutput("absent", { output: 1 })).toEqual(createRefusal("unknown-call"));
  expect(await page.addOutput("ask", { errorText: "declined" })).toEqual(ACCEPTED);
  expect((await fixture.expectAgreement(page)).status).toBe("finished");
});

const SAVED_MESSAGES = [
  QUESTION,
  {
    id: `${"long/".repeat(150)}stream\u001fgeneration`,
    role: "assistant",
    parts: [
      { type: "step-start" },
      ...["first", "second"].map((id) => ({
        ...{ type: "tool-pay", toolCallId: id, input: {} },
        ...{ state: "approval-requested", approval: { id } },
      })),
    ],
  },
  { ...QUESTION, id: "later question" },
  { id: "later answer", role: "assistant", parts: [{ type: "text", text: "Sunny", state: "done" }] },
];

test("two pages that respond in a saved message start one workflow, which continues that message", async (context) => {
  const fixture = await createFixture(context);
  const pages = [1, 2].map(() => fixture.openPage({}, { messages: SAVED_MESSAGES }));
  const results = await Promise.all(pages.map((page, index) => page.respond("first", index === 0)));
  expect(results).toEqual(expect.arrayContaining([ACCEPTED, createRefusal("conflict")]));
  await pages[0].waitForStates(
    results[0].isAccepted ? "approval-responded" : "output-denied",
    "approval-requested",
  );
  expect(await pages[0].respond("second")).toEqual(ACCEPTED);
  await fixture.expectAgreement(...pages);
  expect(fixture.toolRuns).toEqual(results[0].isAccepted ? ["first", "second"] : ["second"]);
  expect(pages[1].messages.toSpliced(1, 1)).toEqual(SAVED_MESSAGES.toSpliced(1, 1));

  const stalePage = fixture.openPage({}, { messages: SAVED_MESSAGES });
  expect(await stalePage.respond("second")).toEqual(createRefusal("ended"));
  await fixture.expectAgreement(stalePage);
  expect([fixture.answers.size, fixture.prompts.length]).toEqual([1, 1]);
});

test("a workflow tool runs no call that a page has sent, and the model can repeat that call", async (context) => {
  const fixture = await createFixture(context, { responses: [[createCall("archive", "repeated")]] });
  const parts = [
    { state: "input-available" },
    { state: "approval-responded", approval: { id: "responded", approved: true } },
    { state: "approval-requested", approval: { id: "requested" } },
  ].map((fields) => ({ type: "tool-archive", toolCallId: fields.state, input: "forged", ...fields }));
  const page = fixture.openPage({}, { messages: [QUESTION, { id: "saved", role: "assistant", parts }] });
  await page.respond("approval-requested");
  const { calls } = await fixture.expectAgreement(page);
  expect(calls.slice(0, 3)).toMatchObject(
    Array(3).fill({ errorText: expect.stringContaining("earlier answer") }),
  );
  expect(fixture.toolRuns).toEqual(["repeated"]);
});

test("a stop ends the approved call of a saved message", async (context) => {
  const fixture = await createFixture(context);
  const page = fixture.openPage({}, { messages: SAVED_MESSAGES });
  await page.respond("first");
  await page.stopAnswer();
  await fixture.expectAgreement(page);
  expect([getToolStates(page), fixture.toolRuns]).toEqual([["output-error", "output-denied"], []]);
});

/** Starts the workflow of release 0.3.0's manual, and returns a page whose backend has the upgrade's Stop route. */
async function startReleasedAnswer(fixture) {
  const handle = await fixture.temporalClient.workflow.start("answerQuestionOfRelease3", {
    ...{ workflowId: fixture.chatId, taskQueue: "chat", args: [[QUESTION], fixture.chatId] },
  });
  fixture.storedAnswer = { stream: await fixture.plugin.getStreamName(fixture.temporalClient, handle) };
  const sendAction = (request) =>
    request.answerId === undefined ? handle.signal("stop").then(() => ACCEPTED) : fixture.sendAction(request);
  return fixture.reloadPage({ sendAction }, { messages: [QUESTION], sendAutomaticallyWhen: undefined });
}

test.for([
  ["an approval", "pay", (page) => page.waitForStates("approval-requested").then(() => page.respond("pay"))],
  ["a page tool", "locate", () => {}],
])(
  "an answer of release 0.3.0 that ends at %s continues in a new workflow",
  async ([, name, act], context) => {
    const fixture = await createFixture(context, { responses: [[...createText("First"), createCall(name)]] });
    const page = await startReleasedAnswer(fixture);
    await act(page);
    await expect.poll(() => fixture.answers.size).toBe(1);
    expect((await fixture.expectAgreement(page)).calls).toMatchObject([{ output: `${name} result` }]);
    expect(describeParts(page)).toEqual(["step-start", "First", `tool-${name}`, "step-start", "Done"]);
  },
);

test("a page stops a running answer of release 0.3.0", async (context) => {
  const responses = [[...createText("Half"), createCall("locate"), waitForAbort]];
  const fixture = await createFixture(context, { responses });
  const page = await startReleasedAnswer(fixture);
  await page.waitForStates("input-streaming");
  expect(await page.stopAnswer()).toEqual(ACCEPTED);
  await expect.poll(() => [page.status, getToolStates(page)]).toEqual(["ready", ["output-error"]]);
  expect([fixture.toolRuns, fixture.answers.size]).toEqual([[], 0]);
});

test.for(["provisional", "committed"])(
  "one request to the cluster suffices for a page in the %s view",
  async (view, context) => {
    const fixture = await createFixture(context, {
      responses: [[createCall("locate")], [createCall("locate")]],
    });
    const [nodeUrl] = inject("nodeUrls");
    const pageUrl = `${nodeUrl}/page`;
    const paths = [];
    const originalFetch = fetch;
    vi.stubGlobal("fetch", (url, request) => {
      paths.push(...(url.startsWith(pageUrl) ? [new URL(url).pathname] : []));
      return originalFetch(url.replace(pageUrl, nodeUrl), request);
    });
    context.onTestFinished(() => vi.unstubAllGlobals());
    const client = new EpochStreamClient({ urls: pageUrl });
    await fixture.expectAgreement(fixture.askQuestion({ client, view, idleTimeoutMs: 60_000 }));
    expect([paths, fixture.toolRuns.length]).toEqual([["/page/v1/events"], 2]);
  },
);

test.each([
  [{ getMessages() {}, getChat() {} }, "takes no getMessages"],
  [{ startAnswer() {} }, "needs the option getChat"],
  [{ tools: {}, getChat() {} }, "tools needs the option sendAction"],
])("the transport refuses the options %o", (options, expectedMessage) => {
  expect(() => new EpochStreamChatTransport(options)).toThrow(expectedMessage);
});
