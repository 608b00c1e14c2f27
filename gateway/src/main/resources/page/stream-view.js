import { getTextField } from "./api.js";
import { createElement, setBadge } from "./dom.js";

/** Older committed attempts are removed from the document. */
const MAX_ATTEMPT_COUNT = 1000;

/** Shows a string, or an object's `textField`, as running text, and any other record as a line of JSON. */
function formatRecord(record, textField) {
  const text = typeof record === "string" ? record : record?.[textField];
  return typeof text === "string" ? text : `${JSON.stringify(record)}\n`;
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

function appendRecords(row, records) {
  const textField = getTextField();
  row.querySelector(".records").append(records.map((record) => formatRecord(record, textField)).join(""));
}

/** The live view of one stream: a row for each committed attempt, then one for each undecided attempt. */
export class StreamView {
  element = document.querySelector("#view-template").content.firstElementChild.cloneNode(true);
  hasEnded = false;
  #committed = this.element.querySelector(".committed");
  #provisionalRows = new Map();
  #recordCount = 0;
  #withdrawalCount = 0;
  #followsTail = true;
  #isScrollScheduled = false;

  constructor(stream, onClose) {
    this.element.querySelector("h2").textContent = stream;
    this.element.querySelector("button").onclick = onClose;
    let previousScrollTop = 0;
    this.element.querySelector(".attempts").onscroll = ({ target }) => {
      const isAtTail = target.scrollHeight - target.scrollTop - target.clientHeight < 2;
      this.#followsTail = isAtTail || (this.#followsTail && target.scrollTop >= previousScrollTop);
      previousScrollTop = target.scrollTop;
    };
    this.setStatus("neutral", "connecting");
  }

  setStatus(level, text) {
    if (!this.hasEnded) {
      setBadge(this.element.querySelector(".badge"), level, text);
    }
  }

  applyEvent(type, event) {
    if (type === "reset" || type === "end") {
      this.#provisionalRows.forEach((row) => row.remove());
      this.#provisionalRows.clear();
    } else {
      this.#applyAttemptEvent(type, event);
    }
    if (type === "end") {
      this.setStatus("neutral", `ended: ${event.reason}`);
      this.hasEnded = true;
    }
    this.element.querySelector(".note").textContent =
      `Committed records: ${this.#recordCount}. Withdrawals seen: ${this.#withdrawalCount}.`;
    this.#scheduleScroll();
  }

  #applyAttemptEvent(type, event) {
    const label = formatAttempt(event);
    const row = this.#provisionalRows.get(label) ?? createAttemptRow(label);
    if (type === "provisional") {
      if (!this.#provisionalRows.has(label)) {
        this.#provisionalRows.set(label, row);
        this.element.querySelector(".provisional").append(row);
      }
      appendRecords(row, event.records);
      return;
    }
    this.#provisionalRows.delete(label);
    row.remove();
    if (type === "withdraw") {
      this.#withdrawalCount++;
    } else if (type === "commit") {
      this.#committed.append(row);
      this.#recordCount += event.recordCount;
    } else {
      // A large attempt arrives in several `records` events.
      if (this.#committed.lastElementChild?.dataset.label !== label) {
        this.#committed.append(createAttemptRow(label));
      }
      appendRecords(this.#committed.lastElementChild, event.records);
      this.#recordCount += event.records.length;
    }
    if (this.#committed.childElementCount > MAX_ATTEMPT_COUNT) {
      this.#committed.firstElementChild.remove();
    }
  }

  /** Reading `scrollHeight` forces a layout, so it happens once per frame and not once per event. */
  #scheduleScroll() {
    if (this.#isScrollScheduled) {
      return;
    }
    this.#isScrollScheduled = true;
    requestAnimationFrame(() => {
      this.#isScrollScheduled = false;
      const attempts = this.element.querySelector(".attempts");
      if (this.#followsTail) {
        attempts.scrollTop = attempts.scrollHeight;
      }
    });
  }
}
