import { repositoryDirectory, runCommand } from "../../../web/testing/cluster.ts";

/** Writes the library's tarball to `outputDirectory`. Each pack deletes and rebuilds `dist`, so test files take turns. */
export async function packLibrary(outputDirectory: string): Promise<void> {
  const command = ["npm", "pack", "--workspace", "sdk/typescript"];
  await runCommand(
    "flock",
    ["sdk/typescript/package.json", ...command, "--pack-destination", outputDirectory],
    { cwd: repositoryDirectory },
  );
}
