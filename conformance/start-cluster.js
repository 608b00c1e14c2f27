import { startLocalCluster } from "./local-cluster.js";

/** Starts a three-node cluster, provides `nodeUrls` to the tests, and returns its teardown. */
export default async function startCluster(project) {
  const { nodes, stop } = await startLocalCluster();
  const nodeUrls = nodes.map((node) => node.httpUrl);
  project.provide("nodeUrls", nodeUrls);
  return stop;
}
