// The only module of a page that loads `ai`. It is imported on demand, because that package is optional.
import { readUIMessageStream, type UIMessageChunk } from "ai";
import type { ReadOptions } from "../reader.js";

let canUndo: boolean | undefined;

/** Returns the view to read. An SDK that ignores `reset-step` would keep withdrawn text on screen. */
export async function selectView(requestedView: ReadOptions["view"]): Promise<ReadOptions["view"]> {
  if (requestedView === "committed") {
    return requestedView;
  }
  if (canUndo === undefined) {
    canUndo = await supportsResetStep();
    if (!canUndo) {
      console.warn(
        'epochstream shows each step at its commit, because this version of the ai package cannot remove withdrawn text. Install ai@7 for live text, or set view: "committed".',
      );
    }
  }
  return canUndo ? "provisional" : "committed";
}

export async function isVersion6(): Promise<boolean> {
  return !(await supportsResetStep());
}

async function supportsResetStep(): Promise<boolean> {
  const stream = new ReadableStream<UIMessageChunk>({
    start(controller) {
      controller.enqueue({ type: "text-start", id: "0" });
      controller.enqueue({ type: "reset-step" });
      controller.close();
    },
  });
  let partCount: number | undefined;
  for await (const message of readUIMessageStream({ stream })) {
    partCount = message.parts.length;
  }
  return partCount === 0;
}
