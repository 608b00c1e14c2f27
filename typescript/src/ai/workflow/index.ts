export type { AnswerInput } from "./protocol.js";
export { type AnswerOptions, type AnswerResult, runAnswer, type WorkflowTool } from "./run-answer.js";
