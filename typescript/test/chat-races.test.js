import { test } from "vitest";
import { defineChatFixture, importDefaultModules } from "./support/chat-fixture.js";
import { runConversations } from "./support/chat-conversations.js";
import { runRaces } from "./support/chat-races.js";

// Without a cache, every workflow task replays the history, which checks that the workflow is deterministic.
const createFixture = defineChatFixture(importDefaultModules, { maxCachedWorkflows: 0 });

test(
  "pages that race a stop, approvals and tools agree with the workflow",
  { timeout: 1_800_000 },
  (context) => runRaces(createFixture, context, 40),
);

test(
  "a page has each final message after random stops, approvals, questions and reloads",
  { timeout: 1_800_000 },
  (context) => runConversations(createFixture, context, 24),
);
