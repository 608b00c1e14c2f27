import { execFile } from "node:child_process";
import { mkdtemp, readFile, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { promisify } from "node:util";
import { expect, inject, test } from "vitest";
import { requireProgram } from "./support/programs.js";

const ROOT_DIRECTORY = join(import.meta.dirname, "../..");
const [nodeUrl] = inject("nodeUrls");
const runProgram = promisify(execFile);

test("the curl walkthrough reads only the completed attempt", async (context) => {
  requireProgram(context, "curl");
  const { stdout } = await runProgram(join(ROOT_DIRECTORY, "examples/curl-walkthrough.sh"), [nodeUrl]);
  const replies = stdout.replace(/^[$#] .*$/gm, "");
  expect(replies).toMatch(
    /^\[\]$.*FENCED.*^\["The capital"," is Canberra\."\]$.*event: records.*event: end/ms,
  );
  expect(replies).not.toContain("Sydney");
});

test("a new project installs the tarball and runs the manual's first example", async (context) => {
  const cwd = await mkdtemp(join(tmpdir(), "epochstream-project-"));
  context.onTestFinished(() => rm(cwd, { recursive: true }));
  const manual = await readFile(join(ROOT_DIRECTORY, "docs/typescript.md"), "utf8");
  const example = manual.match(/```js\n(.*?)```/s)[1].replace(/http:\/\/[\d.:]+/, nodeUrl);
  await writeFile(join(cwd, "package.json"), '{"type": "module"}');
  await writeFile(join(cwd, "main.js"), `import "epochstream/ai";\n${example}`);
  const packed = await runProgram("npm", ["pack", "--silent", join(ROOT_DIRECTORY, "typescript")], { cwd });
  await runProgram("npm", ["install", "--prefer-offline", "--no-audit", `./${packed.stdout.trim()}`], {
    cwd,
  });
  const { stdout } = await runProgram(process.execPath, ["main.js"], { cwd });
  expect(stdout).toBe("Hello world\n");
});
