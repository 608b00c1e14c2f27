/** Returns the strings that `values` have in each field. A message counts as its text. */
export function listTextsByField(values: Iterable<unknown>): Map<string, string[]> {
  const textsByField = new Map<string, string[]>();
  const addValue = (value: unknown, path: string, ancestors: unknown[]) => {
    if (typeof value === "string") {
      (textsByField.get(path) ?? textsByField.set(path, []).get(path)!).push(value);
    } else if (typeof value !== "object" || value === null || ancestors.includes(value)) {
      return;
    } else if ("lc_namespace" in value && "text" in value) {
      addValue(value.text, path, ancestors);
    } else {
      for (const [name, member] of Object.entries(value)) {
        addValue(member, Array.isArray(value) ? path : `${path}.${name}`, [...ancestors, value]);
      }
    }
  };
  for (const value of values) {
    addValue(value, "", []);
  }
  return textsByField;
}

export function haveCommonText(left: unknown, right: unknown): boolean {
  const [leftTexts, rightTexts] = [left, right].map((value) =>
    [...listTextsByField([value]).values()].flat(),
  );
  return leftTexts!.some((text) => text !== "" && rightTexts!.includes(text));
}

/** Ignores case, and the separators of a join. */
function normalizeTexts(texts: string[]): string {
  return texts
    .join("")
    .replace(/[\s,;|]+/g, "")
    .toLowerCase();
}

/** Returns the text of `payloads` if `records` repeat it, and it differs from that of `keptPayloads`. */
export function findMixedText(
  records: unknown[],
  payloads: unknown[],
  keptPayloads: unknown[],
): string | undefined {
  const writtenTexts = [...listTextsByField(records).values()].map(normalizeTexts);
  const textsByField = listTextsByField(payloads);
  for (const [path, keptTexts] of listTextsByField(keptPayloads)) {
    const [keptText, text] = [normalizeTexts(keptTexts), normalizeTexts(textsByField.get(path)!)];
    if (keptText !== "" && keptText !== text && writtenTexts.some((written) => written.includes(text))) {
      return textsByField.get(path)!.join("");
    }
  }
  return undefined;
}
