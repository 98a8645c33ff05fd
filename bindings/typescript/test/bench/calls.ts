// Times the main calls in both hosts: node test/out/bench/calls.js OBJECTS

import { join } from "node:path";
import { launch, serve } from "../chromium.js";
import { timeCalls } from "../page/timing.js";
import { below, setUp, text } from "./loading.js";

const objects = Number(process.argv[2] ?? 1000);
const { cluster, name, site, grant, open, writer, office } = await setUp();
for (let done = 0; done < objects; done += 1000) {
  const order = (at: number) => ({ title: text(30), crew: (done + at) % (objects / 50), notes: text(70 + below(400)) });
  await office.batch(Array.from({ length: 1000 }, (_, at) => ({ create: "work_order", content: order(at) })));
}
await office.sync();
await writer.close();

const [server, chromium] = [await serve(site, cluster.text), await launch(join(cluster.folder, "profile"))];
const page = await chromium.open(server.url);
const options = { name: "crew", cluster: cluster.text, offlineWrites: true };
const openInPage = () => page.evaluate(async (options) => (tab.device = await tab.openDevice(options)).id, options);
await grant(await openInPage());
const inBrowser = await page.evaluate((name) => tab.timeCalls(tab.device, name), name);
await page.reload();
let began = performance.now();
await openInPage();
inBrowser["open"] = performance.now() - began;
await chromium.kill();
server.stop();

let device = await open("crew");
await grant(device.id);
const inNode = await timeCalls(device, name);
await device.close();
began = performance.now();
device = await open("crew");
inNode["open"] = performance.now() - began;
await device.close();

console.log(`| ms, with ${objects} objects | Node.js | Chromium |\n|---|---|---|`);
const shown = (ms = NaN) => Number(ms.toPrecision(2));
for (const call of Object.keys(inNode)) console.log(`| ${call} | ${shown(inNode[call])} | ${shown(inBrowser[call])} |`);
await cluster.stop();
