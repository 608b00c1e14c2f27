/** Creates an element. String children become text nodes, so they are never parsed as HTML. */
export function createElement(tagName, properties, ...children) {
  const element = Object.assign(document.createElement(tagName), properties);
  element.append(...children);
  return element;
}

/** `level` is "ok", "warning", "error" or "neutral". */
export function setBadge(badge, level, text) {
  badge.dataset.level = level;
  badge.textContent = text;
}

/** Returns the nodes that show `stream`, whose separator before a generation has no glyph. */
export function createNameNodes(stream) {
  const [name, generation] = stream.split("\u001f");
  return generation === undefined
    ? [name]
    : [name, createElement("span", { className: "generation" }, ` › ${generation}`)];
}

/** Replaces a table body's rows only if they differ, which preserves focus and selection. */
export function setRows(tableBody, rows) {
  const replacement = createElement(
    "tbody",
    {},
    ...rows.map((cells) => createElement("tr", {}, ...cells.map((cell) => createElement("td", {}, cell)))),
  );
  if (replacement.innerHTML !== tableBody.innerHTML) {
    tableBody.replaceChildren(...replacement.children);
  }
}
