// An activity worker that writes "faulty", and injects `fault` once that attempt is prepared.
import { DefaultLogger, NativeConnection, Runtime, Worker } from "@temporalio/worker";
import { EpochStreamPlugin, write } from "epochstream/temporal";

const { address, namespace, taskQueue, fault, ...pluginOptions } = JSON.parse(process.argv[2]);
Runtime.install({ logger: new DefaultLogger("ERROR"), telemetryOptions: { logging: { filter: "error" } } });
const plugin = new EpochStreamPlugin(pluginOptions);

const connection = await NativeConnection.connect({ address });
const service = connection.workflowService;
const sendCompletion = service.respondActivityTaskCompleted.bind(service);
service.respondActivityTaskCompleted = async (request) => {
  if (fault === "kill before completion") {
    process.kill(process.pid, "SIGKILL");
  } else if (fault === "pause before completion") {
    await new Promise((resolve) => process.send("prepared", resolve));
    process.kill(process.pid, "SIGSTOP");
  }
  await sendCompletion(request).finally(() => process.send("answered"));
  process.kill(process.pid, "SIGKILL");
};

const worker = await Worker.create({
  connection,
  namespace,
  taskQueue,
  // With a second slot, a paused worker's pending poll would take the retry.
  maxConcurrentActivityTaskExecutions: 1,
  activities: { runScript: () => write("faulty") },
  plugins: [plugin],
});
await worker.run();
