// Times a browser's return after a minute at 5,000 changes a second: node test/out/bench/return.js OBJECTS [MODULE.wasm...]
//
// The types have the shares of workloads/types.toml. Skipped ones have tiny values, since only their heads travel.

import { copyFile, cp, readdir, rm } from "node:fs/promises";
import { join } from "node:path";
import { Duplex } from "node:stream";
import type { Write } from "instep";
import { launch, serve } from "../chromium.js";
import { below, setUp, text } from "./loading.js";

const [objects, modules] = [Number(process.argv[2] ?? 3_000_000), process.argv.slice(3)];
const [CHANGES, BATCH, MBIT_S, ROUND_TRIP_MS] = [300_000, 2000, 20, 60];
const SELECTED = ["work_order", "checklist", "sign_off"];
/** Each type's share of the objects and of the writes, the share of those that create, and the range of a value's bytes. */
const TYPES = [
  ["work_order", 0.035, 0.044, 0.05, 100, 700],
  ["checklist", 0.035, 0.056, 0.03, 40, 280],
  ["sign_off", 0.045, 0.02, 0.95, 56, 140],
  ["sensor_log", 0.3, 0.48, 0.004, 0, 1],
  ["asset", 0.2, 0.08, 0.02, 0, 1],
  ["defect", 0.082, 0.066, 0.1, 0, 1],
  ["track_geometry", 0.11, 0.15, 0.01, 0, 1],
  ["parts_usage", 0.133, 0.061, 0.25, 0, 1],
  ["timesheet", 0.06, 0.043, 0.15, 0, 1],
] as const;

let isThin = false;
/** One way of a WebSocket, which is as slow as the tablet's link once `isThin` is set. */
function link(): Duplex {
  const queue: [due: number, bytes: Buffer][] = [];
  let freeAt = 0;
  const deliver = () => {
    while (queue[0] && queue[0][0] <= performance.now()) way.push(queue.shift()?.[1]);
    if (queue[0]) setTimeout(deliver, queue[0][0] - performance.now());
  };
  const way: Duplex = new Duplex({
    read() {},
    write(bytes: Buffer, _, done) {
      freeAt = Math.max(freeAt, performance.now()) + (isThin ? (bytes.length * 8) / MBIT_S / 1000 : 0);
      if (queue.push([freeAt + (isThin ? ROUND_TRIP_MS / 2 : 0), bytes]) === 1) deliver();
      done();
    },
  });
  return way;
}

const { cluster, name, site, grant, open, writer, office } = await setUp();
const types = TYPES.map(([type, share, writes, creates, least, most]) => {
  const content = () => ({ [`field${below(8)}`]: text(least + below(most - least) - 20) });
  return { type, share, writes, creates, content, ids: [] as string[] };
});
for (const { type, share, content, ids } of types) {
  while (ids.length < share * objects) {
    const batch = () => office.batch(Array.from({ length: BATCH }, () => ({ create: type, content: content() })));
    for (const { id } of (await Promise.all([batch(), batch()])).flat()) ids.push(id);
    while ((await office.status()).unsaved > 20 * BATCH) await new Promise((resolve) => setTimeout(resolve, 50));
  }
}
await office.sync();

const server = await serve(site, cluster.text, link);
const [joined, profile] = [join(cluster.folder, "joined"), join(cluster.folder, "profile")];
/** From the call that opens the device, until it has all that is saved. */
async function catchUp(folder: string) {
  const chromium = await launch(folder);
  const page = await chromium.open(server.url);
  await page.exposeFunction("confirmed", grant);
  const options = { name: "crew", cluster: cluster.text, gateway: server.url };
  const outcome = await page.evaluate(
    async ({ options, name, types }) => {
      const began = performance.now();
      const device = await tab.openDevice(options);
      const opened = performance.now();
      if ((await device.spaces()).length === 0) await confirmed(device.id);
      const space = await device.join(name, types);
      await space.sync();
      const [ended, { digest, bytesReceived }] = [performance.now(), await space.status()];
      await device.close();
      return { seconds: (ended - began) / 1000, opening: (opened - began) / 1000, digest, bytesReceived };
    },
    { options, name, types: SELECTED },
  );
  await chromium.kill();
  if (outcome.digest !== (await office.status()).digest) throw new Error("the digests differ");
  const [megabytes, seconds, opening] = [outcome.bytesReceived / 1e6, outcome.seconds, outcome.opening];
  return `${seconds.toFixed(2)} s, of which ${opening.toFixed(2)} s to open; ${megabytes.toFixed(1)} MB`;
}
console.log(`join on loopback: ${await catchUp(joined)}`);
const native = await open("native");
await grant(native.id);
await (await native.join(name, SELECTED)).sync();
await native.close();

for (let done = 0; done < CHANGES; done += 500) {
  const writes = types.flatMap(({ type, writes, creates, content, ids }) =>
    Array.from({ length: Math.round(writes * 500) }, (): Write => {
      // Zipf's law with the exponent 0.6.
      const change = ids[Math.floor(ids.length * Math.random() ** 2.5)]!;
      return Math.random() < creates ? { create: type, content: content() } : { change, content: content() };
    }),
  );
  await office.batch(writes);
}
await office.sync();

const [began, again] = [performance.now(), await open("native")];
await again.space(office.id).sync();
console.log(`return of Node.js on loopback: ${((performance.now() - began) / 1000).toFixed(2)} s`);
await again.close();

const served = join(
  site,
  "assets",
  (await readdir(join(site, "assets"))).find((file) => file.endsWith(".wasm"))!,
);
for (isThin of [false, true, true, true]) {
  for (const module of modules.length > 0 ? modules : [served]) {
    if (module !== served) await copyFile(module, served);
    await rm(profile, { recursive: true, force: true });
    await cp(joined, profile, { recursive: true, filter: (path) => !path.includes("Singleton") });
    console.log(`${isThin ? `return at ${MBIT_S} Mbit/s` : "return on loopback"}: ${await catchUp(profile)} ${module}`);
  }
}
server.stop();
await writer.close();
await cluster.stop();
