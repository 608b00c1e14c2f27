// A record that combines items cannot be split, so one that repeats the text of a failed try fails the attempt.
import { findMixedText } from "./item-text.js";
import type { Emission } from "./scopes.js";

/** The custom items and model tokens that one activity attempt's own loops have received. */
export class DeliveredItems {
  readonly #items: Emission[] = [];
  /** Each record that followed several items of one queue, which it may combine. */
  readonly #batches: { record: unknown; items: Emission[] }[] = [];
  #batchStartIndex = 0;

  addItem(item: Emission): void {
    this.#items.push(item);
  }

  /** Called for each record that the activity's own code writes, outside the graphs' tasks. */
  endBatch(serializeRecord: () => string): void {
    const items = this.#items.slice(this.#batchStartIndex);
    this.#batchStartIndex = this.#items.length;
    for (const batch of items.length > 1 ? groupItems(items, ({ queue }) => queue) : []) {
      this.#batches.push({ record: JSON.parse(serializeRecord()), items: batch });
    }
  }

  /** `pipedItems` were read without a loop. `listRecords` returns what was written outside the graphs. */
  checkRecords(pipedItems: Emission[], listRecords: () => string[]): void {
    const items = [...this.#items, ...pipedItems];
    if (items.some(({ isRolledBack }) => isRolledBack)) {
      this.#batches.forEach((batch) => checkTexts([batch.record], batch.items));
      const records = listRecords().map((json) => JSON.parse(json) as unknown);
      [items, ...groupItems(items, ({ taskId }) => taskId)].forEach((group) => checkTexts(records, group));
    }
  }
}

function groupItems(items: Emission[], getKey: (item: Emission) => unknown): Emission[][] {
  return [...new Set(items.map(getKey))].map((key) => items.filter((item) => getKey(item) === key));
}

function checkTexts(records: unknown[], items: Emission[]): void {
  const keptItems = items.filter(({ isRolledBack }) => !isRolledBack);
  const [payloads, keptPayloads] = [items, keptItems].map((group) => group.map(({ payload }) => payload));
  const text = keptItems.length < items.length ? findMixedText(records, payloads!, keptPayloads!) : undefined;
  if (text !== undefined) {
    throw new Error(
      `a record that combines a graph's items has the text of a failed try, in ${JSON.stringify(text.slice(0, 80))}; write each item by itself in the loop, or write the graph's result`,
    );
  }
}
