/** Starts `bivane dev` for tests. */
import { execFile, spawn, type ChildProcess } from "node:child_process";
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { existsSync } from "node:fs";
import { mkdtemp, readFile, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { promisify } from "node:util";
import { waitUntil } from "./wait.ts";

export const repositoryDirectory = join(import.meta.dirname, "../..");
export const runCommand = promisify(execFile);

const START_TIMEOUT_MS = 120_000;

/** An entry of cluster.json. */
export interface ClusterNode {
  site: string;
  name: string;
  failure_domain: string;
  pid: number;
  client_url: string;
  admin_url: string;
  data_dir: string;
  argv: [string, ...string[]];
}

/** A running `bivane dev` with its own binary, directory and ports. */
export class DevCluster {
  nodes: ClusterNode[] = [];
  demoUrl = "";
  /** The standard output and standard error of `bivane dev` so far. */
  output = "";
  readonly binaryPath: string;
  private readonly children: ChildProcess[] = [];

  private constructor(readonly directory: string) {
    this.binaryPath = join(directory, "bivane");
  }

  /** Builds the binary, runs `bivane dev` with `flags`, and resolves when writes work. */
  static async start(flags: string[] = []): Promise<DevCluster> {
    const cluster = new DevCluster(await mkdtemp(join(tmpdir(), "bivane-test-")));
    try {
      await cluster.launch(flags);
    } catch (error) {
      await cluster.stop();
      throw new Error(`bivane dev did not start:\n${cluster.output}`, { cause: error });
    }
    return cluster;
  }

  /** Returns the first node of `site`. */
  getNode(site: string): ClusterNode {
    const node = this.nodes.find((candidate) => candidate.site === site);
    if (!node) throw new Error(`the cluster has no site "${site}"`);
    return node;
  }

  /** Sends SIGKILL to `node` and resolves when its process has ended. */
  async killNode(node: ClusterNode): Promise<void> {
    process.kill(node.pid, "SIGKILL");
    await waitUntil(`${node.name} has ended`, () => !isProcessRunning(node.pid));
  }

  /** Runs a killed `node` again, with additional `flags`, and resolves when it is ready. */
  async restartNode(node: ClusterNode, flags: string[] = []): Promise<void> {
    const [command, ...commandArguments] = node.argv;
    node.pid = this.spawnChild(command, [...commandArguments, ...flags]).pid!;
    await waitUntil(`${node.name} is ready`, async () => {
      const response = await fetch(`${node.admin_url}/readyz`).catch(() => undefined);
      return response?.ok;
    });
  }

  /** The private key of a cluster that was started with "--tokens". */
  get tokenKeyPath(): string {
    return join(this.directory, "cluster", "token.key");
  }

  /** Runs `bivane token` with `flags` and that key. */
  async createToken(flags: string[]): Promise<string> {
    const commandArguments = ["token", "--key", this.tokenKeyPath, ...flags];
    return (await runCommand(this.binaryPath, commandArguments)).stdout.trim();
  }

  /** Backs up the cluster, and returns the path of the file. `flags` may pass a token. */
  async createBackup(flags: string[] = []): Promise<string> {
    const path = join(this.directory, `${randomUUID()}.backup`);
    await this.runAdminCommand(["backup", path, ...flags]);
    return path;
  }

  /** Runs `bivane` with `commandArguments` against the admin port of the first node. */
  async runAdminCommand(commandArguments: string[]): Promise<void> {
    const adminUrl = this.nodes[0]!.admin_url;
    await runCommand(this.binaryPath, [...commandArguments, "--admin-url", adminUrl]);
  }

  /** Stops every process and deletes the directory. */
  async stop(): Promise<void> {
    const running = this.children.filter((child) => child.kill("SIGINT"));
    await Promise.all(running.map((child) => once(child, "exit")));
    await rm(this.directory, { recursive: true, force: true });
  }

  private async launch(flags: string[]): Promise<void> {
    await runCommand("go", ["build", "-o", this.binaryPath, "./cmd/bivane"], {
      cwd: repositoryDirectory,
    });
    const clusterDirectory = join(this.directory, "cluster");
    const devArguments = ["dev", "--dir", clusterDirectory, "--base-port", "0", ...flags];
    const child = this.spawnChild(this.binaryPath, devArguments);
    const manifestPath = join(clusterDirectory, "cluster.json");
    const hasStartedOrExited = () => existsSync(manifestPath) || child.exitCode !== null;
    await waitUntil("cluster.json exists", hasStartedOrExited, START_TIMEOUT_MS);
    const manifest = JSON.parse(await readFile(manifestPath, "utf8")) as {
      nodes: ClusterNode[];
      demo_url: string;
    };
    this.demoUrl = manifest.demo_url;
    this.nodes = manifest.nodes;
  }

  private spawnChild(command: string, commandArguments: string[]): ChildProcess {
    const child = spawn(command, commandArguments, { stdio: ["ignore", "pipe", "pipe"] });
    for (const stream of [child.stdout, child.stderr]) {
      stream.setEncoding("utf8").on("data", (text: string) => (this.output += text));
    }
    this.children.push(child);
    return child;
  }
}

function isProcessRunning(pid: number): boolean {
  try {
    return process.kill(pid, 0);
  } catch {
    return false;
  }
}
