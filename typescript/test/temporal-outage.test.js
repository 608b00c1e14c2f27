import { expect, onTestFinished, test, vi } from "vitest";
import { CandidateSearch } from "../src/temporal/candidate-search.js";
import { HistoryReader } from "../src/temporal/history-reader.js";

test("an outage leaves at most 16 searches waiting, and affects no available shard", async () => {
  vi.useFakeTimers();
  onTestFinished(() => vi.useRealTimers());
  const describeStream = (name) =>
    new Promise((resolve) => name.startsWith("available") && setTimeout(resolve, 100));
  const history = { getRunInfo: async ({ runId }) => ({ firstRunId: runId }) };
  const search = new CandidateSearch({ admin: { describeStream } }, history, "");
  const findClaims = (workflowId) => search.findClaims({ namespace: "default", workflowId, runId: "run" });
  const errorCodes = [];
  const startBlockedSearches = (count) =>
    Array.from({ length: count }, () => findClaims("blocked").catch(({ code }) => errorCodes.push(code)));

  startBlockedSearches(100);
  await vi.advanceTimersByTimeAsync(5_000);
  expect(errorCodes, "failures within the duration of a failover").toEqual([]);
  await vi.advanceTimersByTimeAsync(1_000);
  expect(errorCodes.length).toBeGreaterThanOrEqual(84);
  expect(errorCodes.length).toBeLessThan(100);

  errorCodes.length = 0;
  startBlockedSearches(1);
  const availableSearch = findClaims("available");
  await vi.advanceTimersByTimeAsync(300);
  expect(errorCodes).toEqual(["UNAVAILABLE"]);
  expect((await availableSearch).claims).toEqual([]);
});

test("a run of a recreated namespace gets its new id, and an earlier run needs no request", async () => {
  vi.useFakeTimers();
  onTestFinished(() => vi.useRealTimers());
  let id = "deleted";
  const history = new HistoryReader(() => ({ describeNamespace: async () => ({ namespaceInfo: { id } }) }));
  history.getRunInfo = async ({ runId }) => ({ firstRunId: runId });
  const getReference = (runId) => history.getReference({ namespace: "agents", workflowId: "chat", runId });
  const earlierReference = await getReference("earlier");

  id = "recreated";
  await vi.advanceTimersByTimeAsync(1_100);

  expect(await getReference("later")).toBe("temporal2/recreated/agents/later/later/chat");
  expect(await getReference("earlier")).toBe(earlierReference);
});
