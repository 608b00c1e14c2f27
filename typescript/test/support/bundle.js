import { build } from "esbuild";

/** Bundles a module for a browser or an edge runtime. Its imports of `epochstream` use the built package. */
export async function bundleScript(contents, options = {}) {
  const stdin = { contents, resolveDir: import.meta.dirname };
  const { outputFiles } = await build({ stdin, bundle: true, write: false, format: "esm", ...options });
  return outputFiles[0].text;
}
