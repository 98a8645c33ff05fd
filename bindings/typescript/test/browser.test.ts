// Nothing here is timed. A test waits for what should happen, and where something must not, for a later thing that should.

import { deepEqual, equal, notEqual, ok } from "node:assert/strict";
import { mkdtemp, readdir, readFile } from "node:fs/promises";
import { join } from "node:path";
import { after, describe, test } from "node:test";
import { fileURLToPath } from "node:url";
import { openDevice } from "instep";
import type { Page } from "playwright-core";
import { build, createServer } from "vite";
import { launch, serve } from "./chromium.js";
import { startCluster } from "./cluster.js";
import { hashOf, noise, scenarios } from "./page/scenarios.js";

const cluster = await startCluster();
after(() => cluster.stop());
const [root, outDir] = [fileURLToPath(new URL("../page", import.meta.url)), join(cluster.folder, "site")];
await build({ root, logLevel: "error", build: { outDir } });

/** A new space, site and browser profile, and a native device that shows what the cluster has. */
async function newWorld(atEnd: (step: () => unknown) => void) {
  const [name, site] = [await cluster.newSpace(), await serve(outDir, cluster.text)];
  const profile = await mkdtemp(join(cluster.folder, "profile-"));
  let chromium = await launch(profile);
  const native = await openDevice({ name: join(cluster.folder, name), cluster: cluster.text });
  atEnd(() => Promise.all([chromium.kill(), native.close(), site.stop()]));
  await cluster.admin("grant", name, native.id, "--role", "writer");
  const office = await native.join(name, "all");
  const granted = new Set<string>();
  return {
    name,
    site,
    office,
    profile,
    open: (url = site.url) => chromium.open(url),
    /** Opens the device in a tab, a new one by default, and joins the space. */
    async tab(offlineWrites = false, page?: Page) {
      page ??= await chromium.open(site.url);
      const options = { name: "crew", cluster: cluster.text, gateway: site.url, offlineWrites };
      const id = await page.evaluate(async (options) => (tab.device = await tab.openDevice(options)).id, options);
      if (!granted.has(id)) await cluster.admin("grant", name, id, "--role", "writer");
      granted.add(id);
      await page.evaluate(async (name) => {
        tab.space = await tab.device.join(name, ["work_order"], { onDemand: ["photo"] });
      }, name);
      return page;
    },
    async killAndRestart() {
      await chromium.kill();
      chromium = await launch(profile);
    },
    async assertSaved(ids: string[]) {
      await office.sync();
      for (const id of ids) equal((await office.get(id)).state, "present");
    },
  };
}

function browserTest(name: string, play: (world: Awaited<ReturnType<typeof newWorld>>) => Promise<void>): void {
  test(name, { timeout: 600_000 }, async (context) => play(await newWorld((step) => context.after(step))));
}

const devtools = (page: Page) => page.context().newCDPSession(page);
const create = (page: Page, title = "clip", crew = 1) =>
  page.evaluate(async (order) => (await tab.space.create("work_order", order)).id, { title, crew });
const sync = (page: Page) => page.evaluate(async () => (await tab.space.sync(), tab.space.status()));

/** Starts a write whose outcome is `tab.later`, and returns once it is stored. Says whether it has ended by then. */
function startWrite(page: Page): Promise<boolean> {
  return page.evaluate(async () => {
    const { unsaved: before } = await tab.space.status();
    let hasEnded = false;
    tab.later = tab.space.create("work_order", { title: "waiting" }).then(({ id }) => id);
    void tab.outcomeOf(tab.later).then(() => (hasEnded = true));
    await tab.until(tab.space.watchStatus(), ({ unsaved }) => unsaved > before);
    // These wait for an fsync and for a look at the storage, each later than the write's own.
    for (let round = 0; round < 3; round++) await tab.device.setPace("live").then(() => tab.space.status());
    return hasEnded;
  });
}

