/**
 * Returns a function that reads the next chunk of the body, or `undefined` at its end, and rejects once `signal` aborts.
 * `fetch` of Node.js 20 leaves a read pending forever if the abort comes while it decompresses the last bytes.
 */
export function createChunkReader(
  { body }: Response,
  signal: AbortSignal,
): () => Promise<Uint8Array | undefined> {
  const reader = body?.getReader();
  // The cancellation rejects if `fetch` has already failed the body.
  signal.addEventListener("abort", () => void reader?.cancel().catch(() => {}), { once: true });
  return async () => {
    signal.throwIfAborted();
    const chunk = await reader?.read();
    signal.throwIfAborted();
    return chunk?.value;
  };
}
