export { writeAnswer, type WriteAnswerOptions } from "./answer-writer.js";
export {
  type Answer,
  type ChatTransportOptions,
  EpochStreamChatTransport,
  type StartRequest,
} from "./chat-transport.js";
export { isPreviewPart } from "./chunks.js";
export { closeInterruptedToolCalls } from "./conversation.js";
export type { PageToolResult } from "./page-results.js";
