import {
  ApplicationFailure,
  type Client,
  WorkflowExecutionAlreadyStartedError,
  WorkflowNotFoundError,
  type WorkflowOptions,
  WorkflowUpdateFailedError,
} from "@temporalio/client";
import type { UIMessage } from "ai";
import { EpochStreamError } from "../../error.js";
import { getUtf8Length } from "../../json.js";
import type { EpochStreamPlugin } from "../../temporal/index.js";
import {
  ACCEPTED,
  type ActionRequest,
  type ActionResult,
  type Answer,
  type AnswerRequest,
  createRefusal,
  getContinuationId,
  isAction,
  isNestedTooDeeply,
  type RefusalReason,
} from "../actions.js";
import { getCallOwner } from "../call-owner.js";
import { CallTable } from "../call-table.js";
import type { Chunk } from "../chunks.js";
import { getToolParts } from "../tool-parts.js";
import { ACTION_UPDATE, type AnswerInput, REFUSAL_FAILURE_TYPE } from "../workflow/protocol.js";

export interface AnswerClientOptions extends Omit<
  WorkflowOptions,
  "workflowId" | "workflowIdReusePolicy" | "workflowIdConflictPolicy"
> {
  temporalClient: Client;
  plugin: Pick<EpochStreamPlugin, "getStreamName" | "client">;
  /** The name of the workflow that calls `runAnswer`. */
  workflowType: string;
  /** A workflow id is this prefix, the URL-encoded chat id, `/` and the answer id. Default: `chat/`. */
  workflowIdPrefix?: string;
}

/** Keeps an update below Temporal's default limit of 2 MiB for a payload. */
const MAX_ACTION_BYTES = 1_900_000;
const MAX_ID_LENGTH = 500;

/**
 * The backend's side of a chat. Each request is the JSON that a page has sent, and `chatId` is the chat that the
 * backend has authorized. A request can affect only that chat, and a resend changes nothing.
 */
export class AnswerClient {
  readonly #options: AnswerClientOptions;

  constructor(options: AnswerClientOptions) {
    this.#options = options;
  }

  /**
   * Starts the answer's workflow, unless it exists. `context` reaches the workflow and the model call.
   * Rejects a malformed `request` with an `EpochStreamError` whose status is 400.
   */
  async startAnswer(chatId: string, request: AnswerRequest, context?: unknown): Promise<Answer> {
    checkRequest(request);
    const { temporalClient, plugin, workflowType, workflowIdPrefix, ...startOptions } = this.#options;
    const { answerId, messages, continuedMessage } = request;
    const owner = await this.#findOwner(chatId, request);
    if (owner !== undefined && !request.acceptsOwner) {
      const detail = `the answer ${owner.answerId} owns the message's calls, but the request lacks acceptsOwner; reload the page`;
      throw new EpochStreamError({ status: 400, code: "INVALID_REQUEST", detail });
    }
    if (owner !== undefined) {
      return owner;
    }
    const workflowId = getWorkflowId(workflowIdPrefix, chatId, answerId);
    let isStopped = request.isStopped === true;
    const input: AnswerInput = { chatId, answerId, messages, continuedMessage, isStopped, context };
    let execution: { workflowId: string } = { workflowId };
    try {
      execution = await temporalClient.workflow.start(workflowType, {
        ...startOptions,
        ...{ workflowId, workflowIdReusePolicy: "REJECT_DUPLICATE", args: [input] },
      });
    } catch (error) {
      if (!(error instanceof WorkflowExecutionAlreadyStartedError)) {
        throw error;
      }
      isStopped &&= (await this.sendAction(chatId, { answerId, actionId: "stop", action: { type: "stop" } }))
        .isAccepted;
    }
    return {
      stream: await plugin.getStreamName(temporalClient, execution),
      answerId,
      continuedMessage,
      isStopped,
    };
  }