describe("in Chromium", { concurrency: 3 }, () => {
  for (const scenario of Object.keys(scenarios)) {
    browserTest(scenario, async ({ open, name: space }) => {
      const page = await open();
      await page.exposeFunction("admin", (verb: string, ...words: string[]) => cluster.admin(verb, space, ...words));
      // With no gateway, so straight to the nodes' own ports.
      await page.evaluate(
        ({ scenario, space, cluster }) =>
          tab.scenarios[scenario]!({ space, admin, open: (name, more) => tab.openDevice({ name, cluster, ...more }) }),
        { scenario, space, cluster: cluster.text },
      );
    });
  }

  browserTest("tabs share one device, and each takes over in turn", async (world) => {
    const [first, second, third, last] = [await world.tab(), await world.tab(), await world.tab(), await world.tab()];
    const idOf = (page: Page) => page.evaluate(() => tab.device.id);
    equal(new Set(await Promise.all([first, second, third, last].map(idOf))).size, 1);
    await last.evaluate(() => tab.space.keepTable("work_order").then(tab.draw));
    const ids = [await create(first, "a"), await create(second, "b")];
    await last.getByText("crew 1: a,b; 0").waitFor();
    await last.getByTitle("InstepError").waitFor();

    world.site.cut(true);
    equal(await startWrite(last), false);
    await first.close();
    world.site.cut(false);
    // A write to a leader that has gone would be unconfirmed, so each tab first makes a call that can be repeated.
    await sync(third);
    ids.push((await last.evaluate(() => tab.later)) as string, await create(third, "c"));
    await second.evaluate(() => tab.device.close());
    await sync(third);
    ids.push(await create(third, "d"));
    // Chromium does not freeze a tab that is being driven, so this is only the notice of that.
    const tell = (event: string) => third.evaluate((event) => document.dispatchEvent(new Event(event)), event);
    await Promise.all([last.waitForEvent("worker"), tell("freeze")]);
    await sync(last);
    ids.push(await create(last, "e", 2));
    await last.getByText("crew 1: a,b,c,d; 0").click();
    await last.getByText("crew 2: e; 0").waitFor();
    await tell("resume");
    ids.push(await create(third));
    await world.assertSaved(ids);
    equal((await world.office.status()).present, ids.length);
  });

  browserTest("a write that a closing tab cuts short is unconfirmed, and is never made twice", async (world) => {
    const [leader, other] = [await world.tab(true), await world.tab(true)];
    await other.evaluate(() => {
      const write = (at: number) => tab.outcomeOf(tab.space.create("work_order", { title: `${at}` }));
      tab.later = Promise.all(Array.from({ length: 2000 }, (_, at) => write(at)));
    });
    await leader.close();
    const outcomes = (await other.evaluate(() => tab.later)) as string[];
    await sync(other);
    await world.office.sync();
    await world.office.keepTable("work_order");
    const { rows } = await world.office.query<{ at: string }>("SELECT value->>'title' AS at FROM work_order");
    const saved = new Set(rows.map(({ at }) => Number(at)));
    equal(saved.size, rows.length);
    outcomes.forEach((outcome, at) => ok(outcome === "done" ? saved.has(at) : outcome === "unconfirmed", outcome));
  });

  for (const offlineWrites of [false, true]) {
    browserTest(`kills lose no confirmed write, with offline writes ${offlineWrites ? "on" : "off"}`, async (world) => {
      const ids: string[] = [];
      world.site.cut(offlineWrites);
      for (let round = 1; round <= 4; round++) {
        const [page, enough] = [await world.tab(offlineWrites), ids.length + 15 * round];
        await new Promise<void>((resolve, reject) => {
          const write = () =>
            page.evaluate(async () => {
              await tab.space.keepTable("work_order");
              const writer = async (type: "work_order" | "photo", content: Uint8Array | { title: string }) => {
                for (;;) await confirmed((await tab.space.create(type, content)).id);
              };
              const reader = tab.until(tab.space.watch("SELECT count(*) FROM work_order"), () => false);
              await Promise.all([writer("work_order", { title: "clip" }), writer("photo", tab.noise(90_000)), reader]);
            });
          const onConfirmed = (id: string) => void (ids.push(id) >= enough && resolve());
          page.exposeFunction("confirmed", onConfirmed).then(write).catch(reject);
        });
        await world.killAndRestart();
      }
      if (!offlineWrites) await world.assertSaved(ids);
      world.site.cut(false);
      const page = await world.tab();
      const { digest, byType } = await sync(page);
      await world.assertSaved(ids);
      equal(digest, (await world.office.status()).digest);
      const { rows } = await page.evaluate(() => tab.space.query("SELECT count(*) AS count FROM work_order"));
      deepEqual(rows, [{ count: byType.work_order?.present }]);
    });
  }

  browserTest("without a network only offline writes are confirmed, and all are saved later", async (world) => {
    const [careful, offline] = [await world.tab(), await world.tab(true)];
    await sync(careful);
    world.site.cut(true);
    const ids = [await create(offline)];
    equal(await startWrite(careful), false);
    await offline.evaluate(() => tab.until(tab.space.watchStatus(), (it) => !it.connected && it.problem !== null));
    await world.office.waitSaved(await world.office.create("work_order", { title: "meanwhile" }));
    world.site.cut(false);
    ids.push((await careful.evaluate(() => tab.later)) as string);
    await world.assertSaved(ids.slice(1));
    equal((await sync(offline)).present, 3);
    await world.assertSaved(ids);
  });

  browserTest("a full quota fails a photo, takes small writes, and loses nothing", async (world) => {
    const page = await world.open();
    const [session, origin] = [await devtools(page), world.site.url];
    await session.send("Storage.overrideQuotaForOrigin", { origin, quotaSize: 40 << 20 });
    await sync(await world.tab(true, page));
    world.site.cut(true);
    const photos = await page.evaluate(async () => {
      const ids = [];
      for (let outcome = "done"; ids.length < 100;) {
        const photo: Promise<{ id: string }> = tab.space.create("photo", tab.noise(1 << 20, ids.length));
        if ((outcome = await tab.outcomeOf(photo)) !== "done") return { ids, outcome };
        ids.push((await photo).id);
      }
    });
    equal(photos?.outcome, "storage_full");
    ok(photos.ids.length > 10);
    const ids = [...photos.ids, await create(page)];
    await page.reload();
    await world.tab(true, page);
    ids.push(await create(page));
    world.site.cut(false);
    await sync(page);
    await world.assertSaved(ids);
    for (const [at, id] of photos.ids.entries()) {
      equal(await hashOf(await (await world.office.payload(id))!.bytes()), await hashOf(noise(1 << 20, at)));
    }
    // Saved photos leave the device, which makes room again.
    await page.evaluate(async () => {
      while ((await tab.outcomeOf(tab.space.create("photo", tab.noise(5 << 20)))) !== "done") await tab.space.sync();
    });
  });

  browserTest("once the storage is cleared, no write is confirmed until it is saved", async (world) => {
    const [leader, other] = [await world.tab(true), await world.tab()];
    const [device, ids] = [await leader.evaluate(() => tab.device.id), [await create(other)]];
    equal((await sync(leader)).storage.cleared, false);
    const clearing = { origin: world.site.url, storageTypes: "all" };
    await (await devtools(leader)).send("Storage.clearDataForOrigin", clearing);
    world.site.cut(true);
    equal(await startWrite(leader), false);
    equal(await other.evaluate(async () => (await tab.space.status()).storage.cleared), true);
    world.site.cut(false);
    ids.push((await leader.evaluate(() => tab.later)) as string);
    await world.assertSaved(ids);

    world.site.cut(true);
    equal(await startWrite(other), false);
    await leader.close();
    equal(await other.evaluate(() => tab.outcomeOf(tab.later)), "unconfirmed");
    equal(await other.evaluate(() => tab.outcomeOf(tab.space.status())), "storage_cleared");
    world.site.cut(false);
    await world.tab(false, other);
    notEqual(await other.evaluate(() => tab.device.id), device);
    equal((await sync(other)).present, ids.length);
  });

  browserTest("an erased object leaves the browser's files", async (world) => {
    const [page, secret] = [await world.tab(), "Xq7secretZk9"];
    const isOnDisk = async () => {
      const folder = join(world.profile, "Default", "File System");
      const read = (name: string) => readFile(join(folder, name)).catch(() => Buffer.of());
      const files = await Promise.all((await readdir(folder, { recursive: true })).map(read));
      return files.some((bytes) => bytes.includes(secret));
    };
    const [id] = [await create(page, secret), await create(page)];
    await page.evaluate(() => tab.space.keepTable("work_order", { search: ["title"] }));
    ok(await isOnDisk());
    await cluster.admin("erase", world.name, id, "--yes");
    await sync(page);
    while (await isOnDisk()) await new Promise((resolve) => setTimeout(resolve, 500));
    equal((await page.evaluate(() => tab.space.query("SELECT id FROM work_order"))).rows.length, 1);
  });

  browserTest("it works in Vite's server for development too", async (world) => {
    const cacheDir = join(cluster.folder, "vite");
    const vite = await createServer({ root, cacheDir, logLevel: "error", server: { host: "127.0.0.1", port: 0 } });
    try {
      const page = await world.open((await vite.listen()).resolvedUrls?.local[0]);
      await world.assertSaved([await create(await world.tab(false, page))]);
    } finally {
      await vite.close();
    }
  });
});
