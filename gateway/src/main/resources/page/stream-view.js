import { getTextField } from "./api.js";
import { createElement, createNameNodes, setBadge } from "./dom.js";

/** The most committed records that a view holds, and the most of each undecided attempt. Layout time grows with it. */
export const MAX_RECORD_COUNT = 2000;

const ATTEMPT_EVENT_TYPES = ["provisional", "withdraw", "commit", "records"];

/**
 * Shows a string, or an object's `textField`, as running text, and any other record as a line of JSON.
 * The object's other fields precede its text, unless they equal `previousFields`.
 */
function createRecordElement(record, textField, previousFields) {
  const { [textField]: text, ...otherFields } =
    typeof record === "string" ? { [textField]: record } : Object(record);
  if (typeof text !== "string") {
    return createElement("span", { className: "json" }, `${JSON.stringify(record)}\n`);
  }
  const fields = JSON.stringify(otherFields);
  const label =
    fields === (previousFields ?? "{}")
      ? []
      : [createElement("span", { className: "fields" }, fields === "{}" ? "" : fields)];
  return createElement("span", { fields }, ...label, text);
}

/** Identifies an attempt within its stream. */
function formatAttempt({ producer, epoch }) {
  return `[${epoch.join(", ")}]${producer === "workflow" ? "" : ` ${producer}`}`;
}

function createAttemptRow(label) {
  const records = createElement("span", { className: "records" });
  const row = createElement("div", { className: "attempt" }, createElement("div", {}, records));
  row.dataset.label = label;
  return row;
}

function appendRecords(row, records, isBase64) {
  const textField = getTextField();
  const container = row.querySelector(".records");
  for (const record of records.slice(-MAX_RECORD_COUNT)) {
    container.append(
      isBase64
        ? createElement("span", { className: "json" }, `base64: ${record}\n`)
        : createRecordElement(record, textField, container.lastChild?.fields),
    );
  }
}

/** Removes all but the last MAX_RECORD_COUNT records below `element`, and the rows that become empty. */
function removeOldRecords(element) {
  for (const record of [...element.querySelectorAll(".records > *")].slice(0, -MAX_RECORD_COUNT)) {
    (record.nextSibling ? record : record.closest(".attempt")).remove();
  }
}

/** The live view of one stream: a row for each committed attempt, then one for each undecided attempt. */
export class StreamView {
  element = document.querySelector("#view-template").content.firstElementChild.cloneNode(true);
  /** The selected stream, or the last fork that has superseded it. */
  stream;
  hasEnded = false;
  /** Whether the stream is known to exist. */
  exists = false;
  #hasExisted = false;
  #supersededStreams = new Set();
  #isBinary = false;
  #committed = this.element.querySelector(".committed");
  #provisionalRows = new Map();
  #recordCount = 0;
  #withdrawalCount = 0;
  #followsTail = true;
  #isRenderScheduled = false;

  constructor(stream, onClose) {
    this.#setStream(stream);
    this.element.querySelector("button").onclick = onClose;
    let previousScrollTop = 0;
    this.element.querySelector(".attempts").onscroll = ({ target }) => {
      const isAtTail = target.scrollHeight - target.scrollTop - target.clientHeight < 2;
      this.#followsTail = isAtTail || (this.#followsTail && target.scrollTop >= previousScrollTop);
      previousScrollTop = target.scrollTop;
    };
    this.setStatus("neutral", "connecting");
  }

  #setStream(stream) {
    this.stream = stream;
    this.element.querySelector("h2").replaceChildren(...createNameNodes(stream));
  }

  setStatus(level, text) {
    if (!this.hasEnded) {
      setBadge(this.element.querySelector(".badge"), level, text);
    }
  }

  setExistence(exists) {
    this.exists = exists;
    this.#hasExisted ||= exists;
    if (exists) {
      this.setStatus("ok", "live");
    } else if (this.#hasExisted) {
      this.setStatus("error", "deleted (STREAM_NOT_FOUND)");
    } else {
      this.setStatus("warning", "does not exist yet");
    }
  }

  startConnection({ isResume }) {
    if (!isResume) {
      this.exists = false;
      this.#recordCount = 0;
      this.#committed.replaceChildren();
      this.applyEvent("reset");
    }
    if (this.exists) {
      this.setExistence(true);
    }
  }

  applyEvent(type, event) {
    if (type === "content-type") {
      this.#isBinary = !/^(text\/|application\/json\s*(;|$))/i.test(event.contentType);
    }
    if (!["reset", "end", ...ATTEMPT_EVENT_TYPES].includes(type)) {
      return;
    }
    if (type !== "reset" && !this.exists) {
      this.setExistence(true);
    }
    if (type === "reset" || type === "end") {
      this.#provisionalRows.forEach((row) => row.remove());
      this.#provisionalRows.clear();
    } else {
      this.#applyAttemptEvent(type, event);
    }
    if (type === "end" && event.next !== undefined && !this.#supersededStreams.has(event.next)) {
      this.#followFork(event.next);
    } else if (type === "end") {
      this.setStatus("neutral", `ended: ${event.reason}`);
      this.hasEnded = true;
    }
    this.#scheduleRender();
  }

  /** The fork has its own copies of the records that survive. */
  #followFork(next) {
    this.#supersededStreams.add(this.stream);
    this.#setStream(next);
    this.#hasExisted = false;
    this.startConnection({ isResume: false });
    this.setStatus("neutral", "superseded, following its fork");
  }

  #applyAttemptEvent(type, event) {
    const isBase64 = this.#isBinary || event.encoding === "base64";
    const label = formatAttempt(event);
    const row = this.#provisionalRows.get(label) ?? createAttemptRow(label);
    if (type === "provisional") {
      if (!this.#provisionalRows.has(label)) {
        this.#provisionalRows.set(label, row);
        this.element.querySelector(".provisional").append(row);
      }
      appendRecords(row, event.records, isBase64);
      return;
    }
    this.#provisionalRows.delete(label);
    row.remove();
    if (type === "withdraw") {
      this.#withdrawalCount++;
    } else if (type === "commit") {
      this.#committed.append(row);
      this.#recordCount = event.offset + event.recordCount;
    } else {
      // A large attempt arrives in several `records` events.
      if (this.#committed.lastElementChild?.dataset.label !== label) {
        this.#committed.append(createAttemptRow(label));
      }
      appendRecords(this.#committed.lastElementChild, event.records, isBase64);
      this.#recordCount = event.offset + event.records.length;
    }
  }

  /** Reading `scrollHeight` forces a layout, so it happens once per frame and not once per event. */
  #scheduleRender() {
    if (!this.#isRenderScheduled) {
      this.#isRenderScheduled = true;
      // A hidden page gets no frames.
      (document.hidden ? setTimeout : requestAnimationFrame)(() => this.#renderChanges());
    }
  }

  #renderChanges() {
    this.#isRenderScheduled = false;
    [this.#committed, ...this.#provisionalRows.values()].forEach(removeOldRecords);
    const limitNote =
      this.#recordCount > MAX_RECORD_COUNT ? ` (at most the last ${MAX_RECORD_COUNT} are shown)` : "";
    this.element.querySelector(".note").textContent =
      `Committed records: ${this.#recordCount}${limitNote}. Withdrawals seen: ${this.#withdrawalCount}.`;
    const attempts = this.element.querySelector(".attempts");
    if (this.#followsTail) {
      attempts.scrollTop = attempts.scrollHeight;
    }
  }
}
