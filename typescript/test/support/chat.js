import { AbstractChat } from "ai";
import { EpochStreamChatTransport } from "../../src/ai/chat-transport.js";

/** Creates the class behind `useChat`, with a plain object in place of a UI framework's state. */
export function createPlainChat(transportOptions, { messages = [], ...chatOptions } = {}) {
  const state = {
    status: "ready",
    messages: structuredClone(messages),
    pushMessage: (message) => state.messages.push(structuredClone(message)),
    popMessage: () => state.messages.pop(),
    replaceMessage: (index, message) => (state.messages[index] = structuredClone(message)),
    snapshot: (value) => structuredClone(value),
  };
  return new AbstractChat({
    state,
    transport: new EpochStreamChatTransport({ getMessages: () => state.messages, ...transportOptions }),
    ...chatOptions,
  });
}

export function describeParts(chat) {
  return chat.messages
    .filter((message) => message.role === "assistant")
    .flatMap((message) => message.parts.map((part) => part.text ?? part.type));
}
