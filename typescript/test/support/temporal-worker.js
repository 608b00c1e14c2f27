// An activity worker that writes "faulty", and injects `fault` once that attempt is prepared.
import { DefaultLogger, NativeConnection, Runtime, Worker } from "@temporalio/worker";
import { EpochStreamPlugin, write } from "epochstream/temporal";

const { address, namespace, taskQueue, fault, ...pluginOptions } = JSON.parse(process.argv[2]);
Runtime.install({ logger: new DefaultLogger("ERROR"), telemetryOptions: { logging: { filter: "error" } } });
const plugin = new EpochStreamPlugin(pluginOptions);

const { admin } = plugin.client;
const deliverOutcome = admin.deliverOutcome.bind(admin);
admin.deliverOutcome = async (attempt, outcome) => {
  if (fault === "kill after completion") {
    process.kill(process.pid, "SIGKILL");
  }
  await deliverOutcome(attempt, outcome);
  process.send(outcome);
};

/** The SDK encodes the result after the prepare and before the completion call. */
const faultCodec = {
  async encode(payloads) {
    if (fault === "kill before completion") {
      process.kill(process.pid, "SIGKILL");
    } else if (fault === "pause before completion") {
      await new Promise((resolve) => process.send("prepared", resolve));
      process.kill(process.pid, "SIGSTOP");
    }
    return payloads;
  },
  decode: async (payloads) => payloads,
};

const worker = await Worker.create({
  connection: await NativeConnection.connect({ address }),
  namespace,
  taskQueue,
  // With a second slot, a paused worker's pending poll would take the retry.
  maxConcurrentActivityTaskExecutions: 1,
  activities: { runScript: () => write("faulty") },
  dataConverter: { payloadCodecs: [faultCodec] },
  plugins: [plugin],
});
await worker.run();
