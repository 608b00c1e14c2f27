/** `setTimeout` fires at once for a longer delay. */
export const MAX_TIMER_DELAY_MS = 2 ** 31 - 1;

/**
 * Waits for the result of a call into the application. Rejects with `createError()` after `timeoutMs`,
 * or when `signal` aborts. The call itself continues.
 */
export async function awaitCallback<Result>(
  result: Result | Promise<Result>,
  timeoutMs: number,
  createError: () => Error,
  signal?: AbortSignal,
): Promise<Result> {
  let failWait!: () => void;
  const failure = new Promise<never>((_, reject) => (failWait = () => reject(createError())));
  const timer = setTimeout(failWait, Math.min(timeoutMs, MAX_TIMER_DELAY_MS));
  signal?.addEventListener("abort", failWait);
  try {
    return await Promise.race([result, failure]);
  } finally {
    clearTimeout(timer);
    signal?.removeEventListener("abort", failWait);
  }
}

/** Aborts a request that makes no progress. */
export class RequestTimer {
  readonly #controller = new AbortController();
  readonly signal = this.#controller.signal;
  #timer: ReturnType<typeof setTimeout> | undefined;

  readonly cancelRequest = (): void => this.#controller.abort();

  restart(timeoutMs: number): void {
    this.stop();
    const abortRequest = () =>
      this.#controller.abort(new Error(`no data arrived for ${Math.ceil(timeoutMs)} ms`));
    this.#timer = setTimeout(abortRequest, timeoutMs);
  }

  stop(): void {
    clearTimeout(this.#timer);
  }
}
