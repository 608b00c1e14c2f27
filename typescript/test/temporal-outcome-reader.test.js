import { expect, test, vi } from "vitest";
import { HistoryReader } from "../dist/temporal/history-reader.js";
import { getOutcome } from "../dist/temporal/outcome-reader.js";

const RUN = { namespace: "default", workflowId: "workflow", runId: "run" };
const SCHEDULED_EVENT_ID = 5;
const ATTEMPT = { stream: "s", producer: "activity/run/5", epoch: [1, SCHEDULED_EVENT_ID, 1], writer: "w" };
const STATUS_PAUSED = 8;

test.each([
  ["completed", "w"],
  ["failed", "other"],
])("a repeated query reads only the new events of a long history, and finds %s", async (outcome, writer) => {
  const events = [];
  const addEvents = (eventCount, attributes) => {
    for (let index = 0; index < eventCount; index++) {
      events.push({ eventId: events.length + 1, ...attributes });
    }
  };
  const readPage = vi.fn(async ({ maximumPageSize, nextPageToken: [endIndex] = [events.length] }) => {
    const startIndex = Math.max(0, endIndex - maximumPageSize);
    const history = { events: events.slice(startIndex, endIndex).reverse() };
    return { history, nextPageToken: startIndex > 0 ? [startIndex] : [] };
  });
  const history = new HistoryReader(() => ({ getWorkflowExecutionHistoryReverse: readPage }));
  const expectRepeatedOutcome = async (expected) => {
    expect(await getOutcome(history, RUN, ATTEMPT)).toBe(expected);
    readPage.mockClear();
    expect(await getOutcome(history, RUN, ATTEMPT)).toBe(expected);
    expect(readPage).toHaveBeenCalledOnce();
  };

  addEvents(2000);
  await expectRepeatedOutcome("running");
  const identity = `worker epochstream1:${writer}`;
  addEvents(1, { activityTaskCompletedEventAttributes: { scheduledEventId: SCHEDULED_EVENT_ID, identity } });
  addEvents(2000);
  await expectRepeatedOutcome(outcome);
});

test("a paused run has not closed", async () => {
  const describeWorkflowExecution = async () => ({
    workflowExecutionInfo: { execution: RUN, status: STATUS_PAUSED, startTime: { seconds: 1, nanos: 0 } },
  });
  const history = new HistoryReader(() => ({ describeWorkflowExecution }));

  expect(await history.describeRun(RUN)).toMatchObject({ isRunning: true, endReason: undefined });
});
