import type { Target } from "./node-pool.js";

/** A read, with a second node to send it to if the first one is slow. */
export interface HedgedRequest {
  target: Target;
  hedgeUrl: string | undefined;
  hedgeDelayMs: number | undefined;
  path: string;
  headers: Headers;
  /** Makes the request a POST. */
  body?: string;
}

/**
 * Returns the first response or failure, sets `target.url` to its node, and cancels the other request.
 * `signal` must not be aborted yet.
 */
export async function fetchHedged(
  { target, hedgeUrl, hedgeDelayMs, path, headers, body }: HedgedRequest,
  signal: AbortSignal,
): Promise<Response> {
  const request = { method: body === undefined ? "GET" : "POST", headers, body };
  if (hedgeUrl === undefined || hedgeDelayMs === undefined) {
    return fetch(target.url + path, { ...request, signal });
  }
  const controllers = new Set<AbortController>();
  const abortRequests = () => controllers.forEach((controller) => controller.abort(signal.reason));
  const sendRequest = async (url: string) => {
    const controller = new AbortController();
    controllers.add(controller);
    const response = fetch(url + path, { ...request, signal: controller.signal });
    await Promise.allSettled([response]);
    return { url, controller, response };
  };
  signal.addEventListener("abort", abortRequests);
  let timer: ReturnType<typeof setTimeout> | undefined;
  const hedgeDelay = new Promise((resolve) => (timer = setTimeout(resolve, hedgeDelayMs)));
  const first = await Promise.race([sendRequest(target.url), hedgeDelay.then(() => sendRequest(hedgeUrl))]);
  clearTimeout(timer);
  controllers.delete(first.controller);
  abortRequests();
  controllers.add(first.controller);
  if (first.url !== target.url) {
    target.slowerUrl = target.url;
    target.url = first.url;
  }
  return first.response;
}
