// The page's state is in the URL fragment (`#stream=a&stream=b&token=t`), which browsers never send.
const REQUEST_TIMEOUT_MS = 10_000;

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

/** Returns a successful response, or throws an error with the problem's code and detail. */
export async function fetchResponse(url) {
  const token = parseFragment().get("token");
  const response = await fetch(url, {
    headers: token ? { Authorization: `Bearer ${token}` } : {},
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  });
  if (response.ok) {
    return response;
  }
  const { code, detail } = await response
    .json()
    .catch(() => ({ code: response.status, detail: response.statusText }));
  const hint = response.status === 401 ? ". Add #token=TOKEN to this page's URL." : "";
  throw Object.assign(new Error(`${code}: ${detail}${hint}`), { status: response.status });
}

/** `url` must have a query. An EventSource cannot send an Authorization header. */
export function openEventSource(url) {
  const token = parseFragment().get("token");
  return new EventSource(token ? `${url}&access_token=${encodeURIComponent(token)}` : url);
}
