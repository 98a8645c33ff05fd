// What the benchmarks share: a cluster, the tests' page, and values like those of a railway's work orders.

import { join } from "node:path";
import { fileURLToPath } from "node:url";
import { openDevice } from "instep";
import { build } from "vite";
import { startCluster } from "../cluster.js";

const WORDS =
  `replace inspect tighten renew grease measure rail clip sleeper fishplate points ballast signal cable drain joint
  cracked loose worn missing north south up down fast slow platform tunnel bridge crossing before after the at on near`.split(
    /\s+/,
  );

export const below = (limit: number) => Math.floor(Math.random() * limit);

/** About so many bytes of words and numbers. */
export function text(bytes: number): string {
  let words = "";
  while (words.length < bytes) words += `${below(5) ? WORDS[below(WORDS.length)] : below(100_000)} `;
  return words;
}

export async function setUp() {
  const cluster = await startCluster();
  const [name, site] = [await cluster.newSpace(), join(cluster.folder, "site")];
  const root = fileURLToPath(new URL("../../page", import.meta.url));
  await build({ root, logLevel: "error", build: { outDir: site } });
  const grant = (id: string) => cluster.admin("grant", name, id, "--role", "writer");
  const open = (folder: string) => openDevice({ name: join(cluster.folder, folder), cluster: cluster.text });
  const writer = await open("office");
  await grant(writer.id);
  return { cluster, name, site, grant, open, writer, office: await writer.join(name, "all") };
}
