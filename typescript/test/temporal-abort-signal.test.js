import { cancellationSignal, heartbeat } from "@temporalio/activity";
import { NativeConnection } from "@temporalio/worker";
import { setTimeout } from "node:timers/promises";
import { test } from "vitest";
import { write } from "../dist/temporal/index.js";
import { createFixture } from "./support/temporal-fixture.js";

const GRPC_CANCELLED = 1;

// From SDK 1.29.0 on, a call fails if the abort signal of its asynchronous context has aborted.
const { sendRequest } = NativeConnection.prototype;
NativeConnection.prototype.sendRequest = function (...args) {
  return this.callContextStorage.getStore()?.abortSignal?.aborted
    ? args.at(-1)(Object.assign(new Error("Cancelled on client"), { code: GRPC_CANCELLED }))
    : sendRequest.apply(this, args);
};

test("an activity's first write can follow its cancellation", async (context) => {
  const { expect, scripts, startWorkflow, createLatch } = await createFixture(context);
  const started = createLatch();
  let writeError;
  scripts.model = async () => {
    started.release();
    while (!cancellationSignal().aborted) {
      heartbeat();
      await setTimeout(20);
    }
    await write("stopped").catch((error) => (writeError = error));
  };
  const options = { cancellationType: "WAIT_CANCELLATION_COMPLETED" };
  const { handle } = await startWorkflow([["cancelOnSignal", [["activity", "model", options]]]]);
  await started;
  await handle.signal("resume");
  await handle.result();

  expect(writeError).toBeUndefined();
});
