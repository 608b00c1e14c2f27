// Generates the random programs. A seed determines the steps, the faults and the operator's actions.
import { createHash } from "node:crypto";

export const ACTIVITY_TIMEOUT_MS = 3_000;
const MAX_DEPTH = 2;
/** Lets an abandoned child write after Temporal has deleted its root's history. */
const ABANDONED_CHILD_DELAY_MS = 6_000;
const MAX_UNAWAITED_CHILD_DELAY_MS = 3_000;
/** Spreads the upgrade over all stages of the programs. */
const MAX_UPGRADE_START_DELAY_MS = 6_000;

/** The faults of an activity's first completion, with their weights. A signal also hits the other programs. */
const FAULT_WEIGHTS = {
  none: 900,
  dropRequest: 20,
  dropReply: 30,
  delayRequest: 15,
  killBeforeCompletion: 4,
  killAfterCompletion: 4,
  pauseBeforeCompletion: 3,
  pauseAfterCompletion: 3,
};

class Random {
  #seed;
  #drawCount = 0;

  constructor(seed) {
    this.#seed = seed;
  }

  drawFraction() {
    return (
      createHash("sha256").update(`${this.#seed}/${this.#drawCount++}`).digest().readUInt32BE() / 2 ** 32
    );
  }

  drawInteger(min, max) {
    return min + Math.floor(this.drawFraction() * (max - min + 1));
  }

  /** Returns a key of `weights`. */
  drawWeighted(weights) {
    let remainder = this.drawFraction() * Object.values(weights).reduce((sum, weight) => sum + weight);
    return Object.keys(weights).find((key) => (remainder -= weights[key]) < 0);
  }

  drawArray(minLength, maxLength, drawItem) {
    return Array.from({ length: this.drawInteger(minLength, maxLength) }, drawItem);
  }
}

/**
 * Returns the executions that use one workflow id in turn, and the completion faults by step id.
 *
 * With `isUpgrade` it omits what a release handles differently: reused ids, retries and children that outlive their root.
 *
 * @param {{taskQueue: string, optionalOperations: string[]}[]} languages
 */
