import { expect, test } from "vitest";
import {
  ACCEPTED,
  createCall,
  createText,
  defineChatFixture,
  importDefaultModules,
  waitForAbort,
} from "./support/chat-fixture.js";
import { describeParts } from "./support/chat.js";
import { expectFailure } from "./support/known-issues.js";

const createFixture = defineChatFixture(importDefaultModules);
const MODEL_ERROR = [{ type: "error", error: new Error("overloaded") }];

/** Resets the answer's workflow to the workflow task that scheduled its last model call. */
async function resetLastModelCall(fixture) {
  const handle = fixture.getHandle();
  const { events } = await handle.fetchHistory();
  const { workflowTaskCompletedEventId } = events
    .map((event) => event.activityTaskScheduledEventAttributes)
    .findLast((scheduled) => scheduled?.activityType.name === "epochstreamCallModel");
  await fixture.temporalClient.workflowService.resetWorkflowExecution({
    ...{ namespace: "default", workflowExecution: { workflowId: handle.workflowId } },
    ...{ workflowTaskFinishEventId: workflowTaskCompletedEventId, requestId: crypto.randomUUID() },
  });
}

test.for(["provisional", "committed"])(
  "after a reset, pages in the %s view show the answer once",
  async (view, context) => {
    const responses = ["Kept", "Discarded", "Final"].map((text, index) => [
      ...createText(text),
      createCall(index === 0 ? "locate" : "transfer", text),
    ]);
    const fixture = await createFixture(context, { responses, transportOptions: { view } });
    const pages = [fixture.askQuestion(), await fixture.reloadPage()];
    await Promise.all(pages.map((page) => page.waitForStates("output-available", "approval-requested")));
    await resetLastModelCall(fixture);
    await expect.poll(() => describeParts(pages[0])).toContain("Final");
    await pages[0].waitForStates("output-available", "approval-requested");
    expect(await pages[0].respond("Final")).toEqual(ACCEPTED);
    await fixture.expectAgreement(...pages);
    const expectedParts = ["Kept", "tool-locate", "Final", "tool-transfer", "Done"];
    for (const page of pages) {
      expect(describeParts(page).filter((part) => part !== "step-start")).toEqual(expectedParts);
    }
    expect(fixture.toolRuns).toEqual(["Kept", "Final"]);
  },
);

test("a reload shows the new run after the reset of an ended answer", async (context) => {
  const fixture = await createFixture(context, {
    responses: ["Discarded", "Final"].map((text) => createText(text)),
  });
  await fixture.expectAgreement(fixture.askQuestion());
  await expect
    .poll(async () => (await fixture.plugin.client.admin.describeStream(fixture.storedAnswer.stream)).closed)
    .toBe(true);
  await resetLastModelCall(fixture);
  expect((await fixture.getHandle().result()).message.parts.at(-1).text).toBe("Final");
  const page = fixture.openPage();
  await page.resumeStream();

  await expectFailure(
    "A reload shows the discarded run after the reset of an ended answer",
    /Discarded/,
    () => expect(describeParts(page).at(-1)).toBe("Final"),
  );
});

test("the history of an answer does not grow by its message at each model call", async (context) => {
  const resultBytes = 100_000;
  const responses = ["archive", "locate", "locate", "locate"].map((name, index) => [
    createCall(name, `${index}`),
  ]);
  const fixture = await createFixture(context, {
    responses,
    tools: { archive: () => "x".repeat(resultBytes) },
  });
  await fixture.expectAgreement(fixture.askQuestion());
  const { historySize } = await fixture.getHandle().describe();

  await expectFailure("Temporal terminates a large answer with many model calls", /to be less than/, () =>
    expect(historySize).toBeLessThan(8 * resultBytes),
  );
});

test("after a retry of the workflow, pages show only the new run", async (context) => {
  const fixture = await createFixture(context, {
    responses: [[...createText("Discarded"), createCall("archive")], MODEL_ERROR, MODEL_ERROR],
    startOptions: { retry: { maximumAttempts: 2, initialInterval: 10 } },
  });
  const pages = [fixture.askQuestion(), await fixture.reloadPage()];
  await fixture.expectAgreement(...pages);
  expect(pages.map(describeParts)).toEqual(Array(2).fill(["step-start", "Done"]));
});

const FOUR_ATTEMPTS = { workflowType: "answerQuestionInFourAttempts", retry: { initialInterval: 10 } };

test.for(["Stop", "cancellation"])("the retries of the workflow keep a %s", async (action, context) => {
  const fixture = await createFixture(context, {
    responses: [[...createText("Partial", false), waitForAbort]],
    startOptions: FOUR_ATTEMPTS,
  });
  const page = fixture.askQuestion();
  await expect.poll(() => describeParts(page)).toContain("Partial");
  if (action === "Stop") {
    expect(await page.stopAnswer()).toEqual(ACCEPTED);
  } else {
    await fixture.getHandle().cancel();
  }
  expect(await fixture.expectAgreement()).toMatchObject({ status: "stopped" });
  expect(fixture.prompts).toHaveLength(1);
});

test("the retries of the workflow answer again without a Stop", async (context) => {
  const fixture = await createFixture(context, { startOptions: FOUR_ATTEMPTS });
  fixture.askQuestion();
  expect(await fixture.expectAgreement()).toMatchObject({ status: "finished" });
  expect(fixture.prompts).toHaveLength(3);
});
