import { execFileSync } from "node:child_process";
import { LAUNCHER } from "../../../conformance/local-cluster.js";

/** Builds the jars of the resolver and the cluster if necessary, before concurrent test files would each do so. */
export default function buildResolver() {
  for (const command of ["server", "dev", "resolver"]) {
    execFileSync(LAUNCHER, [command, "--help"], { stdio: ["ignore", "ignore", "inherit"] });
  }
}
