// The TypeScript worker of the suite. ../../README.md specifies its interface.
import { existsSync, writeFileSync } from "node:fs";
import { createRequire } from "node:module";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { setTimeout } from "node:timers/promises";

const config = JSON.parse(process.argv[2]);
// The worker must load the same copy of the SDK as the plugin.
const packageDirectory = join(config.productDirectory, "typescript");
const require = createRequire(join(packageDirectory, "package.json"));
const { activityInfo } = require("@temporalio/activity");
const { Client } = require("@temporalio/client");
const {
  bundleWorkflowCode,
  DefaultLogger,
  NativeConnection,
  Runtime,
  Worker,
} = require("@temporalio/worker");
const { EpochStreamPlugin, write } = await import(join(packageDirectory, "dist/temporal/index.js"));

const logger = new DefaultLogger("WARN");
Runtime.install({ logger, telemetryOptions: { logging: { filter: "error" } } });
const { namespace, taskQueue, urls, streamPrefix } = config;
const plugin = new EpochStreamPlugin({ urls, streamPrefix });

async function writeRecords({ stepId, recordCount, durationMs, failureCount }) {
  const attemptId = crypto.randomUUID();
  for (let index = 0; index < recordCount; index++) {
    await write({ attemptId, index });
    await setTimeout(durationMs / recordCount);
  }
  if (activityInfo().attempt <= failureCount) {
    throw new Error("injected activity failure");
  }
  return { stepId, attemptId, recordCount };
}

const connection = await NativeConnection.connect({ address: config.temporalAddress });

async function startWorker(taskQueue, plugins) {
  const codePath = join(config.cacheDirectory, `workflow-bundle-${plugins.length}.js`);
  if (!existsSync(codePath)) {
    const { code } = await bundleWorkflowCode({
      workflowsPath: join(import.meta.dirname, "workflows.js"),
      plugins,
      logger,
      webpackConfigHook: (webpackConfig) => ({
        ...webpackConfig,
        resolve: {
          ...webpackConfig.resolve,
          modules: [join(packageDirectory, "node_modules"), "node_modules"],
        },
      }),
    });
    writeFileSync(codePath, code);
  }
  const worker = await Worker.create({
    connection,
    namespace,
    taskQueue,
    workflowBundle: { codePath },
    activities: { writeRecords, sleep: (durationMs) => setTimeout(durationMs) },
    stickyQueueScheduleToStartTimeout: 1_000,
    plugins,
  });
  void worker.run();
}

await startWorker(taskQueue, [plugin]);
await startWorker(`${taskQueue}-without-plugin`, []);
console.log(JSON.stringify({ optionalOperations: ["withoutPlugin"] }));

const temporalClient = new Client({ connection, namespace });
for await (const line of createInterface({ input: process.stdin })) {
  const reply = await plugin.getStreamName(temporalClient, JSON.parse(line)).then(
    (stream) => ({ stream }),
    (error) => ({ error: String(error) }),
  );
  console.log(JSON.stringify(reply));
}
process.exit(0);
