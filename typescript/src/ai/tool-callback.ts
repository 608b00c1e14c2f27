// The SDK applies no further chunk while it awaits `onToolCall`, and that callback may itself await a stop.

type ToolCallback = (...parameters: never[]) => unknown;

/** Makes the SDK continue past a running `onToolCall` while a stop waits for the final message. */
export class ToolCallbackGate {
  /** Each ends the SDK's wait for one call of the callback. */
  readonly #releases = new Set<() => void>();
  #bypassCount = 0;
  #wrapper: ToolCallback | undefined;

  /** Must precede each read, at whose start the SDK takes the callback from its private field. */
  wrapCallback(chat: object): void {
    const fields = chat as { onToolCall?: ToolCallback };
    const callback = fields.onToolCall;
    if (callback !== undefined && callback !== this.#wrapper) {
      fields.onToolCall = this.#wrapper = (...parameters) => this.#waitForResult(callback(...parameters));
    }
  }

  async bypassCallbacks<Result>(block: () => Promise<Result>): Promise<Result> {
    this.#bypassCount++;
    this.#releases.forEach((release) => release());
    try {
      return await block();
    } finally {
      this.#bypassCount--;
    }
  }

  #waitForResult(result: unknown): Promise<unknown> {
    let release!: () => void;
    const released = new Promise<void>((resolve) => this.#releases.add((release = resolve)));
    if (this.#bypassCount > 0) {
      release();
    }
    return Promise.race([result, released]).finally(() => this.#releases.delete(release));
  }
}
