import { execFile, execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { chown, mkdtemp, realpath, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { dirname, join } from "node:path";
import { promisify } from "node:util";
import { vi } from "vitest";
import { findFreePort } from "./proxy.js";

const runProgram = promisify(execFile);

/** Starts the Postgres installation that contains `initdbPath`, on a free port and a temporary directory. */
export async function startPostgres(initdbPath) {
  const programDirectory = dirname(await realpath(initdbPath));
  const dataDirectory = await mkdtemp(join(tmpdir(), "epochstream-postgres-"));
  const options = { cwd: dataDirectory };
  if (process.getuid?.() === 0) {
    // Postgres does not run as root.
    [options.uid, options.gid] = ["-u", "-g"].map((flag) => Number(execFileSync("id", [flag, "nobody"])));
    await chown(dataDirectory, options.uid, options.gid);
  }
  await runProgram(
    initdbPath,
    ["-D", ".", "-U", "postgres", "-A", "trust", "-E", "UTF8", "--no-locale", "--no-sync"],
    options,
  );
  const port = String(await findFreePort());
  const address = ["-h", "127.0.0.1", "-p", port];
  const server = spawn(join(programDirectory, "postgres"), ["-D", ".", "-F", "-k", "", ...address], {
    ...options,
    stdio: "ignore",
  });
  const exited = once(server, "exit");
  await vi.waitFor(() => runProgram(join(programDirectory, "pg_isready"), address), 60_000);
  return {
    getUrl: (database) => `postgresql://postgres@127.0.0.1:${port}/${database}?sslmode=disable`,
    async stop() {
      server.kill("SIGINT");
      await exited;
      await rm(dataDirectory, { recursive: true });
    },
  };
}
