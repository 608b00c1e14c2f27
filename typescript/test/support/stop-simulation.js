// Runs the manual's page against an in-memory backend, with random actions of the user and the worker.
import { setImmediate } from "node:timers/promises";
import { expect, vi } from "vitest";
import { STOPPED_TOOL_TEXT } from "../../src/ai/answer-writer.js";
import { createPlainChat } from "./chat.js";

const CHAT_ID = "chat";
const ACTION_COUNT = 40;

/**
 * Checks for each seed that no request approves a call that was approved before a stop of its answer,
 * and that no other approved call is ended. `sdk` is the `ai` module that `Transport` imports.
 */
export async function simulateStops(sdk, Transport) {
  const seedCount = Number(process.env.STOP_SEED_COUNT ?? 200);
  const checkCounts = { approved: 0, stopped: 0 };
  vi.useFakeTimers({ toFake: ["setTimeout", "clearTimeout"] });
  try {
    // The first read imports a module, which takes several iterations of the event loop.
    const client = { readEvents: () => [].values() };
    const transport = new Transport({ client, view: "committed", findAnswer: () => ({ stream: "empty" }) });
    await (await transport.reconnectToStream({})).pipeTo(new WritableStream());
    for (let seed = 1; seed <= seedCount; seed++) {
      await runSeed(sdk, Transport, seed, checkCounts);
    }
  } finally {
    vi.useRealTimers();
  }
  expect(Math.min(checkCounts.approved, checkCounts.stopped)).toBeGreaterThan(seedCount / 10);
}

function getCalls(messages) {
  return messages.flatMap((message) => message?.parts ?? []).filter((part) => part.toolCallId);
}

function getRespondedCalls(messages) {
  return getCalls(messages).filter(({ state }) => state === "approval-responded");
}

