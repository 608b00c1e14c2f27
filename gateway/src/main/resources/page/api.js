// The page's state is in the URL fragment (`#stream=a&stream=b&token=t`), which browsers never send.
const REQUEST_TIMEOUT_MS = 10_000;
const KEEP_ALIVE_MS = 2200;
const IDLE_TIMEOUT_MS = 2750;

function parseFragment() {
  return new URLSearchParams(location.hash.slice(1));
}

export function getSelectedStreams() {
  return [...new Set(parseFragment().getAll("stream"))];
}

/** Returns the record field that holds running text. The default is that of the AI SDK's chunks. */
export function getTextField() {
  return parseFragment().get("field") ?? "delta";
}

/** Returns the fragment that selects `streams` and keeps the token. */
export function createFragment(streams) {
  const parameters = parseFragment();
  parameters.delete("stream");
  new Set(streams).forEach((stream) => parameters.append("stream", stream));
  return `#${parameters}`;
}

function getHeaders() {
  const token = parseFragment().get("token");
  if (token && /[^ -~]/.test(token)) {
    // `fetch` would throw for the header, as it does for an unreachable node.
    throw createProblemError({
      status: 401,
      code: "UNAUTHENTICATED",
      detail: "the access token is invalid: it has a character that is not printable ASCII",
    });
  }
  return token ? { Authorization: `Bearer ${token}` } : {};
}

function getTokenHint() {
  if (parseFragment().has("token")) {
    return "Replace the token in this page's URL.";
  }
  return `Add ${location.href.includes("#") ? "&" : "#"}token=TOKEN to the end of this page's URL.`;
}

function createProblemError({ status, code, detail }) {
  const hint = status === 401 ? `. ${getTokenHint()}` : "";
  return Object.assign(new Error(`${code}: ${detail}${hint}`), { status, code });
}

/** Returns a successful response, or throws an error with the problem's status, code and detail. */
export async function fetchResponse(url, signal = AbortSignal.timeout(REQUEST_TIMEOUT_MS)) {
  const response = await fetch(url, { headers: getHeaders(), signal }).catch((cause) => {
    throw new Error("The node does not answer.", { cause });
  });
  if (response.ok) {
    return response;
  }
  const problem = await response.json().catch(() => ({}));
  const { status, statusText } = response;
  throw createProblemError({ status, code: status, detail: statusText, ...problem });
}

/** Yields the `id`, `type` and `data` of one response's events. Throws if the node reports a failure or is silent. */
export async function* fetchEvents(query, signal) {
  const idleTimeout = new AbortController();
  const startTimer = () => setTimeout(() => idleTimeout.abort(), IDLE_TIMEOUT_MS);
  let timer = startTimer();
  const url = `v1/events?${query}&keepAliveMs=${KEEP_ALIVE_MS}`;
  const response = await fetchResponse(url, AbortSignal.any([signal, idleTimeout.signal]));
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  let partialEvent = "";
  try {
    for (let chunk = await reader.read(); !chunk.done; chunk = await reader.read()) {
      clearTimeout(timer);
      timer = startTimer();
      const texts = (partialEvent + chunk.value).split("\n\n");
      partialEvent = texts.pop();
      for (const text of texts) {
        const event = parseEvent(text);
        yield* event.id === undefined ? [] : [event];
      }
    }
  } finally {
    idleTimeout.abort();
  }
}

function parseEvent(text) {
  const lines = text.split("\n");
  const getField = (name) => lines.find((line) => line.startsWith(`${name}: `))?.slice(name.length + 2);
  const data = JSON.parse(getField("data") ?? "null", keepNumberText);
  if (getField("event") === "failure") {
    throw createProblemError(data);
  }
  return { id: getField("id"), type: getField("event"), data };
}

/** Makes `JSON.stringify` print a number as the record has it. A browser without `rawJSON` marks a rounded one. */
function keepNumberText(_, value, context) {
  if (typeof value !== "number" || context?.source === String(value)) {
    return value;
  }
  return (
    JSON.rawJSON?.(context.source) ?? (Math.abs(value) > Number.MAX_SAFE_INTEGER ? `about ${value}` : value)
  );
}
