// A real cluster of three nodes, run by the `instep` on PATH.

import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, readFile, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { promisify } from "node:util";

export async function instep(...words: string[]): Promise<string> {
  return (await promisify(execFile)("instep", words, { maxBuffer: 1 << 30 })).stdout.trim();
}

export interface Cluster {
  /** For the test's own files too. */
  folder: string;
  text: string;
  /** Runs `instep space …` as the admin. */
  admin(...words: string[]): Promise<string>;
  newSpace(): Promise<string>;
  stop(): Promise<void>;
}

export async function startCluster(): Promise<Cluster> {
  const folder = await mkdtemp(join(tmpdir(), "instep-"));
  const [dir, file, key] = ["cluster", "cluster/cluster.toml", "cluster/admin.key"].map((name) => join(folder, name));
  const env = { ...process.env, INSTEP_LOG: "error" };
  const nodes = spawn("instep", ["cluster", "up", dir!], { env, stdio: ["ignore", "ignore", "inherit"] });
  const ended = once(nodes, "exit");
  process.on("exit", () => nodes.kill());
  await instep("cluster", "status", dir!, "--wait", "300");
  const admin = (...words: string[]) => instep("space", ...words, "--cluster", file!, "--admin", key!);
  let spaces = 0;
  return {
    folder,
    text: await readFile(file!, "utf8"),
    admin,
    async newSpace() {
      const name = `space-${++spaces}`;
      await admin("create", name);
      return name;
    },
    async stop() {
      nodes.kill();
      await ended;
      await rm(folder, { recursive: true, force: true, maxRetries: 20 });
    },
  };
}
