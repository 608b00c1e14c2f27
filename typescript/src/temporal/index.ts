export { getWriter, write } from "./activity-output.js";
export { InMemoryOutput } from "./in-memory-output.js";
export { EpochStreamPlugin, type Execution, type PluginOptions } from "./plugin.js";
