// The SDK's default `cancellationType` applied to the activities of tools in release 0.4.0.
import { join } from "node:path";
import { bundleWorkflowCode, Worker } from "@temporalio/worker";
import { expect, test } from "vitest";
import { createCall, defineChatFixture, importDefaultModules } from "./support/chat-fixture.js";

const createFixture = defineChatFixture(importDefaultModules);
const CURRENT_TYPE = "answerWithDefaultActivities";
const RELEASED_TYPE = "answerWithoutWaiting";
let bundle;

async function replayAs(fixture, workflowType) {
  const history = await fixture.getHandle().fetchHistory();
  history.events[0].workflowExecutionStartedEventAttributes.workflowType.name = workflowType;
  bundle ??= bundleWorkflowCode({
    workflowsPath: join(import.meta.dirname, "support/chat-workflows.js"),
    plugins: [fixture.plugin],
  });
  await Worker.runReplayHistory({ workflowBundle: await bundle }, history);
}

/** Starts an answer whose tool `archive` runs until the test's end, and ignores its cancellation. */
async function startBlockedAnswer(context, workflowType, workflowOptions, toolNames) {
  const finished = new Promise((resolve) => context.onTestFinished(() => resolve("archived")));
  const fixture = await createFixture(context, {
    responses: [toolNames.map((name, index) => createCall(name, `${index}`))],
    tools: { archive: () => finished },
    startOptions: { workflowType, workflowTaskTimeout: "3s" },
    workflowOptions,
  });
  return { fixture, page: fixture.askQuestion() };
}

test.for([
  [{}, ["archive"]],
  [{}, ["archive", "ask"]],
  [{}, ["archive", "archive", "ask"]],
  [{ timeoutMs: 600_000 }, ["archive", "archive", "ask"]],
  [{ isLocal: true }, ["archive", "ask"]],
])("a released stop replays, with %j and the calls %j", async ([options, toolNames], context) => {
  const { fixture, page } = await startBlockedAnswer(context, RELEASED_TYPE, options, toolNames);
  await expect.poll(() => fixture.toolRuns).toHaveLength(toolNames.lastIndexOf("archive") + 1);
  await page.stopAnswer();
  expect(await fixture.expectAgreement(page)).toMatchObject({ status: "stopped" });

  await replayAs(fixture, CURRENT_TYPE);
});

test.for([
  [CURRENT_TYPE, RELEASED_TYPE],
  [RELEASED_TYPE, CURRENT_TYPE],
])("a tool's timeout in %s does not wait, and replays as %s", async ([type, otherType], context) => {
  const { fixture, page } = await startBlockedAnswer(context, type, { timeoutMs: 300 }, ["archive"]);
  const { status, calls } = await fixture.expectAgreement(page);
  expect([status, calls[0].state]).toEqual(["finished", "output-error"]);

  await replayAs(fixture, otherType);
});

test("an answer without a stop has no marker that an earlier worker would refuse", async (context) => {
  const fixture = await createFixture(context, {
    responses: [[createCall("archive")]],
    startOptions: { workflowType: CURRENT_TYPE },
  });
  await fixture.expectAgreement(fixture.askQuestion());
  const { events } = await fixture.getHandle().fetchHistory();

  expect(events.filter((event) => event.markerRecordedEventAttributes)).toEqual([]);
  await replayAs(fixture, RELEASED_TYPE);
});
