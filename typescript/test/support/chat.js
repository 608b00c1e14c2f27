import * as defaultSdk from "ai";
import { EpochStreamChatTransport } from "../../src/ai/chat-transport.js";

/** Creates the class behind `useChat`, with a plain object in place of a UI framework's state. */
export function createPlainChat(
  transportOptions,
  { messages = [], sdk = defaultSdk, Transport = EpochStreamChatTransport, ...chatOptions } = {},
) {
  const state = {
    status: "ready",
    messages: structuredClone(messages),
    pushMessage: (message) => state.messages.push(structuredClone(message)),
    popMessage: () => state.messages.pop(),
    replaceMessage: (index, message) => (state.messages[index] = structuredClone(message)),
    snapshot: (value) => structuredClone(value),
  };
  const transport = new Transport({ getChat: () => chat, ...transportOptions });
  const chat = new sdk.AbstractChat({ state, transport, ...chatOptions });
  return chat;
}

export function describeParts(chat) {
  return chat.messages
    .filter((message) => message.role === "assistant")
    .flatMap((message) => message.parts.map((part) => part.text ?? part.type));
}

export function getToolParts({ messages }) {
  return messages.flatMap(({ parts }) => parts).filter((part) => part.toolCallId);
}

export function getToolStates(chat) {
  return getToolParts(chat).map(({ state }) => state);
}

/** Returns a seeded function that draws an integer below its argument. */
export function createRandom(seed) {
  let state = seed * 7919;
  return (bound) => Math.floor(((state = (state * 48271) % 2147483647) / 2147483647) * bound);
}
