import { existsSync, readdirSync } from "node:fs";
import { delimiter, join } from "node:path";

/** Returns the path of the first installed program. Without one, skips the test, or in CI fails it. */
export function requireProgram(context, ...names) {
  const directories = [...process.env.PATH.split(delimiter), "/usr/sbin", ...listPostgresDirectories()];
  const path = names
    .flatMap((name) => directories.map((directory) => join(directory, name)))
    .find(existsSync);
  if (path === undefined) {
    const message = `${names.join(" or ")} is not on PATH`;
    if (process.env.CI) {
      throw new Error(message);
    }
    context.skip(message);
  }
  return path;
}

/** Debian installs the Postgres server outside PATH. */
function listPostgresDirectories() {
  const root = "/usr/lib/postgresql";
  return existsSync(root) ? readdirSync(root).map((version) => join(root, version, "bin")) : [];
}
