export { getWriter, savepoint, write } from "./activity-output.js";
export { restoreCheckpoint, saveCheckpoint } from "./checkpoint.js";
export { InMemoryOutput } from "./in-memory-output.js";
export { EpochStreamPlugin, type Execution, type PluginOptions } from "./plugin.js";
