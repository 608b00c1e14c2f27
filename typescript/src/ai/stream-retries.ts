// With `streamRetries`, `streamText` repeats a failed step, and leaves the failed try's parts in its stream.
import type { StreamTextTransform, TextStreamPart, ToolSet } from "ai";
import { type Chunk, getPartKey } from "./chunks.js";

/** A savepoint of the attempt that receives the chunks. */
export interface ChunkSavepoint {
  append(chunk: Chunk): unknown;
  rollBack(): unknown;
}

export type StepContent = readonly { type: string }[];

interface Part {
  contentType: string;
  savepoint: ChunkSavepoint | undefined;
  isOpen: boolean;
}

/** By the chunk that starts a part, its type in a step's result. The SDK holds back tool calls until a try succeeds. */
const CONTENT_TYPES: Partial<Record<Chunk["type"], string>> = {
  "text-start": "text",
  "reasoning-start": "reasoning",
  "source-url": "source",
  "source-document": "source",
  file: "file",
  "reasoning-file": "reasoning-file",
  custom: "custom",
};

const transformedParts = new WeakSet<object>();

/** Returns whether `part` starts a step whose retries `createRetryTransform` marks. */
export function startsMarkedStep(part: object): boolean {
  return transformedParts.has(part);
}

/**
 * Returns an `experimental_transform` for one `streamText` call. It marks the start of each retry, so that the failed
 * try disappears at once instead of at the call's end.
 */
export function createRetryTransform<Tools extends ToolSet>(): StreamTextTransform<Tools> {
  let isInStep = false;
  // The SDK creates its transforms again for each retry.
  return () =>
    new TransformStream<TextStreamPart<Tools>, TextStreamPart<Tools>>({
      start: (controller) => (isInStep ? controller.enqueue({ type: "reset-step" }) : undefined),
      transform(part, controller) {
        isInStep = part.type === "start-step" || (isInStep && part.type !== "finish-step");
        if (part.type === "start-step") {
          transformedParts.add(part);
        }
        controller.enqueue(part);
      },
    });
}

/** Writes each part of a model's output in a savepoint of its own. */
export class PartWriter {
  readonly #write: (chunk: Chunk) => unknown;
  readonly #createSavepoint: (() => ChunkSavepoint) | undefined;
  readonly #steps: Part[][] = [];
  readonly #partsByKey = new Map<string | undefined, Part>();
  #stepHasToolChunks = false;

  constructor(write: (chunk: Chunk) => unknown, createSavepoint?: () => ChunkSavepoint) {
    this.#write = write;
    this.#createSavepoint = createSavepoint;
  }

  async writeChunk(chunk: Chunk): Promise<void> {
    if (chunk.type === "start-step") {
      this.#steps.push([]);
      this.#stepHasToolChunks = false;
    } else if (chunk.type === "reset-step") {
      const parts = this.#steps.at(-1)?.splice(0) ?? [];
      if (this.#createSavepoint !== undefined && !this.#stepHasToolChunks) {
        return this.#rollBackParts(parts);
      }
    }
    this.#stepHasToolChunks ||= chunk.type.startsWith("tool-");
    const contentType = CONTENT_TYPES[chunk.type];
    let part = /^(text|reasoning)-(delta|end)$/.test(chunk.type)
      ? this.#partsByKey.get(getPartKey(chunk))
      : undefined;
    if (contentType !== undefined) {
      part = { contentType, savepoint: this.#createSavepoint?.(), isOpen: chunk.type.endsWith("-start") };
      this.#steps.at(-1)?.push(part);
      this.#partsByKey.set(getPartKey(chunk), part);
    } else if (part !== undefined && chunk.type.endsWith("-end")) {
      part.isOpen = false;
    }
    await (part?.savepoint ? part.savepoint.append(chunk) : this.#write(chunk));
  }

  /** A step's result has only the parts of its last try, which are the last ones of each type. */
  async withdrawFailedTries(results: readonly { content: StepContent }[]): Promise<void> {
    for (const [index, { content }] of results.entries()) {
      const parts = this.#steps[index] ?? [];
      for (const contentType of new Set(parts.map((part) => part.contentType))) {
        const written = parts.filter((part) => part.contentType === contentType);
        const keptCount = content.filter(({ type }) => type === contentType).length;
        await this.#rollBackParts(written.slice(0, Math.max(0, written.length - keptCount)));
      }
    }
  }

  /** For a call without results. A retry ends all parts, so only an open one and its successors are certain. */
  async withdrawUncertainParts(mayHaveRetried: (stepIndex: number) => boolean): Promise<void> {
    for (const [stepIndex, parts] of this.#steps.entries()) {
      if (mayHaveRetried(stepIndex)) {
        const openIndex = parts.findIndex((part) => part.isOpen);
        await this.#rollBackParts(parts.splice(0, openIndex < 0 ? parts.length : openIndex));
      }
    }
  }

  async #rollBackParts(parts: Part[]): Promise<void> {
    for (const { savepoint } of parts) {
      if (savepoint === undefined) {
        throw new Error(
          "streamText retried a step, but writeAnswer has no createSavepoint to withdraw the failed try",
        );
      }
      await savepoint.rollBack();
    }
  }
}
