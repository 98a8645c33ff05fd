// The main calls, timed in whichever host runs this.

import type { Device } from "instep";
import { noise, type Schema, until } from "./scenarios.js";

async function timed(work: () => Promise<unknown>): Promise<number> {
  const began = performance.now();
  await work();
  return performance.now() - began;
}

async function median(times: number, work: (round: number) => Promise<unknown>): Promise<number> {
  const all = [];
  for (let round = 0; round < times; round++) all.push(await timed(() => work(round)));
  return all.sort((a, b) => a - b)[times >> 1]!;
}

/** Joins a space of work orders, 50 to a crew, and gives the milliseconds of each call. The device has offline writes. */
export async function timeCalls(device: Device, name: string): Promise<Record<string, number>> {
  const space = await device.join<Schema>(name, ["work_order"], { onDemand: ["photo"] });
  const times: Record<string, number> = { "first sync": await timed(() => space.sync()) };
  times["make a table"] = await timed(() => space.keepTable("work_order", { indexes: [["crew"]], search: ["title"] }));
  const ids = (await space.list({ type: "work_order" })).items.map(({ id }) => id);
  const today = "SELECT id, value FROM work_order WHERE value->>'crew' = ?";
  const photo = noise(3_000_000);
  times["get"] = await median(500, (round) => space.get(ids[round]!));
  times["list 1,000"] = await median(20, () => space.list({ type: "work_order" }));
  times["query, 50 rows"] = await median(200, (round) => space.query(today, [round % 20]));
  times["text search"] = await median(50, () => space.query("SELECT id FROM work_order_search('clip') LIMIT 50"));
  times["create"] = await median(200, () => space.create("work_order", { title: "new" }));
  times["change"] = await median(200, (round) => space.change(ids[round]!, { title: "changed" }));
  times["change, saved"] = await median(200, async (at) => space.waitSaved(await space.change(ids[at]!, { crew: at })));
  times["1,000 creates at once"] = await median(3, () =>
    Promise.all(ids.map(() => space.create("work_order", { title: "many" }))),
  );
  await space.sync();
  const live = space.watch<{ id: string }>(today, [-1]);
  await live.next();
  const shown = [];
  for (const id of ids.slice(0, 31)) {
    await new Promise((resolve) => setTimeout(resolve, 100));
    const show = async () => {
      void space.change(id, { crew: -1 });
      while (!(await live.next()).value?.rows.some((row) => row.id === id));
    };
    shown.push(await timed(show));
  }
  await live.return();
  times["change, to a live query"] = shown.sort((a, b) => a - b)[15]!;
  await device.setPace("paused");
  const photos: string[] = [];
  times["store 3 MB"] = await median(7, async () => photos.push((await space.create("photo", photo)).id));
  times["read 3 MB"] = await median(7, async (round) => (await space.payload(photos[round]!))?.bytes());
  await device.setPace("live");
  await until(space.watchStatus(), ({ inStep }) => inStep);
  return times;
}
