import js from "@eslint/js";
import { defineConfig } from "eslint/config";
import globals from "globals";
import typescript from "typescript-eslint";

// `npm run lint` runs in the repository's root, so that it also covers the JavaScript outside this package.
export default defineConfig(
  { ignores: ["**/dist", "**/.venv"] },
  js.configs.recommended,
  { files: ["**/*.js"], ignores: ["gateway/**"], languageOptions: { globals: globals.node } },
  {
    files: ["gateway/**/*.js", "**/{page,example-chat,node-failure}.test.js"],
    languageOptions: { globals: globals.browser },
  },
  {
    files: ["**/*.ts"],
    extends: [typescript.configs.recommendedTypeChecked],
    languageOptions: { parserOptions: { projectService: true, tsconfigRootDir: import.meta.dirname } },
  },
);
