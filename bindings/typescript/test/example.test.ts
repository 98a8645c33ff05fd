// Plays a shift with two tablets in examples/crew-web. CREW_WEB names that folder. PICTURE names a file for a screenshot.

import { equal } from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, readFile, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { openDevice } from "instep";
import type { Locator, Page } from "playwright-core";
import { launch } from "./chromium.js";

/** A tab in the background draws once a second, and a click waits for that. */
const click = (target: Locator) =>
  target
    .page()
    .bringToFront()
    .then(() => target.click());
const press = (page: Page, name: string | RegExp) => click(page.getByRole("button", { name }).first());
const see = (page: Page, text: string | RegExp) => page.getByText(text).first().waitFor();
const seePicture = (page: Page, name: RegExp) =>
  page.getByRole("img", { name }).evaluate((image: HTMLImageElement) => image.decode());

async function tunnel(page: Page, isInside: boolean): Promise<void> {
  await click(page.getByRole("switch"));
  await see(page, isInside ? "Offline" : "In step");
}

async function tick(page: Page, count: number): Promise<void> {
  for (let step = 0; step < count; step++) {
    await click(page.getByRole("checkbox").nth(step));
    await page.getByRole("checkbox", { checked: true }).nth(step).waitFor();
  }
}

test("the crew's app", { timeout: 900_000 }, async (context) => {
  const data = await mkdtemp(join(tmpdir(), "crew-"));
  const start = join(process.env.CREW_WEB ?? "../../examples/crew-web", "start");
  const office = spawn(start, ["0"], {
    env: { ...process.env, CREW_DATA: data },
    stdio: ["ignore", "pipe", "inherit"],
  });
  const [ended, chromium] = [once(office, "exit"), await launch(join(data, "profile"))];
  context.after(async () => {
    office.kill();
    await Promise.all([ended, chromium.kill()]);
    await rm(data, { recursive: true, force: true, maxRetries: 20 });
  });
  const url = String(await Promise.race([once(office.stdout, "data"), ended])).match(/http[^,]+/)![0];
  const tablets = [await chromium.open(url), await chromium.open(`${url}?tablet=2`)] as const;
  const [one, two] = tablets;
  await one.setViewportSize({ width: 1180, height: 820 });

  // Both sign one order off in a tunnel, and give another different states.
  await press(one, "Renew rail clips");
  await tick(one, 4);
  await press(two, "Renew rail clips");
  await two.getByRole("checkbox", { checked: true }).nth(3).waitFor();
  for (const [page, state] of [[one, /^started$/] as const, [two, /^done$/] as const]) {
    await see(page, "In step");
    await tunnel(page, true);
    await press(page, /^Sign off$/);
    await see(page, "not saved yet");
    await press(page, "Replace cracked fishplate");
    await see(page, "WO-4101");
    await press(page, state);
    await page.getByRole("button", { name: state, pressed: true }).waitFor();
  }
  await tunnel(one, false);
  await tunnel(two, false);
  await see(two, "A sign off was refused");
  await press(two, "Discard");
  await two.getByText("refused").first().waitFor({ state: "detached" });

  await see(one, "Which state is right");
  equal(await one.getByRole("img").count(), 0);
  await press(one, "From the north");
  await seePicture(one, /north/);
  await tunnel(one, true);
  await tick(one, 2);
  await see(one, /\d unsaved/);
  if (process.env.PICTURE) {
    await see(one, "2 unsaved");
    await one.screenshot({ path: process.env.PICTURE });
  }
  await press(one, /started yours/);
  const drawn = await two.evaluate(() => document.createElement("canvas").toDataURL());
  const buffer = Buffer.from(drawn.split(",")[1]!, "base64");
  await one.locator("input[type=file]").setInputFiles({ name: "site.png", mimeType: "image/png", buffer });
  await seePicture(one, /Taken/);
  await tunnel(one, false);
  await press(two, /Taken at/);
  await seePicture(two, /Taken/);
  await two.getByRole("button", { name: "started", pressed: true }).waitFor();
  await two.getByText("Conflict").waitFor({ state: "detached" });

  // Another writer can put anything in a field.
  const cluster = await readFile(join(data, "cluster/cluster.toml"), "utf8");
  const other = await openDevice({ name: join(data, "other"), cluster });
  const headers = { "content-type": "application/json" };
  equal((await fetch(`${url}enrol`, { method: "POST", headers, body: JSON.stringify(other.id) })).status, 200);
  const [space, markup, odd] = [await other.join("north", "all"), "<b>Bold</b> & co", { toString: 1, valueOf: 1 }];
  await space.sync();
  await space.put("work_order", "odd", { title: markup, place: odd, due: "23:00", photos: { none: odd } });
  await space.put("sign_off", "odd", { tablet: odd, timeMs: odd });
  await space.sync();
  await other.close();
  await press(two, markup);
  await see(two, /^Signed off on .* at an unknown time/);

  // With the office and the cluster gone, it still opens, finds and writes.
  await one.evaluate(async () => void (await navigator.serviceWorker.ready));
  office.kill();
  await ended;
  await (await one.context().newCDPSession(one)).send("Network.clearBrowserCache");
  await one.reload();
  await one.getByRole("searchbox").fill("fishpl");
  await one.getByText("Renew rail clips").waitFor({ state: "detached" });
  await press(one, "Replace cracked fishplate");
  await seePicture(one, /north/);
  await press(one, /^done$/);
  await see(one, /\d unsaved/);
});
