import { spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync } from "node:fs";
import { readFile, writeFile } from "node:fs/promises";
import { createServer, type AddressInfo } from "node:net";
import { join } from "node:path";
import { onTestFinished } from "vitest";
import { repositoryDirectory, runCommand } from "./cluster.ts";
import { waitUntil } from "./wait.ts";

/**
 * Runs deploy/nginx.conf in front of three `nodeUrls` until the current test ends, with its files in
 * `directory`. Returns its URL and the path of its self-signed certificate.
 */
export async function startNginx(
  directory: string,
  nodeUrls: string[],
): Promise<{ url: string; certificatePath: string }> {
  const certificatePath = join(directory, "fullchain.pem");
  await runCommand("openssl", [
    ..."req -x509 -nodes -newkey ec -pkeyopt ec_paramgen_curve:P-256 -subj /CN=nginx".split(" "),
    ...["-addext", "subjectAltName=IP:127.0.0.1", "-out", certificatePath],
    ...["-keyout", join(directory, "privkey.pem")],
  ]);
  const [address, writeAddress] = await findFreeAddresses(2);
  const hosts = nodeUrls.map((url) => new URL(url).host);
  const site = (await readFile(join(repositoryDirectory, "deploy/nginx.conf"), "utf8"))
    .replaceAll(/10\.0\.0\.\d+:7400/g, () => hosts.shift()!)
    .replaceAll(/\/etc\/ssl\/bivane|\/var\/log\/nginx/g, directory)
    .replaceAll(/127\.0\.0\.1:7480\b/g, writeAddress!)
    .replace("listen 443", `listen ${address}`);
  const temporaryPaths = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"].map(
    (name) => `${name}_temp_path ${directory}/${name};`,
  );
  const [configPath, pidPath] = [join(directory, "nginx.conf"), join(directory, "nginx.pid")];
  const main = `daemon off; master_process off; pid ${pidPath}; error_log stderr; events {}`;
  await writeFile(
    configPath,
    `${main} http { ${temporaryPaths.join(" ")} access_log off;\n${site}}`,
  );
  const child = spawn(process.env.NGINX ?? "/usr/sbin/nginx", ["-e", "stderr", "-c", configPath], {
    stdio: "inherit",
  });
  onTestFinished(() => void child.kill());
  await waitUntil("nginx has started", () => existsSync(pidPath));
  return { url: `https://${address}`, certificatePath };
}

export async function findFreeAddresses(count: number): Promise<string[]> {
  const servers = Array.from({ length: count }, () => createServer().listen(0, "127.0.0.1"));
  await Promise.all(servers.map((server) => once(server, "listening")));
  const addresses = servers.map((server) => `127.0.0.1:${(server.address() as AddressInfo).port}`);
  await Promise.all(servers.map((server) => once(server.close(), "close")));
  return addresses;
}
