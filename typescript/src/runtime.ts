/** These runtimes cancel the timers and connections of a finished invocation, so invocations cannot share them. */
export const ISOLATES_INVOCATIONS =
  globalThis.navigator?.userAgent === "Cloudflare-Workers" || "EdgeRuntime" in globalThis;
