import { fetchEvents, fetchResponse } from "./api.js";
import { MAX_RECORD_COUNT } from "./stream-view.js";

const RECONNECT_DELAY_MS = 1000;
const EXISTENCE_POLL_INTERVAL_MS = 5000;

function isFinal({ status }) {
  return status < 500 && status !== 408 && status !== 429;
}

/** Feeds the views of up to 100 streams from one connection. */
export class Subscription {
  /** Maps the name of each stream that is still followed to its StreamView. */
  #views;
  #cancellation = new AbortController();
  #lastEventId = "";
  #isConnected = false;
  #pollTimer = setInterval(() => this.#checkEmptyStreams(), EXISTENCE_POLL_INTERVAL_MS);

  constructor(views) {
    this.#views = new Map(views);
    this.#followStreams();
  }

  cancel() {
    this.#cancellation.abort();
    clearInterval(this.#pollTimer);
  }

  async #followStreams() {
    while (!this.#cancellation.signal.aborted && [...this.#views.values()].some((view) => !view.hasEnded)) {
      const error = await this.#readResponse().catch((error) => error);
      this.#isConnected = false;
      if (error && isFinal(error)) {
        await this.#handleRefusal(error);
      }
      this.#views.forEach((view) => view.setStatus("warning", "connection lost, reconnecting"));
      await new Promise((resolve) => setTimeout(resolve, RECONNECT_DELAY_MS));
    }
  }

  async #readResponse() {
    const query = new URLSearchParams({
      view: "provisional",
      last: MAX_RECORD_COUNT,
      lastEventId: this.#lastEventId,
    });
    this.#views.forEach((_, stream) => query.append("stream", stream));
    for await (const { id, type, data } of fetchEvents(query, this.#cancellation.signal)) {
      if (!this.#isConnected) {
        this.#isConnected = true;
        this.#views.forEach((view) => view.startConnection({ isResume: this.#lastEventId !== "" }));
        this.#checkEmptyStreams();
      }
      this.#lastEventId = id;
      this.#views.get(data?.stream)?.applyEvent(type, data);
    }
  }

  /** One stream's refusal ends the response of all, so the others start again without it. */
  async #handleRefusal(error) {
    const streamCount = this.#views.size;
    this.#lastEventId = "";
    for (const [stream, view] of this.#views) {
      const refusal = await findRefusal(stream);
      if (view.hasEnded || (refusal && isFinal(refusal) && refusal.status !== 404)) {
        this.#removeStream(stream, refusal ?? error);
      }
    }
    // A new start position remedies a delete (404), and a trim or a reused name (410).
    if (this.#views.size === streamCount && error.status !== 404 && error.status !== 410) {
      this.#views.forEach((_, stream) => this.#removeStream(stream, error));
    }
  }

  #removeStream(stream, error) {
    this.#views.get(stream).setStatus("error", error.message);
    this.#views.delete(stream);
  }

  /** No event distinguishes an empty stream from a missing one. */
  #checkEmptyStreams() {
    const needsCheck = (view) => this.#isConnected && !view.exists;
    this.#views.forEach(async (view, stream) => {
      if (needsCheck(view)) {
        const refusal = await findRefusal(stream);
        if (needsCheck(view) && (!refusal || refusal.code === "STREAM_NOT_FOUND")) {
          view.setExistence(!refusal);
        }
      }
    });
  }
}

/** Returns the error of a request for the stream's description, or null. */
async function findRefusal(stream) {
  try {
    await (await fetchResponse(`v1/streams/describe?${new URLSearchParams({ stream })}`)).text();
    return null;
  } catch (error) {
    return error;
  }
}
