import type { PreparedAttempt } from "./events.js";

/** The body of an error response or a `failure` event. */
export interface Problem {
  status: number;
  code: string;
  detail: string;
  /** With `IN_DOUBT`: the attempts that need an outcome. */
  prepared?: PreparedAttempt[];
  /** With `OFFSET_TRIMMED` and `STREAM_REPLACED`: the offset token from which a read succeeds. */
  earliestOffset?: string;
  /** With `SUPERSEDED` for an `open`: the stream, producer and `epoch[0]` with which to open again. */
  next?: string;
  producer?: string;
  run?: number;
}

/** A refusal by the cluster, or `UNAVAILABLE` if no node answered. */
export class EpochStreamError extends Error {
  override readonly name = "EpochStreamError";
  readonly code: string;

  constructor(
    readonly problem: Problem,
    options?: ErrorOptions,
  ) {
    super(`${problem.code}: ${problem.detail}`, options);
    this.code = problem.code;
  }

  get isRetryable(): boolean {
    return this.problem.status === 408 || this.problem.status === 429 || this.problem.status >= 500;
  }
}

export function hasCode(error: unknown, ...codes: string[]): error is EpochStreamError {
  return error instanceof EpochStreamError && codes.includes(error.code);
}

export function createUnavailableError(detail: string, cause?: unknown): EpochStreamError {
  return new EpochStreamError({ status: 503, code: "UNAVAILABLE", detail }, { cause });
}

/** Consumes an error response, which may come from a proxy and not from a node. */
export async function readResponseError(response: Response): Promise<EpochStreamError> {
  const { status } = response;
  const detail = `${response.url} returned status ${status} with Content-Type ${response.headers.get("Content-Type")}`;
  if (response.headers.get("Content-Type")?.startsWith("application/problem+json")) {
    return new EpochStreamError({
      code: "UNEXPECTED_RESPONSE",
      detail,
      ...((await response.json()) as object),
      status,
    });
  }
  await response.body?.cancel();
  return new EpochStreamError({ status, code: "UNEXPECTED_RESPONSE", detail });
}
