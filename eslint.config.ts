import eslint from "@eslint/js";
import { defineConfig, globalIgnores } from "eslint/config";
import typescriptEslint from "typescript-eslint";

export default defineConfig(
  globalIgnores(["**/dist", "web/*/assets", "**/generated", "bin", "out", ".bivane-dev"]),
  eslint.configs.recommended,
  {
    files: ["**/*.ts", "**/*.tsx"],
    extends: [typescriptEslint.configs.recommendedTypeChecked],
    languageOptions: { parserOptions: { projectService: true } },
  },
  {
    files: ["sdk/typescript/src/**/*.ts"],
    ignores: ["sdk/typescript/src/yjs/internals.ts"],
    rules: {
      // These are newer than the oldest browsers in docs/reference/typescript.md. The "lib" of tsconfig.json covers the language.
      "no-restricted-properties": [
        "error",
        { object: "AbortSignal", property: "any" },
        { object: "URL", property: "canParse" },
        { object: "URL", property: "parse" },
      ],
      "no-restricted-syntax": [
        "error",
        {
          selector: "MemberExpression[property.name=/^_/], ObjectPattern > Property[key.name=/^_/]",
          message: "Only yjs/internals.ts uses private fields of Yjs.",
        },
      ],
    },
  },
);
