import { defineConfig } from "vitest/config";
import { BaseSequencer } from "vitest/node";

/** Starts the nginx test first: it is idle for over a minute, during which the other workers run the rest. */
class NginxFirstSequencer extends BaseSequencer {
  async sort(files) {
    const getRank = (file) => (file.moduleId.endsWith("nginx.test.js") ? 0 : 1);
    return files.toSorted((left, right) => getRank(left) - getRank(right));
  }
}

export default defineConfig({
  test: {
    globalSetup: ["test/support/build-resolver.js", "../conformance/start-cluster.js"],
    sequence: { sequencer: NginxFirstSequencer },
    maxWorkers: 3,
    // This reporter prints the reason of each skip.
    reporters: "verbose",
    testTimeout: 120_000,
    hookTimeout: 120_000,
    expect: { poll: { timeout: 60_000, interval: 20 } },
  },
});
