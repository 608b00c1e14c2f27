import { defineConfig } from "vitest/config";

export default defineConfig({
  test: {
    globalSetup: "./start-cluster.js",
    // epochstream does not implement forks, whose groups are all named "Fork - ...".
    testNamePattern: /^(?!.*Fork - )/,
    // The suite registers its tests through its own import of vitest.
    server: { deps: { inline: ["@durable-streams/server-conformance-tests"] } },
    fileParallelism: false,
    testTimeout: 30_000,
  },
});
