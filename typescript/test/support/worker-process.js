import { fork } from "node:child_process";
import { once } from "node:events";
import { join } from "node:path";

/** Runs a script of this directory with `settings` as its JSON argument, until the test ends. */
export function startWorkerProcess(context, script, settings) {
  const child = fork(join(import.meta.dirname, script), [JSON.stringify(settings)], {
    execArgv: ["--no-deprecation"],
  });
  const messages = [];
  child.on("message", (message) => messages.push(message));
  const exited = once(child, "exit").then(([code, signal]) => signal ?? code);
  context.onTestFinished(async () => {
    child.kill("SIGKILL");
    await exited;
  });
  const waitForMessage = (message) => context.expect.poll(() => messages).toContain(message);
  return Object.assign(child, { exited, waitForMessage });
}
