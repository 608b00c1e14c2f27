import { fetchEvents, fetchResponse } from "./api.js";
import { MAX_RECORD_COUNT } from "./stream-view.js";

const RECONNECT_DELAY_MS = 1000;
const EXISTENCE_POLL_INTERVAL_MS = 5000;

function isFinal({ status }) {
  return status < 500 && status !== 408 && status !== 429;
}

/** Feeds the views of up to 100 streams from one connection. */
export class Subscription {
  /** The StreamViews that are still followed. After a fork, two can have the same stream. */
  #views;
  #cancellation = new AbortController();
  #lastEventId = "";
  #isConnected = false;
  #pollTimer = setInterval(() => this.#checkEmptyStreams(), EXISTENCE_POLL_INTERVAL_MS);

  constructor(views) {
    this.#views = new Set(views);
    this.#followStreams();
  }

  cancel() {
    this.#cancellation.abort();
    clearInterval(this.#pollTimer);
  }

  async #followStreams() {
    while (!this.#cancellation.signal.aborted && [...this.#views].some((view) => !view.hasEnded)) {
      try {
        if (await this.#readResponse()) {
          this.#discardPositions();
          continue;
        }
      } catch (error) {
        this.#isConnected = false;
        if (isFinal(error)) {
          await this.#handleRefusal(error);
        }
      }
      this.#isConnected = false;
      this.#views.forEach((view) => view.setStatus("warning", "connection lost, reconnecting"));
      await new Promise((resolve) => setTimeout(resolve, RECONNECT_DELAY_MS));
    }
  }

  /** An id covers one set of streams. An ended view keeps its records, and needs no new start. */
  #discardPositions() {
    this.#isConnected = false;
    this.#lastEventId = "";
    this.#views.forEach((view) => view.hasEnded && this.#views.delete(view));
  }

  /** Returns true if it stops because a view has moved on to a fork. */
  async #readResponse() {
    const query = new URLSearchParams({
      view: "provisional",
      contentType: true,
      last: MAX_RECORD_COUNT,
      lastEventId: this.#lastEventId,
    });
    this.#views.forEach((view) => query.append("stream", view.stream));
    for await (const { id, type, data } of fetchEvents(query, this.#cancellation.signal)) {
      if (!this.#isConnected) {
        this.#isConnected = true;
        this.#views.forEach((view) => view.startConnection({ isResume: this.#lastEventId !== "" }));
        this.#checkEmptyStreams();
      }
      this.#lastEventId = id;
      const views = [...this.#views].filter((view) => view.stream === data?.stream);
      views.forEach((view) => view.applyEvent(type, data));
      if (views.some((view) => view.stream !== data.stream)) {
        return true;
      }
    }
    return false;
  }

  /** One stream's refusal ends the response of all, so the others start again without it. */
  async #handleRefusal(error) {
    const streamCount = this.#views.size;
    this.#lastEventId = "";
    for (const view of this.#views) {
      const refusal = await findRefusal(view.stream);
      const isFinalRefusal =
        refusal && isFinal(refusal) && (refusal.status !== 404 || (await isGone(view.stream)));
      if (view.hasEnded || isFinalRefusal) {
        this.#removeView(view, refusal ?? error);
      }
    }
    // A new start position remedies a delete (404), and a trim or a reused name (410).
    if (this.#views.size === streamCount && error.status !== 404 && error.status !== 410) {
      this.#views.forEach((view) => this.#removeView(view, error));
    }
  }

  #removeView(view, error) {
    view.setStatus("error", error.message);
    this.#views.delete(view);
  }

  /** No event distinguishes an empty stream from a missing one. */
  #checkEmptyStreams() {
    const needsCheck = (view) => this.#isConnected && !view.exists;
    this.#views.forEach(async (view) => {
      if (needsCheck(view)) {
        const refusal = await findRefusal(view.stream);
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

/** A new reader waits for a missing stream, unless that is a deleted generation that cannot return. */
async function isGone(stream) {
  try {
    await (await fetchResponse(`v1/events?${new URLSearchParams({ stream })}`)).body?.cancel();
    return false;
  } catch (error) {
    return error.status === 404;
  }
}
