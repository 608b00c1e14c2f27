import { getAttemptKey, type StreamEvent } from "./events.js";

/**
 * Decodes the text records that a node sends as base64, because they are not UTF-8 by themselves. A character that is
 * split between records becomes part of the record in which it ends. The event's `bytes` keep the stored records.
 */
export class TextJoiner {
  /** The decoders that may hold the start of a character: of each stream's committed text, and of each attempt's. */
  readonly #decoders = new Map<string, TextDecoder>();

  joinText(event: StreamEvent & { encoding?: string }): void {
    if (event.encoding === undefined && this.#decoders.size === 0) {
      return;
    }
    const streamKey = `${event.stream}\n`;
    if (event.type === "reset") {
      for (const key of this.#decoders.keys()) {
        if (key !== streamKey && key.startsWith(streamKey)) {
          this.#decoders.delete(key);
        }
      }
    }
    if (!("epoch" in event)) {
      return;
    }
    const attemptKey = streamKey + getAttemptKey(event);
    const attemptDecoder = this.#decoders.get(attemptKey);
    if (event.type === "commit" && attemptDecoder !== undefined) {
      this.#decoders.set(streamKey, attemptDecoder);
    }
    if (event.type !== "provisional") {
      this.#decoders.delete(attemptKey);
    }
    if (event.type !== "records" && event.type !== "provisional") {
      return;
    }

    const key = event.type === "records" ? streamKey : attemptKey;
    if (event.encoding === undefined) {
      // Valid text cannot complete a character, so the decoder yields U+FFFD for what it holds.
      const index = event.records.findIndex((record) => record !== "");
      if (index >= 0 && this.#decoders.has(key)) {
        event.records[index] = this.#decoders.get(key)!.decode() + String(event.records[index]);
        this.#decoders.delete(key);
      }
      return;
    }
    // An attempt's first bytes may continue the last committed character.
    const sourceKey = event.type === "provisional" && event.sequence === 0 ? streamKey : key;
    const decoder = this.#decoders.get(sourceKey) ?? new TextDecoder("utf-8", { ignoreBOM: true });
    this.#decoders.delete(sourceKey);
    this.#decoders.set(key, decoder);
    event.bytes = event.records.map((record) =>
      Uint8Array.from(atob(String(record)), (byte) => byte.charCodeAt(0)),
    );
    event.records = event.bytes.map((bytes) => decoder.decode(bytes, { stream: true }));
    delete event.encoding;
  }
}