export function generateProgram(seed, languages, isUpgrade) {
  const random = new Random(seed);
  const faults = new Map();
  const drawLanguage = () => languages[random.drawInteger(0, languages.length - 1)];
  const hasRollout = random.drawFraction() < 0.3 && !isUpgrade;
  /** During a rollout of the plugin, some runs' workflow tasks add no headers. */
  function drawWorkflowLanguage() {
    const language = drawLanguage();
    const other = languages.find(({ optionalOperations }) => optionalOperations.includes("withoutPlugin"));
    return hasRollout && other && random.drawFraction() < 0.5
      ? { taskQueue: `${other.taskQueue}-without-plugin`, optionalOperations: [] }
      : language;
  }
  const drawDurationMs = () => random.drawInteger(0, 250);

  function drawActivity() {
    const stepId = `${seed}/${faults.size}`;
    faults.set(stepId, random.drawWeighted(FAULT_WEIGHTS));
    return {
      operation: "activity",
      stepId,
      taskQueue: drawLanguage().taskQueue,
      timeoutMs: ACTIVITY_TIMEOUT_MS,
      recordCount: Number(random.drawWeighted({ 0: 1, 1: 4, 2: 3, 5: 2 })),
      durationMs: drawDurationMs(),
      failureCount: Number(random.drawWeighted({ 0: 16, 1: 3, 2: 1 })),
    };
  }

  function drawChild(depth) {
    const language = drawWorkflowLanguage();
    const isAbandoned = random.drawFraction() < 0.2 && !isUpgrade;
    const hasRetries = random.drawFraction() < 0.15 && !isUpgrade;
    const steps = drawRun(language, depth + 1, hasRetries, random.drawInteger(1, 3));
    if (isAbandoned && random.drawFraction() < 0.5) {
      steps.unshift({ operation: "sleep", durationMs: ABANDONED_CHILD_DELAY_MS });
    }
    // Such a child ends with its parent's run, unless that run has inherited it through a reset.
    const isUnawaited = random.drawFraction() < 0.3 && !isAbandoned && !hasRetries;
    if (isUnawaited) {
      steps.splice(1, 0, {
        operation: "sleep",
        durationMs: random.drawInteger(1, MAX_UNAWAITED_CHILD_DELAY_MS),
      });
    }
    const maximumAttempts = hasRetries ? 2 : 1;
    return {
      operation: "child",
      taskQueue: language.taskQueue,
      steps,
      isAbandoned,
      isUnawaited,
      maximumAttempts,
    };
  }

  /** Returns a step after which the run continues. */
  function drawStep(language, depth) {
    const operation = random.drawWeighted({
      activity: 12,
      parallel: depth < MAX_DEPTH ? 4 : 0,
      child: depth < MAX_DEPTH ? 4 : 0,
      cancel: 1,
      localActivity: 1,
      sleep: 1,
      workflowWrite: language.optionalOperations.includes("workflowWrite") ? 4 : 0,
    });
    switch (operation) {
      case "activity":
        return drawActivity();
      case "child":
        return drawChild(depth);
      case "parallel": {
        const drawBranch = () => random.drawArray(1, 2, () => drawStep(language, depth + 1));
        return { operation, branches: random.drawArray(2, 3, drawBranch) };
      }
      case "cancel":
        return { operation, afterMs: 1 + drawDurationMs(), steps: random.drawArray(1, 6, drawActivity) };
      default:
        return { operation, durationMs: 1 + drawDurationMs() };
    }
  }

  function drawRun(language, depth, hasRetries, stepCount) {
    const steps = [];
    while (steps.length < stepCount) {
      const kind = random.drawWeighted({ step: 12, continueAsNew: 2, fail: hasRetries ? 2 : 0 });
      if (kind === "continueAsNew") {
        const successor = drawWorkflowLanguage();
        const successorSteps = drawRun(successor, depth, hasRetries, stepCount - steps.length - 1);
        return [...steps, { operation: kind, taskQueue: successor.taskQueue, steps: successorSteps }];
      }
      steps.push(kind === "fail" ? { operation: kind, failureCount: 1 } : drawStep(language, depth));
    }
    return steps;
  }

  function drawAction() {
    return {
      type: random.drawWeighted({ reset: 8, resetAfterEnd: 2, terminate: 1 }),
      delayMs: random.drawInteger(0, 2_500),
      // Selects among the runs that the driver has seen, including those that a reset has discarded.
      runFraction: random.drawFraction() < 0.6 ? undefined : random.drawFraction(),
      taskFraction: random.drawFraction(),
    };
  }

  function drawExecution() {
    const language = drawWorkflowLanguage();
    const hasRetries = random.drawFraction() < 0.5 && !isUpgrade;
    const actions = random.drawFraction() < 0.35 ? [] : random.drawArray(1, 3, drawAction);
    // A release repeats the output of a reset, until a fork after the upgrade removes that.
    const resetsBeforeUpgrade = isUpgrade && actions[0]?.type === "reset" && random.drawFraction() < 0.5;
    return {
      releaseActions: resetsBeforeUpgrade ? [{ ...drawAction(), type: "reset" }] : [],
      taskQueue: language.taskQueue,
      steps: drawRun(language, 0, hasRetries, random.drawInteger(2, 7)),
      maximumAttempts: hasRetries ? 2 : 1,
      actions,
      deletesHistories: actions.length === 0 && random.drawFraction() < 0.7,
      deletesStream: random.drawFraction() < 0.4,
      startDelayMs: isUpgrade ? random.drawInteger(0, MAX_UPGRADE_START_DELAY_MS) : 0,
    };
  }

  const executionCount = random.drawFraction() < 0.25 && !isUpgrade ? 2 : 1;
  return { executions: Array.from({ length: executionCount }, drawExecution), faults };
}
