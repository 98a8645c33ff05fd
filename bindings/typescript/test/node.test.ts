import { deepEqual, equal, rejects } from "node:assert/strict";
import { execFile } from "node:child_process";
import { once, setMaxListeners } from "node:events";
import { createReadStream } from "node:fs";
import { writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { promisify } from "node:util";
import { Worker } from "node:worker_threads";
import { type Device, openDevice } from "instep";
import { instep, startCluster } from "./cluster.js";
import { noise, outcomeOf, scenarios } from "./page/scenarios.js";

const timeout = 600_000;
const cluster = await startCluster();
after(() => cluster.stop());
setMaxListeners(0);

for (const [name, scenario] of Object.entries(scenarios)) {
  test(name, { timeout }, async (context) => {
    const [space, devices] = [await cluster.newSpace(), [] as Device[]];
    context.after(() => Promise.all(devices.map((device) => device.close())));
    await scenario({
      space,
      admin: (verb, ...words) => cluster.admin(verb, space, ...words),
      async open(name, options) {
        const device = await openDevice({ name: join(cluster.folder, space, name), cluster: cluster.text, ...options });
        devices.push(device);
        return device;
      },
    });
  });
}

test("a folder is an ordinary device's, and takes a file's stream", { timeout }, async () => {
  const options = { name: join(cluster.folder, "ordinary"), cluster: `\uFEFF${cluster.text.replaceAll("\n", "\r\n")}` };
  const [device, file] = [await openDevice(options), join(cluster.folder, "photo")];
  await rejects(openDevice(options), { code: "locked" });
  await writeFile(file, noise(200_000));
  await device.setPace("paused");
  const space = await device.join("offline", "all");
  const { id } = await space.create("photo", createReadStream(file));
  deepEqual(await (await space.payload(id))?.bytes(), noise(200_000));
  await device.close();
  equal(await instep("device", "id", options.name), device.id);
  await instep("verify", options.name);
});

test("a process lives for its open calls, and no longer", { timeout }, async () => {
  const options = { name: join(cluster.folder, "script"), cluster: cluster.text };
  const script = `const { openDevice } = await import("instep");
    const device = await openDevice(${JSON.stringify(options)});
    await device.setPace("paused");
    const space = await device.join("offline", "all");
    await space.create("note", {});
    console.log((await space.status()).unsaved);`;
  const run = async () => (await promisify(execFile)(process.execPath, ["--input-type=module", "-e", script])).stdout;
  deepEqual([await run(), await run()], ["1\n", "2\n"]);
});

test("a worker thread that is ended lets go of its folder", { timeout }, async ({ signal }) => {
  const options = { name: join(cluster.folder, "worker"), cluster: cluster.text };
  const script = `import("instep").then(async ({ openDevice }) => {
    const device = await openDevice(${JSON.stringify(options)});
    await device.setPace("paused");
    const space = await device.join("offline", "all");
    await space.watchStatus().next();
    require("node:worker_threads").parentPort.postMessage((await space.create("note", {})).id);
  });`;
  const worker = new Worker(script, { eval: true });
  const [id] = await once(worker, "message");
  await worker.terminate();
  let opening;
  while ((await outcomeOf((opening = openDevice(options)))) === "locked") await setTimeout(20, undefined, { signal });
  const device = await opening;
  equal((await (await device.join("offline", "all")).get(id)).state, "present");
  await device.close();
});
