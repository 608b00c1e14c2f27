import * as workflow from "@temporalio/workflow";
import { write } from "epochstream/temporal";

const ACTIVITY_OPTIONS = { startToCloseTimeout: "2m", retry: { initialInterval: 10, backoffCoefficient: 1 } };

/** Interprets `steps` in order. A string runs that script in an activity. An array is `[operation, ...arguments]`. */
export async function runSteps(steps) {
  let isResumed = false;
  workflow.setHandler(workflow.defineSignal("resume"), () => void (isResumed = true));
  const getChildOptions = (steps) => ({
    args: [steps],
    workflowId: `${workflow.workflowInfo().workflowId}#${++childCount}`,
  });
  let childCount = 0;
  const operations = {
    activity: (name, options) =>
      workflow.proxyActivities({ ...ACTIVITY_OPTIONS, ...options }).runScript(name),
    localActivity: (name) => workflow.proxyLocalActivities(ACTIVITY_OPTIONS).runScript(name),
    parallel: (...branches) => Promise.all(branches.map(runSequence)),
    race: (...branches) => Promise.race(branches.map(runSequence)),
    child: (steps, options) => workflow.executeChild(runSteps, { ...getChildOptions(steps), ...options }),
    /** The child shares its root's stream, and the parent does not wait for its result. */
    backgroundChild: async (steps) => void (await workflow.startChild(runSteps, getChildOptions(steps))),
    abandonedChild: async (steps) =>
      void (await workflow.startChild(runSteps, { ...getChildOptions(steps), parentClosePolicy: "ABANDON" })),
    javaChild: (taskQueue) => workflow.executeChild("mixed", { ...getChildOptions("shared"), taskQueue }),
    continueAsNew: (steps) => workflow.continueAsNew(steps),
    waitForSignal: () => workflow.condition(() => isResumed),
    async cancelOnSignal(steps) {
      const scope = new workflow.CancellationScope();
      const result = scope.run(() => runSequence(steps)).catch(() => {});
      await operations.waitForSignal();
      scope.cancel();
      await result;
    },
    /** Unless `isScheduled`, the cancellation removes the commands before they are sent. */
    async abandonActivities(name, activityCount, isScheduled) {
      const scope = new workflow.CancellationScope();
      const options = { cancellationType: "ABANDON", retry: { maximumAttempts: 1 } };
      const results = scope.run(() =>
        Promise.allSettled(Array.from({ length: activityCount }, () => operations.activity(name, options))),
      );
      if (isScheduled) {
        await workflow.sleep(1);
      }
      scope.cancel();
      await results;
    },
    fail: () => Promise.reject(workflow.ApplicationFailure.retryable("injected failure")),
    failOnce: () => workflow.workflowInfo().attempt === 1 && operations.fail(),
    write,
  };
  async function runSequence(steps) {
    let result;
    for (const step of steps) {
      const [operation, ...args] = typeof step === "string" ? ["activity", step] : step;
      result = await operations[operation](...args);
    }
    return result;
  }
  return runSequence(steps);
}
