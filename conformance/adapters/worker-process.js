import { spawn } from "node:child_process";
import { once } from "node:events";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { setTimeout } from "node:timers/promises";
import { startCompletionProxy } from "./completion-proxy.js";
import { parsePayload } from "./oracle.js";
import { ACTIVITY_TIMEOUT_MS } from "./program.js";

export const WORKERS_DIRECTORY = join(import.meta.dirname, "workers");
/** Lets Temporal time the attempt out and start its retry. */
const DELAY_MS = ACTIVITY_TIMEOUT_MS + 1_000;

/** One language's worker behind its own proxy, which injects the faults. A killed worker starts again. */
export class WorkerProcess {
  #language;
  #config;
  #logDescriptor;
  #proxy;
  #child;
  #replies;
  #isStopped = false;
  /** Set if the process exits by itself. */
  crash;
  optionalOperations;

  constructor(language, logDescriptor) {
    this.#language = language;
    this.#logDescriptor = logDescriptor;
  }

  /** `takeFault(stepId)` returns the fault of that step's completion. */
  async startWorker(config, takeFault) {
    this.#proxy = await startCompletionProxy(config.temporalAddress, (request, sendRequest) =>
      this.#injectFault(takeFault(parsePayload(request.result.payloads[0]).stepId), sendRequest),
    );
    this.#config = { ...config, temporalAddress: this.#proxy.address };
    this.#spawnProcess();
    this.optionalOperations = (await this.#readReply()).optionalOperations;
  }

  /** Only a worker without faults may be asked. */
  async getStreamName({ workflowId, runId }) {
    this.#child.stdin.write(`${JSON.stringify({ workflowId, runId })}\n`);
    const { stream, error } = await this.#readReply();
    if (error !== undefined) {
      throw new Error(`getStreamName of ${workflowId} and run ${runId} failed: ${error}`);
    }
    return stream;
  }

  async stopWorker() {
    this.#isStopped = true;
    this.#proxy?.stop();
    if (this.#child?.kill("SIGKILL")) {
      await once(this.#child, "exit");
    }
  }

  #spawnProcess() {
    const command = join(WORKERS_DIRECTORY, this.#language, "start");
    const stdio = ["pipe", "pipe", this.#logDescriptor];
    this.#child = spawn(command, [JSON.stringify(this.#config)], { stdio });
    this.#replies = createInterface({ input: this.#child.stdout })[Symbol.asyncIterator]();
    this.#child.on("exit", (code, signal) => {
      if (signal !== "SIGKILL") {
        this.crash = `the ${this.#language} worker exited with ${signal ?? `code ${code}`}`;
      } else if (!this.#isStopped) {
        this.#spawnProcess();
      }
    });
  }

  async #readReply() {
    const { value } = await this.#replies.next();
    if (value === undefined) {
      throw new Error(`the ${this.#language} worker has exited`);
    }
    return JSON.parse(value);
  }

  async #injectFault(fault, sendRequest) {
    const child = this.#child;
    const pauseProcess = async () => {
      child.kill("SIGSTOP");
      await setTimeout(DELAY_MS);
      child.kill("SIGCONT");
    };
    switch (fault) {
      case "dropRequest":
        return undefined;
      case "dropReply":
        return void (await sendRequest());
      case "delayRequest":
        return setTimeout(DELAY_MS).then(sendRequest);
      case "killBeforeCompletion":
        return void child.kill("SIGKILL");
      case "killAfterCompletion":
        await sendRequest();
        return void child.kill("SIGKILL");
      case "pauseBeforeCompletion":
        return pauseProcess().then(sendRequest);
      case "pauseAfterCompletion":
        return sendRequest().finally(pauseProcess);
      default:
        return sendRequest();
    }
  }
}