async function runSeed(sdk, Transport, seed, checkCounts) {
  let randomState = Math.imul(seed, 0x9e3779b1);
  const selectRandom = (values) => {
    randomState = (Math.imul(randomState, 1664525) + 1013904223) >>> 0;
    return values[Math.floor((randomState / 2 ** 32) * values.length)];
  };
  const usesEndStoppedCalls = selectRandom([true, false]);
  const trace = [`seed ${seed}`];
  const violations = [];
  /** By call id: `approved`, `stopped`, or absent if both outcomes are valid. */
  const expectedStates = new Map();
  /** The calls that were stopped while `isAnswerStored` was false. */
  const unrecordedCallIds = new Set();
  const workflows = new Map();
  /** Identifies the latest answer's message. It is the prefix of that message's call ids. */
  let messageKey;
  let storedWorkflow;
  let isAnswerStored = false;
  let pendingRequest;
  let chat;

  async function* readEvents(stream, { signal }) {
    const workflow = workflows.get(stream);
    for (let offset = 0; ;) {
      signal.throwIfAborted();
      const records = structuredClone(workflow.records.slice(offset));
      if (records.length > 0) {
        yield { type: "records", stream, offset, records, producer: "", epoch: [0, offset, 1] };
        offset += records.length;
      } else if (workflow.endReason) {
        yield { type: "end", stream, offset, reason: workflow.endReason };
        return;
      } else {
        yield { type: "caught-up", stream, offset };
        await new Promise((resolve) => {
          workflow.notifyReader = resolve;
          signal.addEventListener("abort", resolve);
        });
      }
    }
  }

  function checkDiscardedApprovals(messages) {
    for (const { toolCallId, errorText } of getCalls(messages)) {
      if (expectedStates.get(toolCallId) === "approved" && errorText === STOPPED_TOOL_TEXT) {
        violations.push(`the approval of ${toolCallId} is discarded`);
      }
    }
  }

  function startAnswer(request) {
    checkDiscardedApprovals(request.messages);
    for (const { toolCallId, state } of getCalls(request.messages)) {
      const expectedState = expectedStates.get(toolCallId);
      if (expectedState) checkCounts[expectedState]++;
      if (expectedState === "stopped" && state === "approval-responded") {
        violations.push(`the stopped call ${toolCallId} is sent as approved`);
      }
    }
    messageKey = getCalls([request.continuedMessage])[0]?.toolCallId.split("/")[0] ?? String(trace.length);
    isAnswerStored = false;
    const { messages, continuedMessage } = request;
    return new Promise((resolve) => {
      pendingRequest = { ...structuredClone({ messages, continuedMessage }), messageKey, resolve };
    });
  }

  function findAnswer() {
    const { stream, continuedMessage, isStopped } = storedWorkflow;
    return structuredClone({ stream, continuedMessage, isStopped });
  }

  function openPage(messages) {
    const options = { client: { readEvents }, view: "committed", startAnswer, findAnswer };
    const transport = new Transport({ ...options, getMessages: () => chat.messages });
    const sendAutomaticallyWhen = (state) =>
      transport.canContinueAnswer(CHAT_ID) && sdk.lastAssistantMessageIsCompleteWithApprovalResponses(state);
    const { state } = createPlainChat({}, { messages });
    chat = new sdk.AbstractChat({ id: CHAT_ID, state, transport, sendAutomaticallyWhen });
  }

  function settleRequest(response) {
    pendingRequest.resolve(response);
    pendingRequest = undefined;
  }

  function acceptRequest() {
    storedWorkflow = { ...pendingRequest, stream: `stream-${trace.length}`, records: [] };
    isAnswerStored = true;
    workflows.set(storedWorkflow.stream, storedWorkflow);
    settleRequest({ stream: storedWorkflow.stream });
  }

  function commitChunks(chunks, endReason) {
    storedWorkflow.records.push(...chunks);
    storedWorkflow.endReason = endReason;
    storedWorkflow.notifyReader?.();
  }

  function commitStep() {
    const { records, continuedMessage, messageKey } = storedWorkflow;
    const results = getRespondedCalls(records.length === 0 ? [continuedMessage] : []).map(
      ({ toolCallId, approval }) =>
        approval.approved
          ? { type: "tool-output-available", toolCallId, output: "paid" }
          : { type: "tool-output-denied", toolCallId },
    );
    const requests = ["a", "b"].flatMap((suffix) => {
      const toolCallId = `${messageKey}/${trace.length}${suffix}`;
      return [
        { type: "tool-input-available", toolCallId, toolName: "pay", input: {} },
        { type: "tool-approval-request", toolCallId, approvalId: `approval/${toolCallId}` },
      ];
    });
    commitChunks([...results, { type: "start-step" }, ...requests, { type: "finish-step" }]);
  }

  function respondToRequest() {
    const { toolCallId, approval } = selectRandom(getOpenRequests());
    const approved = selectRandom([true, true, true, false]);
    trace.push(`${toolCallId}=${approved}`);
    expectedStates.set(toolCallId, approved ? "approved" : undefined);
    void chat.addToolApprovalResponse({ id: approval.id, approved });
  }

  function stopAnswer() {
    if (storedWorkflow) {
      // Before `startAnswer` has succeeded, the backend applies the stop to the previous answer.
      storedWorkflow.isStopped = true;
      for (const { toolCallId } of getRespondedCalls([storedWorkflow.continuedMessage])) {
        if (expectedStates.get(toolCallId) === "approved") expectedStates.delete(toolCallId);
      }
    }
    for (const { toolCallId } of getRespondedCalls(chat.messages)) {
      if (toolCallId.startsWith(`${messageKey}/`)) {
        expectedStates.set(toolCallId, "stopped");
        if (!isAnswerStored) unrecordedCallIds.add(toolCallId);
      }
    }
    chat.transport.markAnswerStopped(CHAT_ID);
    if (usesEndStoppedCalls && isPageIdle()) {
      chat.messages = chat.transport.endStoppedCalls(CHAT_ID, chat.messages);
    }
  }

  function resumeAnswer() {
    messageKey = storedWorkflow.messageKey;
    isAnswerStored = true;
    void chat.resumeStream();
  }

  async function reloadPage() {
    await chat.stop();
    // The known issue "A Stop before the backend has stored the answer reaches only the page".
    unrecordedCallIds.forEach((toolCallId) => expectedStates.delete(toolCallId));
    unrecordedCallIds.clear();
    storedWorkflow.hasReplacedIds = false;
    openPage(storedWorkflow.messages);
    resumeAnswer();
  }

  function replaceIds() {
    storedWorkflow.hasReplacedIds = true;
    chat.messages = chat.messages.map((message) => ({ ...message, id: `saved-${message.id}` }));
  }

  const isPageIdle = () => ["ready", "error"].includes(chat.status);
  const getOpenRequests = () => getCalls(chat.messages).filter(({ state }) => state === "approval-requested");
  const createMessage = (role) => ({
    id: `${role}-${trace.length}`,
    role,
    parts: [{ type: "text", text: "?" }],
  });
  const sendMessage = () => void chat.sendMessage(createMessage(selectRandom(["user", "system"])));
  const continueAnswer = () => void chat.sendMessage();
  const addNotice = () => (chat.messages = [...chat.messages, createMessage("assistant")]);
  const cancelRead = () => chat.stop();
  const rejectRequest = () => settleRequest(new Response(null, { status: selectRandom([400, 503]) }));
  const finishAnswer = () =>
    commitChunks([{ type: storedWorkflow.isStopped ? "abort" : "finish" }], "completed");
  const failAnswer = () => commitChunks([], "failed");

  openPage([]);
  for (let actionIndex = 0; actionIndex < ACTION_COUNT && violations.length === 0; actionIndex++) {
    const isRunning = storedWorkflow && !storedWorkflow.endReason;
    const canSend = isPageIdle() && !isRunning;
    const actions = [
      chat.messages.length > 0 && [stopAnswer],
      pendingRequest && [acceptRequest, acceptRequest, rejectRequest],
      isRunning && [commitStep, finishAnswer, failAnswer],
      isRunning && !pendingRequest && [cancelRead],
      canSend && [sendMessage],
      canSend && getRespondedCalls(chat.messages).length > 0 && [continueAnswer, continueAnswer],
      canSend && storedWorkflow && [replaceIds, addNotice],
      getOpenRequests().length > 0 && [respondToRequest, respondToRequest],
      storedWorkflow && !pendingRequest && [reloadPage],
      // A replay would duplicate a message whose id is replaced.
      storedWorkflow && isPageIdle() && !storedWorkflow.hasReplacedIds && [resumeAnswer],
    ];
    const runAction = selectRandom(actions.filter(Boolean).flat());
    trace.push(runAction.name);
    await runAction();
    await setImmediate();
    vi.runOnlyPendingTimers();
    await setImmediate();
    checkDiscardedApprovals(chat.messages);
  }
  expect.soft(violations, trace.join(" ")).toEqual([]);
}
