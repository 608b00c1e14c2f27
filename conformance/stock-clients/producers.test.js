import { setTimeout } from "node:timers/promises";
import { DurableStream, IdempotentProducer, stream } from "@durable-streams/client";
import { expect, test } from "vitest";
import { startShippedNginx } from "../../typescript/test/support/nginx.js";
import { restartGracefully, startLocalCluster } from "../local-cluster.js";

/** The client does not resend after a 502 or 503, so one such response loses all its later records. */
test.for([
  [1, "5s"],
  // All nodes count as failed at once, as they do on a machine that restarts them within 5 s.
  [5, "300s"],
])(
  "stock producers with %i requests in flight lose nothing in a rolling restart behind nginx with fail_timeout=%s",
  { timeout: 300_000 },
  async ([maxInFlight, failTimeout], context) => {
    const cluster = await startLocalCluster({ stdio: "ignore" });
    context.onTestFinished(cluster.stop);
    const nodeUrls = cluster.nodes.map((node) => node.httpUrl);
    const proxyUrl = await startShippedNginx(context, nodeUrls, (text) =>
      text.replaceAll("fail_timeout=5s", `fail_timeout=${failTimeout}`),
    );
    const handles = await Promise.all(
      Array.from({ length: 12 }, (_, index) =>
        DurableStream.create({ url: `${proxyUrl}/v1/stream/s${index}`, contentType: "application/json" }),
      ),
    );
    const errors = [];
    let isWriting = true;
    const writtenRecords = handles.map(async (handle) => {
      const producer = new IdempotentProducer(handle, "p", {
        maxInFlight,
        onError: (error) => errors.push(error),
      });
      const records = [];
      for (; isWriting; await setTimeout(30)) {
        producer.append(String(records.push(records.length) - 1));
      }
      await producer.flush();
      return records;
    });

    for (const node of cluster.nodes) {
      await restartGracefully(cluster, node);
    }
    isWriting = false;

    const expected = await Promise.all(writtenRecords);
    expect(errors).toEqual([]);
    expect(
      await Promise.all(handles.map(async ({ url }) => (await stream({ url, live: false })).json())),
    ).toEqual(expected);
  },
);
