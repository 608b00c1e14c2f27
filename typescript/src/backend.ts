import { createUnavailableError, EpochStreamError, readResponseError } from "./error.js";

/** What a function that calls the application's backend returns: the value, or the response that holds it. */
export type BackendResult<Value> = Value | Response | Promise<Value | Response>;

/** Returns the value of `result`. For a response with an error status, throws an error with that status. */
export async function readBackendResult<Value>(
  result: BackendResult<Value>,
  readBody: (response: Response) => Promise<Value>,
): Promise<Value> {
  const value = await result;
  if (!(value instanceof Response)) {
    return value;
  }
  if (!value.ok) {
    throw await readResponseError(value);
  }
  return readBody(value);
}

/** Returns `cause` as an `EpochStreamError`. Without a status of its own, it counts as transient. */
export function convertFailure(subject: string, cause: unknown): EpochStreamError {
  return cause instanceof EpochStreamError
    ? cause
    : createUnavailableError(`${subject} failed: ${String(cause)}`, cause);
}
