import {
  ApplicationFailure,
  CancellationScope,
  defineSignal,
  proxyActivities,
  proxyLocalActivities,
  setHandler,
  workflowInfo,
} from "@temporalio/workflow";
import { runAnswer } from "epochstream/ai/workflow";

const { runTool, generateAnswer, writeAbort } = proxyActivities({
  startToCloseTimeout: "1 minute",
  heartbeatTimeout: "30 seconds",
  retry: { maximumAttempts: 1 },
  cancellationType: "WAIT_CANCELLATION_COMPLETED",
});

function answerWithActivityOptions(input, options) {
  const { timeoutMs, isLocal } = input.context ?? {};
  const activities = (isLocal ? proxyLocalActivities : proxyActivities)({
    startToCloseTimeout: "1 minute",
    ...options,
  });
  const runActivity = (call) => activities.runTool(input.chatId, "archive", call.toolCallId);
  const archive = (_, call) =>
    timeoutMs ? CancellationScope.withTimeout(timeoutMs, () => runActivity(call)) : runActivity(call);
  return runAnswer(input, { tools: { archive }, pageTools: ["ask"] });
}

/** Like the manual's workflow, it sets no `cancellationType`. */
export const answerWithDefaultActivities = (input) => answerWithActivityOptions(input, {});

/** It has the history that `answerWithDefaultActivities` had in release 0.4.0. */
export const answerWithoutWaiting = (input) =>
  answerWithActivityOptions(input, { cancellationType: "TRY_CANCEL" });

/** `input.context` holds the test's options. */
export function answerQuestion(input) {
  const createTool = (toolName) => (_, call) => runTool(input.chatId, toolName, call.toolCallId);
  return runAnswer(input, {
    tools: { transfer: createTool("transfer"), archive: createTool("archive") },
    pageTools: ["locate", "share", "ask"],
    activityOptions: { retry: { maximumAttempts: 2, initialInterval: 10 } },
    ...input.context,
  });
}

/** Attempts 1 and 3 fail after the answer, and attempt 2 fails before it. */
export async function answerQuestionInFourAttempts(input) {
  const { attempt } = workflowInfo();
  const result = attempt === 2 ? undefined : await answerQuestion(input);
  if (attempt < 4) throw ApplicationFailure.retryable(`attempt ${attempt} failed`);
  return result;
}

/** The workflow of release 0.3.0's manual. */
export async function answerQuestionOfRelease3(messages, chatId) {
  const scope = new CancellationScope();
  let toolResults;
  setHandler(defineSignal("stop"), (pageResults) => {
    toolResults = pageResults;
    scope.cancel();
  });
  try {
    await scope.run(() => generateAnswer(messages, chatId));
  } catch (error) {
    if (!scope.consideredCancelled) throw error;
  }
  if (scope.consideredCancelled) await CancellationScope.nonCancellable(() => writeAbort(toolResults));
}
