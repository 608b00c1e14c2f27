/** `admin` includes `write`, which includes `read`. The prefix `""` covers all streams. */
export type Grant = { action: "read" | "write" | "admin" } & (
  { stream: string; prefix?: never } | { prefix: string; stream?: never }
);

export interface TokenOptions {
  /** A line of the nodes' `--token-secret-file`. It must never reach a browser. */
  secret: string;
  /** Identifies the cluster. `epochstream token claims` prints it. */
  audience: string;
  /** Required if the nodes have `--token-issuer`. */
  issuer?: string;
  grants: readonly Grant[];
  ttlSeconds: number;
  subject?: string;
}

const MIN_SECRET_BYTES = 32;

/** Mints an access token: a JWT signed with HS256. */
export async function createToken({
  secret,
  audience,
  issuer,
  grants,
  ttlSeconds,
  subject,
}: TokenOptions): Promise<string> {
  const key = new TextEncoder().encode(secret.trim());
  if (key.length < MIN_SECRET_BYTES) {
    throw new RangeError(`secret has ${key.length} bytes, but needs at least ${MIN_SECRET_BYTES}`);
  }
  if (!audience) {
    throw new TypeError("audience is missing; 'epochstream token claims' prints it");
  }
  if (!Number.isSafeInteger(ttlSeconds) || ttlSeconds <= 0) {
    throw new RangeError(`ttlSeconds is ${ttlSeconds}, but must be a positive integer`);
  }
  for (const grant of grants) {
    if ((grant.stream === undefined) === (grant.prefix === undefined)) {
      throw new TypeError(`a grant needs exactly one of stream and prefix: ${JSON.stringify(grant)}`);
    }
  }
  // Imported on demand, so that a browser can load the rest of the package without a bundler.
  const { SignJWT } = await import("jose/jwt/sign");
  return new SignJWT({ grants, sub: subject, iss: issuer })
    .setProtectedHeader({ alg: "HS256" })
    .setAudience(audience)
    .setExpirationTime(Math.ceil(Date.now() / 1000) + ttlSeconds)
    .sign(key);
}
