export type { Action, ActionRequest, ActionResult, Answer, AnswerRequest, RefusalReason } from "./actions.js";
export { writeAnswer, type WriteAnswerOptions } from "./answer-writer.js";
export type { ChatTransportOptions, StartRequest } from "./chat-session.js";
export { EpochStreamChatTransport } from "./chat-transport.js";
export { isPreviewPart } from "./chunks.js";
export { closeInterruptedToolCalls } from "./conversation.js";
export type { PageTool } from "./page-tools.js";
export { createRetryTransform } from "./stream-retries.js";
