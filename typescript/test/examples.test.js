import { execFile } from "node:child_process";
import { cp, mkdtemp, readdir, readFile, rm, writeFile } from "node:fs/promises";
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
  // `npm test` has built the package, and a second build would replace files that other tests are loading.
  const packed = await runProgram(
    "npm",
    ["pack", "--silent", "--ignore-scripts", join(ROOT_DIRECTORY, "typescript")],
    { cwd },
  );
  await runProgram("npm", ["install", "--prefer-offline", "--no-audit", `./${packed.stdout.trim()}`], {
    cwd,
  });
  const { stdout } = await runProgram(process.execPath, ["main.js"], { cwd });
  expect(stdout).toBe("Hello world\n");
});

test("a new project installs a git URL beside ai, and its chat keeps no withdrawn text", async (context) => {
  const cwd = await mkdtemp(join(tmpdir(), "epochstream-project-"));
  context.onTestFinished(() => rm(cwd, { recursive: true }));
  // A repository of its own holds the working tree, whose changes may be uncommitted.
  const gitDirectory = join(cwd, "epochstream.git");
  const runGit = (...args) =>
    runProgram("git", [`--git-dir=${gitDirectory}`, "--work-tree=.", ...args], { cwd: ROOT_DIRECTORY });
  await runProgram("git", ["init", "--bare", gitDirectory]);
  await runGit("add", ".gitignore", "package.json", "typescript");
  await runGit(
    "-c",
    "user.name=Test",
    "-c",
    "user.email=test@example.com",
    "commit",
    "--no-gpg-sign",
    "--message=Test",
  );
  await writeFile(join(cwd, "package.json"), '{"type": "module"}');
  await runProgram("npm", ["install", "--prefer-offline", "--no-audit", "ai", `git+file://${gitDirectory}`], {
    cwd,
  });

  await cp(join(import.meta.dirname, "support/installed-chat.js"), join(cwd, "main.js"));
  const { stdout } = await runProgram(process.execPath, ["main.js", nodeUrl], { cwd });
  expect(stdout).toBe("overloaded\nattempt 2\nready output-error\n");

  const readManifest = async (directory) => JSON.parse(await readFile(join(directory, "package.json")));
  const { version, dependencies, peerDependencies, peerDependenciesMeta } = await readManifest(
    join(ROOT_DIRECTORY, "typescript"),
  );
  expect(await readManifest(join(cwd, "node_modules/epochstream"))).toMatchObject({
    version,
    dependencies,
    peerDependencies,
    peerDependenciesMeta,
  });
  // The installation compiles without the peers' types, which must not change any declaration.
  const installedDirectory = join(cwd, "node_modules/epochstream/typescript/dist");
  for (const name of (await readdir(installedDirectory, { recursive: true })).filter((name) =>
    name.endsWith(".d.ts"),
  )) {
    expect(await readFile(join(installedDirectory, name), "utf8")).toBe(
      await readFile(join(ROOT_DIRECTORY, "typescript/dist", name), "utf8"),
    );
  }
});
