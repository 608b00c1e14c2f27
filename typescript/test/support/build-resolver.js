import { execFileSync } from "node:child_process";
import { LAUNCHER } from "../../../conformance/local-cluster.js";

/** Builds the resolver's jars if necessary, before concurrent test files would each do so. */
export default function buildResolver() {
  execFileSync(LAUNCHER, ["resolver", "--help"], { stdio: ["ignore", "ignore", "inherit"] });
}
