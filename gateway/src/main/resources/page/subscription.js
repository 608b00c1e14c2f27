import { fetchResponse, openEventSource } from "./api.js";

const EVENT_TYPES = ["records", "provisional", "commit", "withdraw", "reset", "end"];
const RECONNECT_DELAY_MS = 2000;

/** Feeds `views`, a map from stream name to StreamView, from one connection. Returns its cancel function. */
export function subscribeViews(views) {
  const query = new URLSearchParams([
    ["view", "provisional"],
    ...Array.from(views.keys(), (stream) => ["stream", stream]),
  ]);
  const setStatus = (level, text) => views.forEach((view) => view.setStatus(level, text));
  let source;
  let isCancelled = false;

  function openConnection() {
    if (isCancelled) {
      return;
    }
    source = openEventSource(`v1/events?${query}`);
    source.onopen = () => setStatus("ok", "live");
    source.onerror = handleError;
    EVENT_TYPES.forEach((type) => source.addEventListener(type, handleEvent));
  }

  function handleEvent({ type, data, lastEventId }) {
    const event = JSON.parse(data);
    query.set("lastEventId", lastEventId);
    views.get(event.stream).applyEvent(type, event);
    if (type === "end" && [...views.values()].every((view) => view.hasEnded)) {
      source.close();
    }
  }

  async function handleError() {
    setStatus("warning", "reconnecting");
    if (source.readyState !== EventSource.CLOSED) {
      return;
    }
    // An EventSource stops at any error status without exposing it, so repeat the request to read it.
    try {
      const response = await fetchResponse(`v1/events?${query}`);
      await response.body?.cancel();
    } catch (error) {
      if (error.status < 500 && error.status !== 429) {
        setStatus("error", error.message);
        return;
      }
    }
    setTimeout(openConnection, RECONNECT_DELAY_MS);
  }

  openConnection();
  return () => {
    isCancelled = true;
    source.close();
  };
}
