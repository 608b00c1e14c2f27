import { execFile } from "node:child_process";
import { cp, mkdtemp, rm, symlink, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { promisify } from "node:util";
import { beforeAll, expect, inject, test } from "vitest";
import { closeInterruptedToolCalls } from "../src/ai/index.js";
import { EpochStreamClient } from "../src/index.js";
import { createCall, defineChatFixture, STOPPED_PART } from "./support/chat-fixture.js";
import { runConversations } from "./support/chat-conversations.js";
import { runRaces } from "./support/chat-races.js";
import { createPlainChat } from "./support/chat.js";
import { commitRecords } from "./support/streams.js";

const client = new EpochStreamClient({ urls: inject("nodeUrls") });
const INPUT = { to: "alice" };
const CALL = { type: "tool-input-available", toolCallId: "call", toolName: "pay", input: INPUT };
const OUTPUT = { type: "tool-output-available", toolCallId: "call", output: "paid" };
const DENIAL = { type: "tool-output-denied", toolCallId: "call" };
const APPROVED = { state: "approval-responded", approval: { id: "approval", approved: true } };
const DENIED = { state: "approval-responded", approval: { id: "approval", approved: false, reason: "no" } };

let sdk;
let modules;
const createFixture = defineChatFixture(async () => modules);

beforeAll(async () => {
  const directory = await mkdtemp(join(tmpdir(), "epochstream-ai6-"));
  const installOptions = ["--prefer-offline", "--no-audit", "--prefix", directory];
  await promisify(execFile)("npm", ["install", ...installOptions, "ai@6.0.359"]);
  // A copy of the built package resolves `ai` in `directory`.
  const packageDirectory = join(directory, "node_modules/epochstream");
  for (const name of ["dist", "package.json"]) {
    await cp(join(import.meta.dirname, "..", name), join(packageDirectory, name), { recursive: true });
  }
  for (const name of ["@temporalio", "jose", "ws"]) {
    await symlink(join(import.meta.dirname, "../node_modules", name), join(directory, "node_modules", name));
  }
  const moduleNames = {
    sdk: "ai",
    sdkTest: "ai/test",
    page: "epochstream/ai",
    worker: "epochstream/ai/temporal",
    temporal: "epochstream/temporal",
  };
  const exports = Object.entries(moduleNames).map(
    ([name, specifier]) => `export * as ${name} from "${specifier}";`,
  );
  await writeFile(join(directory, "modules.mjs"), exports.join("\n"));
  modules = await import(join(directory, "modules.mjs"));
  ({ sdk } = modules);
  return () => rm(directory, { recursive: true });
});

/** Returns the messages of a version 6 page that replays `chunks`. */
async function replayAnswer(chunks, continuedMessage) {
  const stream = `ai6/${crypto.randomUUID()}`;
  await commitRecords(client, stream, [0, 1, 1], chunks, { close: true });
  const findAnswer = () => ({ stream, continuedMessage });
  const Transport = modules.page.EpochStreamChatTransport;
  const chat = createPlainChat({ client, view: "committed", findAnswer }, { sdk, Transport });
  await chat.resumeStream();
  expect(chat.error).toBeUndefined();
  return JSON.parse(JSON.stringify(chat.messages));
}

function createToolMessage(fields) {
  const part = { type: "tool-pay", toolCallId: "call", input: INPUT, ...fields };
  return { id: "answer", role: "assistant", parts: [{ type: "step-start" }, part] };
}

async function expectModelCall(messages, expectedResult) {
  const modelMessages = await sdk.convertToModelMessages(await sdk.validateUIMessages({ messages }));
  const parts = modelMessages.flatMap(({ content }) => content);
  expect(parts.filter(({ type }) => !type.startsWith("tool-approval-"))).toMatchObject([
    { type: "tool-call", input: INPUT },
    { type: "tool-result", output: { value: expectedResult } },
  ]);
}

test("with ai 6, a stop keeps the input of a call with a preliminary result", async () => {
  const stoppedResult = { type: "tool-output-error", toolCallId: "call", errorText: "stopped" };
  const chunks = [CALL, { ...OUTPUT, preliminary: true }, stoppedResult, { type: "abort" }];
  await expectModelCall(await replayAnswer(chunks), "stopped");
});

test.each([
  ["an approved call", APPROVED, [OUTPUT], "paid"],
  ["an approved dynamic call", { ...APPROVED, type: "dynamic-tool", toolName: "pay" }, [OUTPUT], "paid"],
  ["a denied call", DENIED, [DENIAL], "no"],
  ["a call that an earlier answer denied", { ...DENIED, state: "output-denied" }, [], "no"],
  ["a call with a result", { state: "output-available", output: "paid" }, [], "paid"],
  [
    "an invalid call",
    { state: "output-error", input: undefined, rawInput: INPUT, errorText: "bad" },
    [],
    "bad",
  ],
])("with ai 6, a reload keeps the input and the result of %s", async (_, fields, chunks, expectedResult) => {
  const messages = await replayAnswer([...chunks, { type: "finish" }], createToolMessage(fields));
  await expectModelCall(messages, expectedResult);
});

test("with ai 6, the next question's prompt has a result for a stopped approval request", async () => {
  const request = { type: "tool-approval-request", toolCallId: "call", approvalId: "approval" };
  const [answer] = await replayAnswer([CALL, request, { type: "abort" }]);
  const question = { id: "question", role: "user", parts: [{ type: "text", text: "?" }] };
  const messages = await sdk.validateUIMessages({ messages: closeInterruptedToolCalls([answer, question]) });
  expect((await sdk.convertToModelMessages(messages)).flatMap(({ content }) => content)).toContainEqual(
    expect.objectContaining({ type: "tool-result", toolCallId: "call" }),
  );
});

test("with ai 6, a stop before the activity's start ends an approved call", async () => {
  const messages = await replayAnswer([{ type: "abort" }], createToolMessage(APPROVED));
  await expectModelCall(messages, expect.stringContaining("stopped"));
});

test("with ai 6, a reload restores the page's results from the abort chunk", async () => {
  const result = { toolCallId: "call", output: "paid" };
  await expectModelCall(
    await replayAnswer([CALL, { type: "abort", toolResults: [{ ...result, offset: 0 }] }]),
    "paid",
  );
  await expectModelCall(
    await replayAnswer([{ type: "abort", toolResults: [result] }], createToolMessage(APPROVED)),
    "paid",
  );
});

test("with ai 6, a reload keeps an approval response", async () => {
  const [{ parts }] = await replayAnswer([OUTPUT, { type: "finish" }], createToolMessage(APPROVED));
  expect(parts.at(-1).approval).toEqual(APPROVED.approval);
});

test("with ai 6, every page shows an approval, and a stop ends the approved call", async (context) => {
  const fixture = await createFixture(context, {
    responses: [[createCall("pay"), createCall("pay", "next")]],
  });
  const pages = [fixture.askQuestion(), await fixture.reloadPage()];
  await pages[0].waitForStates("approval-requested", "approval-requested");
  await pages[0].respond("pay");
  await pages[1].waitForStates("approval-responded", "approval-requested");
  await pages[1].stopAnswer();
  expect((await fixture.expectAgreement(...pages)).calls).toMatchObject([
    STOPPED_PART,
    { state: "output-denied" },
  ]);
});

test(
  "with ai 6, pages that race a stop, approvals and tools agree with the workflow",
  { timeout: 1_800_000 },
  (context) => runRaces(createFixture, context, 20),
);

test(
  "with ai 6, a page has each final message after random stops, approvals, questions and reloads",
  { timeout: 1_800_000 },
  (context) => runConversations(createFixture, context, 16),
);
