import { mkdtemp, readFile, rm, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { bundleWorkflowCode, DefaultLogger } from "@temporalio/worker";
import { lastAssistantMessageIsCompleteWithToolCalls } from "ai";
import { expect, inject, test } from "vitest";
import { EpochStreamPlugin, write } from "../dist/temporal/index.js";
import { EpochStreamClient } from "../src/index.js";
import { createPlainChat } from "./support/chat.js";
import { expectFailure } from "./support/known-issues.js";
import { requireProgram } from "./support/programs.js";
import { startTemporalServer } from "./support/temporal-server.js";

const urls = inject("nodeUrls");

test("a stop that the activity does not learn of before it completes starts no other answer", async (context) => {
  const server = await startTemporalServer(requireProgram(context, "temporal"));
  context.onTestFinished(server.stop);
  // Inside the package, so that the manual's imports resolve.
  const directory = await mkdtemp(join(import.meta.dirname, "../.manual-"));
  context.onTestFinished(() => rm(directory, { recursive: true }));
  const manual = await readFile(join(import.meta.dirname, "../../docs/ai-sdk.md"), "utf8");
  const workflowsPath = join(directory, "workflows.js");
  await writeFile(workflowsPath, [...manual.matchAll(/```js\n(.*?)```/gs)][1][1]);
  const plugins = [new EpochStreamPlugin({ urls })];
  const workflowBundle = await bundleWorkflowCode({
    workflowsPath,
    plugins,
    logger: new DefaultLogger("ERROR"),
  });
  const temporalClient = server.createClient();
  const workflowIds = [];
  let hasStopped = false;
  const generateAnswer = async () => {
    await write({ type: "start-step" });
    if (hasStopped) {
      await write({ type: "data-continued", data: true });
    } else {
      hasStopped = true;
      await temporalClient.workflow.getHandle(workflowIds[0]).signal("stop");
      await write({ type: "tool-input-available", toolCallId: "call", toolName: "pay", input: {} });
    }
    await write({ type: "finish" });
  };
  const workerOptions = { taskQueue: "late-stop", activities: { generateAnswer }, plugins, workflowBundle };
  context.onTestFinished(await server.startWorker(workerOptions));
  const startAnswer = async ({ answerId, messages }) => {
    workflowIds.push(answerId);
    const options = { workflowId: answerId, taskQueue: "late-stop", args: [messages] };
    const handle = await temporalClient.workflow.start("answerQuestion", options);
    return { stream: await plugins[0].getStreamName(temporalClient, handle) };
  };
  const chat = createPlainChat(
    { client: new EpochStreamClient({ urls }), startAnswer },
    {
      sendAutomaticallyWhen: lastAssistantMessageIsCompleteWithToolCalls,
      onToolCall: () => void chat.addToolOutput({ tool: "pay", toolCallId: "call", output: "paid" }),
    },
  );

  await chat.sendMessage({ text: "?" });

  expect(chat.error).toBeUndefined();
  await expectFailure("A Stop just before an activity's end is lost", () =>
    expect(workflowIds).toHaveLength(1),
  );
});
