/** Converts the text of a JSON number whose digits a `number` would change. */
export type NumberParser = (text: string) => unknown;

/** A double keeps any 15 digits with a two-digit exponent. */
const LONG_NUMBER = /[\d.]{16}|\d[eE][+-]?\d{3}/;
const ESCAPE_QUOTE_OR_NUMBER = /\\.|"|-?\d[\d.eE+-]*/g;

export function isIntegerText(text: string): boolean {
  return /^-?\d+$/.test(text);
}

function parseBigIntOrDouble(text: string): bigint | number {
  return isIntegerText(text) ? BigInt(text) : Number(text);
}

/** An unsafe integer may print as `token` and still have another value. */
function isInexactNumber(token: string): boolean {
  const value = Number(token);
  return (
    LONG_NUMBER.test(token) && (isIntegerText(token) ? !Number.isSafeInteger(value) : String(value) !== token)
  );
}

/** Returns a prefix that no record contains. Node.js 20 has neither `JSON.rawJSON` nor a reviver's source text. */
function createMarker(): string {
  return `${crypto.getRandomValues(new Uint32Array(4)).join("-")}:`;
}

/** Like `JSON.parse`, but passes each number that a double cannot reproduce to `parseNumber`. */
export function parseJson(json: string, parseNumber: NumberParser = parseBigIntOrDouble): unknown {
  if (!LONG_NUMBER.test(json)) {
    return JSON.parse(json);
  }
  const marker = createMarker();
  let isInString = false;
  const markedJson = json.replace(ESCAPE_QUOTE_OR_NUMBER, (token) => {
    isInString = isInString !== (token === '"');
    return !isInString && isInexactNumber(token) ? `"${marker}${token}"` : token;
  });
  return JSON.parse(markedJson, (_, value: unknown) =>
    typeof value === "string" && value.startsWith(marker) ? parseNumber(value.slice(marker.length)) : value,
  );
}

/** Like `JSON.stringify`, but writes a `bigint` as a number. */
export function stringifyJson(value: unknown): string | undefined {
  try {
    return JSON.stringify(value);
  } catch {
    // A replacer is several times slower, so only a `bigint` gets it. Any other error is thrown again.
  }
  let marker: string | undefined;
  const json = JSON.stringify(value, (_, member: unknown) =>
    typeof member === "bigint" ? `${(marker ??= createMarker())}${member}` : member,
  );
  return marker === undefined ? json : json.replace(new RegExp(`"${marker}(-?\\d+)"`, "g"), "$1");
}

export function getUtf8Length(text: string): number {
  return /[^ -~]/.test(text) ? new TextEncoder().encode(text).length : text.length;
}

export function serializeRecord(record: unknown): string {
  const json = stringifyJson(record);
  if (json === undefined) {
    throw new TypeError(`record must be a JSON value, but has type ${typeof record}`);
  }
  // `JSON.stringify` replaces NaN with null, and a Promise, Map, Set or Error with an empty object.
  const tag = Object.prototype.toString.call(record);
  if ((json === "null" && typeof record === "number") || (json === "{}" && tag !== "[object Object]")) {
    throw new TypeError(`record must be a JSON value, but is ${typeof record === "number" ? record : tag}`);
  }
  return json;
}
