/** Runs the examples of docs/guide on the packed library, outside the checkout. */
import { mkdir, readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { beforeAll, expect, onTestFinished, test } from "vitest";
import { createBrowserContext, launchBrowser, serveBundle } from "../../../web/testing/browser.ts";
import { repositoryDirectory, runCommand } from "../../../web/testing/cluster.ts";
import { requireTokens } from "../../../web/testing/token-server.ts";
import { useCluster } from "./fixtures.ts";
import { packLibrary } from "./pack.ts";

const modulesDirectory = join(repositoryDirectory, "node_modules");
const getCluster = useCluster();
const fileNames: string[] = [];
let projectDirectory: string;

async function runShell(script: string): Promise<string> {
  const PATH = `${getCluster().directory}:${modulesDirectory}/.bin:${process.env.PATH}`;
  const env = { ...process.env, PATH, FORCE_COLOR: "0", npm_config_prefer_offline: "true" };
  return (await runCommand("sh", ["-ec", script], { cwd: projectDirectory, env })).stdout;
}

beforeAll(async () => {
  const cluster = getCluster();
  const packageDirectory = join(cluster.directory, "fabric");
  projectDirectory = join(cluster.directory, "project");
  await Promise.all([mkdir(packageDirectory), mkdir(projectDirectory)]);
  await packLibrary(packageDirectory);
  await writeFile(join(projectDirectory, "package.json"), '{ "type": "module" }');

  const readBlocks = async (page) => {
    const text = await readFile(join(repositoryDirectory, `docs/guide/${page}.md`), "utf8");
    return [...text.matchAll(/^```(\w+)\n(.*?)^```/gms)];
  };
  const blocks = [
    // The first block packs the library and starts the cluster.
    ...(await readBlocks("getting-started")).slice(1),
    ...(await readBlocks("authentication")).filter(([, language]) => language !== "js"),
    ...(
      await Promise.all(
        ["yjs", "typescript", "backends", "history", "migration", "hocuspocus"].map(readBlocks),
      )
    )
      .flat()
      // A complete example starts with its file name.
      .filter(([, , code]) => code.startsWith("// ")),
  ];
  for (const [, language, code = ""] of blocks) {
    if (language === "sh") {
      await runShell(code);
    } else {
      const fileName = code.split(" ")[1]!;
      fileNames.push(fileName);
      await writeFile(
        join(projectDirectory, fileName),
        code.replaceAll("127.0.0.1:7400", new URL(cluster.getNode("paris").client_url).host),
      );
    }
  }
});

test.each(["nodenext", "preserve"])(
  "the examples pass the type checker with module %s",
  async (module) => {
    const types = `--types node --typeRoots "${modulesDirectory}/@types" --skipLibCheck`;
    expect(
      await runShell(
        `tsc --noEmit --strict --module ${module} ${types} ${fileNames.join(" ")} || true`,
      ),
    ).toBe("");
  },
);

test("the Node examples run and exit", async () => {
  expect(await runShell("tsx session.mts")).toMatch(/seq 2 is stored at \w+, \w+/);
  expect(await runShell("tsx backend.mts")).toBe("200 Approved. \n");
  expect(await runShell("tsx backend.mts")).toBe("200 Approved. Approved. \n");
  expect(await runShell("tsx history.mts")).toBe(
    'the last version is 2, and 1 was "The plan"\nThe plan\n',
  );
  expect(await runShell("tsx snapshot.mts")).toBe("replaced the edits up to seq 2\n");
  expect(await runShell("tsx session.mts")).toContain("snapshot add card\nmove card\n");
  expect(await runShell("esbuild counter.mts --outfile=counter.js && node counter.js")).toBe(
    "values: 1 2 3\n",
  );
  const url = getCluster().getNode("paris").client_url;
  await runShell(`bivane doc snapshot team/counter 3 --seq 3 --url ${url}`);
  expect(await runShell("node counter.js")).toBe("values: 4 5 6\n");
});

test("the browser examples share a document", async () => {
  const browser = await launchBrowser();
  onTestFinished(() => browser.close());
  const page = await (await createBrowserContext(browser)).newPage();
  const openExample = async (name: string) => {
    await writeFile(
      join(projectDirectory, "index.html"),
      `<script type="module" src="${name}.js"></script>`,
    );
    await page.goto(await serveBundle(projectDirectory, `${name}.ts`, []));
  };
  await openExample("editor");
  await page.getByRole("textbox").pressSequentially("shared text");
  await expect.poll(() => page.title()).toBe("Saved");
  await openExample("y-websocket");
  await expect.poll(() => page.locator("body").innerText()).toBe("shared text");
  await openExample("hocuspocus");
  await expect.poll(() => page.locator("body").innerText()).toBe("shared text");
  await expect.poll(() => page.title()).toBe("Saved");
});

test("the package installs from a git URL, with the manifest of its tarball", async () => {
  const readManifest = async (path: string) => {
    const text = await readFile(join(repositoryDirectory, path), "utf8");
    const manifest = JSON.parse(text.replaceAll("./sdk/typescript/", "./")) as Record<
      string,
      unknown
    >;
    return ["name", "version", "exports", "dependencies", "peerDependencies"].map(
      (key) => manifest[key],
    );
  };
  expect(await readManifest("package.json")).toEqual(
    await readManifest("sdk/typescript/package.json"),
  );
  // A checkout may have no history, so its files become a new repository.
  const files = "package.json package-lock.json tsconfig.json LICENSE sdk/typescript";
  const output = await runShell(`
    mkdir ../repository ../from-git && tar -C "${repositoryDirectory}" --exclude dist -c ${files} | tar -C ../repository -x
    cd ../repository && git init --quiet && git add . && git -c user.name=test -c user.email=test@example.net commit --quiet -m test
    cd ../from-git && echo {} > package.json && npm install --silent "git+file://$PWD/../repository" yjs y-protocols
    node --input-type=module -e 'console.log((await import("@bivane/client/yjs")).YjsProvider.name, (await import("@bivane/client")).Client.name)'`);
  expect(output).toBe("YjsProvider Client\n");
}, 600_000);

test("a node accepts the tokens of the example backend", async () => {
  await requireTokens(
    getCluster(),
    getCluster().getNode("paris"),
    join(projectDirectory, "token.pub"),
  );
  expect(await runShell("tsx with-token.mts")).toBe("saved as seq 1\n");
});