  /** Returns the answer that wrote the calls that `request` would continue. Only it may run them. */
  async #findOwner(
    chatId: string,
    { answerId, continuedMessage }: AnswerRequest,
  ): Promise<Answer | undefined> {
    if (!continuedMessage || answerId !== getContinuationId(continuedMessage)) {
      return undefined;
    }
    const owner = getCallOwner(continuedMessage);
    if (!isId(owner.answerId)) {
      return undefined;
    }
    const { temporalClient, plugin, workflowIdPrefix } = this.#options;
    const workflowId = getWorkflowId(workflowIdPrefix, chatId, owner.answerId);
    let isFirstRunClosed: boolean;
    try {
      const { runId, closeTime, raw } = await temporalClient.workflow.getHandle(workflowId).describe();
      isFirstRunClosed = closeTime !== undefined && raw.workflowExecutionInfo?.firstRunId === runId;
    } catch (error) {
      if (error instanceof WorkflowNotFoundError) {
        return undefined;
      }
      throw error;
    }
    const stream = await plugin.getStreamName(temporalClient, { workflowId });
    const inheritedCount = owner.continuedMessage ? getToolParts(owner.continuedMessage).length : 0;
    // The calls of a continuation in release 0.4.0 do not name their answer. Only a whole stream proves that a call
    // is such a one, because a trim, a reset or a retry also leaves fewer calls.
    const addedCount = getToolParts(continuedMessage).length - inheritedCount;
    const callCount = isFirstRunClosed ? await countCalls(plugin.client, stream) : undefined;
    return callCount !== undefined && callCount < addedCount ? undefined : { ...owner, stream };
  }

  /** Returns the workflow's decision. It waits for a worker. */
  async sendAction(chatId: string, request: Omit<ActionRequest, "chatId">): Promise<ActionResult> {
    const { answerId, actionId, action } = request ?? {};
    if (!isId(answerId) || !isId(actionId) || !isAction(action)) {
      return createRefusal("invalid");
    }
    if (getUtf8Length(JSON.stringify(action)) > MAX_ACTION_BYTES || isNestedTooDeeply(action)) {
      return createRefusal("too-large");
    }
    const { temporalClient, workflowIdPrefix } = this.#options;
    const handle = temporalClient.workflow.getHandle(getWorkflowId(workflowIdPrefix, chatId, answerId));
    const sendUpdate = () =>
      handle
        .executeUpdate(ACTION_UPDATE, { updateId: actionId, args: [action] })
        .then(() => ACCEPTED, convertUpdateError);
    const result = await sendUpdate();
    // A page sees a call once Temporal has recorded the model activity's result. The workflow task that delivers
    // that result runs its updates first. A second update reaches a later task.
    return !result.isAccepted && result.reason === "unknown-call" ? sendUpdate() : result;
  }
}

/** Returns the number of committed tool calls in `stream`, or undefined if that is deleted or trimmed. */
async function countCalls(client: EpochStreamPlugin["client"], stream: string): Promise<number | undefined> {
  if ((await client.admin.describeStream(stream))?.firstOffset !== 0) {
    return undefined;
  }
  const table = new CallTable();
  for await (const event of client.readEvents<Chunk>(stream, { caughtUp: true })) {
    if (event.type === "records") {
      event.records.forEach((chunk) => table.addChunk(chunk));
    } else if (event.type === "caught-up") {
      break;
    }
  }
  return table.calls.length;
}

function getWorkflowId(prefix = "chat/", chatId: string, answerId: string): string {
  return `${prefix}${encodeURIComponent(chatId)}/${answerId}`;
}

function convertUpdateError(error: unknown): ActionResult {
  if (error instanceof WorkflowNotFoundError) {
    return createRefusal("ended");
  }
  const cause = error instanceof WorkflowUpdateFailedError ? error.cause : undefined;
  if (cause instanceof ApplicationFailure && cause.type === REFUSAL_FAILURE_TYPE) {
    return createRefusal(cause.message as RefusalReason);
  }
  throw error;
}

function isId(value: unknown): value is string {
  return (
    typeof value === "string" &&
    value.length > 0 &&
    value.length <= MAX_ID_LENGTH &&
    !/\p{Cc}|\p{Cs}/u.test(value)
  );
}

/** A malformed message would fail each task of the workflow, which would never end. */
function checkRequest(request: AnswerRequest): void {
  const { answerId, messages, continuedMessage } = request ?? {};
  const checks: [boolean, string][] = [
    [isId(answerId), `answerId must have 1 to ${MAX_ID_LENGTH} characters, and no control character`],
    [Array.isArray(messages) && messages.every(isMessage), "messages must be an array of UI messages"],
    [
      !continuedMessage || (isMessage(continuedMessage) && continuedMessage.role === "assistant"),
      "continuedMessage must be an assistant's UI message",
    ],
  ];
  const detail = checks.find(([isValid]) => !isValid)?.[1];
  if (detail !== undefined) {
    throw new EpochStreamError({ status: 400, code: "INVALID_REQUEST", detail });
  }
}

function isMessage(message: UIMessage): boolean {
  return typeof message?.id === "string" && Array.isArray(message.parts) && message.parts.every(isPart);
}

function isPart(part: UIMessage["parts"][number]): boolean {
  if (typeof part?.type !== "string" || !("toolCallId" in part)) {
    return typeof part?.type === "string";
  }
  const hasApproval = typeof part.approval?.id === "string";
  return typeof part.state === "string" && (hasApproval || !part.state.startsWith("approval-"));
}
