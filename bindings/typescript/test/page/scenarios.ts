// What has to hold in both hosts. Nothing here is timed: a scenario that waits in vain ends at its test's limit.

import { type Device, type ErrorCode, InstepError, objectOf, type Space, type TableRow } from "instep";

export interface Order {
  title: string;
  crew?: number;
  site?: { km?: number; line_name?: string };
}
export interface Schema {
  work_order: Order;
  photo: never;
}

/** A new space, and the means to get devices for it. */
export interface World {
  space: string;
  open(name: string, options?: { offlineWrites?: boolean; cluster?: string }): Promise<Device>;
  /** Runs `instep space VERB SPACE …`. */
  admin(verb: string, ...words: string[]): Promise<unknown>;
}

function sorted(value: unknown): string {
  const sort = (_: string, it: unknown) =>
    it?.constructor === Object ? Object.fromEntries(Object.entries(it).sort(([a], [b]) => (a < b ? -1 : 1))) : it;
  return JSON.stringify(value, sort);
}

function same<T>(found: T, expected: NoInfer<T>): void {
  if (sorted(found) !== sorted(expected)) throw new Error(`found ${sorted(found)}, and not ${sorted(expected)}`);
}

/** The code of an `InstepError`, or the name of any other. */
export async function outcomeOf(call: Promise<unknown>): Promise<ErrorCode | "done" | (string & {})> {
  return call.then(
    () => "done",
    (error: Error) => (error instanceof InstepError ? error.code : error.name),
  );
}

export async function until<T>(items: AsyncIterable<T>, isAwaited: (item: T) => boolean): Promise<T> {
  for await (const item of items) if (isAwaited(item)) return item;
  throw new Error("it has ended");
}

export function noise(length: number, seed = 1): Uint8Array<ArrayBuffer> {
  let state = seed;
  return new Uint8Array(length).map(() => (state = (Math.imul(state, 1664525) + 1013904223) | 0) >>> 24);
}

export async function hashOf(bytes: Uint8Array<ArrayBuffer> | ArrayBuffer): Promise<string> {
  return new Uint8Array(await crypto.subtle.digest("SHA-256", bytes)).join();
}

async function member(world: World, name: string, offlineWrites = true): Promise<[Space<Schema>, Device]> {
  const device = await world.open(name, { offlineWrites });
  await world.admin("grant", device.id, "--role", "writer");
  const space = await device.join<Schema>(world.space, ["work_order"], { onDemand: ["photo"] });
  await space.sync();
  return [space, device];
}

export const scenarios: Record<string, (world: World) => Promise<void>> = {
  async "two devices agree, and show a conflict"(world) {
    const [[one, first], [other, second]] = [await member(world, "one"), await member(world, "other")];
    const value = { title: "Räl 🛤", site: { km: 1.5, line_name: "up" } };
    const { id, change } = await one.create("work_order", value);
    await one.sync();
    const shown = await other.fetch<Order>(id);
    const entry = { id, type: "work_order", state: "present" as const, heads: [change], heldHeads: [change] };
    same(shown, { ...entry, pinned: false, deleted: false, value, conflicts: [] });
    same(await other.list({ type: "work_order" }), { items: [{ ...entry, pinned: false }], next: null });
    await one.waitSaved(await one.edit(await one.get<Order>(id), { crew: 1, site: { km: null } }));
    await other.waitSaved(await other.edit(shown, { crew: 2 }));
    await Promise.all([one.sync(), other.sync()]);
    const [conflicted] = (await one.conflicted<Order>()).items;
    same(conflicted?.value?.site, { line_name: "up" });
    const sides = conflicted?.conflicts.map(({ path, values }) => [path, values.map((it) => it.author).sort()]);
    same(sides, [["/crew", [first.id, second.id].sort()]]);
    const kinds = (await one.history(id)).items.map(({ kind }) => kind);
    same(kinds, ["root", "patch", "patch", "patch"]);
    same((await one.history(id, { since: [change], limit: 1 })).items.length, 1);
    const { digest, byType, role, types, onDemand } = await one.status();
    same(
      [digest, byType.work_order, role, types, onDemand],
      [(await other.status()).digest, { present: 1, pending: 0, skipped: 0 }, "writer", ["work_order"], ["photo"]],
    );
    await one.delete(id);
    same(await outcomeOf(one.change(id, { crew: 3 })), "deleted");
    same((await one.changed()).items[0]?.deleted, true);
  },

  async "keys, names and batches"(world) {
    const [space] = await member(world, "one", false);
    const keyed = () => space.create("work_order", { title: "once" }, { key: "k" });
    same(await keyed(), await keyed());
    same(await outcomeOf(space.create("work_order", { title: "other" }, { key: "k" })), "key_reused");
    const put = await space.put("work_order", "WO-1", { title: "a", crew: 1 });
    same(put.id, await space.namedId("work_order", "WO-1"));
    await space.change<Order>(put.id, { crew: 2 });
    const rows = new Map([
      ["WO-1", { title: "a", crew: 1 }],
      ["WO-2", { title: "b", crew: 1 }],
    ]);
    const puts = (await space.putAll("work_order", rows)).map(({ unchanged, overridden }) => [unchanged, overridden]);
    same(puts, [
      [true, ["/crew"]],
      [false, []],
    ]);
    const bad = space.batch([{ create: "work_order", content: { title: "c" } }, { delete: "0".repeat(63) + "1" }]);
    same(await outcomeOf(bad), "not_found");
    const { present, unsaved } = await space.status();
    same([present, unsaved], [3, 0]);
  },

  async "writes to one object keep their order, and what they were given"(world) {
    const [space] = await member(world, "one");
    const { id } = await space.create("work_order", { title: "count" });
    const patch = { crew: 0 };
    await Promise.all(Array.from({ length: 100 }, (_, crew) => space.change(id, Object.assign(patch, { crew }))));
    const changes = (await space.history(id)).items.slice(2);
    const read = async ({ id: change }: { id: string }) => (await (await space.payload(id, { change }))!.blob()).text();
    same(
      await Promise.all(changes.map(read)),
      Array.from({ length: 100 }, (_, crew) => `{"crew":${crew}}`),
    );
  },

  async "bytes are written as they were at the call, and a stream only once"(world) {
    const [space, device] = await member(world, "one");
    await device.setPace("paused");
    const valuesIn = async (written: Promise<{ id: string }>) => {
      const bytes = await (await space.payload((await written).id))!.bytes();
      return [bytes.length, ...new Set(bytes)];
    };
    const buffer = new Uint8Array(2_500_000);
    const writes = [1, 2, 3].map((value) => space.create("photo", buffer.fill(value)));
    structuredClone(buffer, { transfer: [buffer.buffer] });
    same(
      await Promise.all(writes.map(valuesIn)),
      [1, 2, 3].map((value) => [2_500_000, value]),
    );
    const stream = (async function* () {
      yield Uint8Array.of(7);
    })();
    same(await valuesIn(space.create("photo", stream)), [1, 7]);
    same(await outcomeOf(space.create("photo", stream)), "invalid");
  },

  async "a sync covers the writes that were called before it, and pins keep their order"(world) {
    const [[space], [other]] = [await member(world, "one"), await member(world, "other")];
    const { id } = await space.create("work_order", { title: "count" });
    const [photo, stop] = [await space.create("photo", noise(10)), new AbortController()];
    const open = outcomeOf(space.create("photo", new ReadableStream(), { signal: stop.signal }));
    const writes = Array.from({ length: 100 }, (_, crew) => space.change(id, { crew }));
    await space.sync();
    same((await other.fetch<Order>(id)).value?.crew, 99);
    await Promise.all(writes);
    stop.abort();
    same(await open, "AbortError");
    await other.sync();
    for (let round = 0; round < 20; round++) {
      await Promise.all([other.pin(photo.id), other.unpin(photo.id)]);
      same((await other.get(photo.id)).pinned, false);
      await Promise.all([other.pin(photo.id), other.unpin(photo.id), other.fetch(photo.id)]);
      same((await other.get(photo.id)).pinned, true);
    }
  },

  async "tables, searches and live queries, also after a restart"(world) {
    const [[office], [space, device]] = [await member(world, "office"), await member(world, "crew")];
    const order = (at: number) => ({ create: "work_order" as const, content: { title: `clip ${at}`, crew: at % 10 } });
    await office.batch(Array.from({ length: 3000 }, (_, at) => order(at)));
    await office.sync();
    await space.sync();
    await space.keepTable("work_order", { indexes: [["crew"]], search: ["title"] });
    const counting = "SELECT count(*) AS crew_count FROM work_order WHERE value->>'crew' = ?";
    const counts = space.watch<{ crew_count: number }>(counting, [7]);
    same((await counts.next()).value, { rows: [{ crew_count: 300 }], complete: true });
    await office.create("work_order", { title: "fishplate", crew: 7 });
    await until(counts, ({ rows }) => rows[0]?.crew_count === 301);
    await device.close();
    const again = (await world.open("crew")).space<Schema>(space.id);
    const search = "SELECT o.* FROM work_order_search('fishpl*') JOIN work_order AS o USING (id)";
    const [found] = (await again.query<TableRow>(search)).rows.map(objectOf<Order>);
    same([found?.value, found?.unsaved], [{ title: "fishplate", crew: 7 }, false]);
    await again.edit(found!, { crew: 8 });
    same((await again.query(counting, [7])).rows, [{ crew_count: 300 }]);
    same(await outcomeOf(again.query("DELETE FROM work_order")), "invalid");
    same(await outcomeOf(again.query("SELECT 1 AS a, 2 AS a")), "invalid");
    same(await outcomeOf(again.watch("SELECT * FROM absent").next()), "invalid");
    same((await again.query(`SELECT ${"(1 + ".repeat(400)}1${")".repeat(400)} AS sum`)).rows, [{ sum: 401 }]);
    await again.dropTable("work_order");
    same(await outcomeOf(again.query(counting, [7])), "invalid");
  },

  async "payloads stream in and out, and come on demand"(world) {
    const [[crew], [office]] = [await member(world, "crew", false), await member(world, "office")];
    const large = noise(3_500_001);
    async function* parts() {
      for (let at = 0; at < large.length; at += 9999) yield large.subarray(at, at + 9999);
    }
    const sources = [large, large.buffer, new Blob([large]), new Blob([large]).stream(), parts()];
    for (const source of [...sources, large.subarray(5, 9), new Blob([])]) {
      const expected = sources.includes(source) ? large : source instanceof Blob ? noise(0) : large.slice(5, 9);
      const { id } = await crew.create("photo", source);
      await office.sync();
      same((await office.get(id)).state, "skipped");
      await office.fetch(id);
      const payload = (await office.payload(id))!;
      const copies = [await payload.bytes(), await new Response(payload.stream()).arrayBuffer()];
      same(await Promise.all(copies.map(hashOf)), Array(2).fill(await hashOf(expected)));
      await office.unpin(id);
    }
    async function* failing() {
      yield large;
      throw new RangeError("the camera has failed");
    }
    same(await outcomeOf(crew.create("photo", failing())), "RangeError");
    same((await crew.list({ type: "photo" })).items.length, 7);
  },

  async "a signal ends any wait, and so does closing"(world) {
    const [space, device] = await member(world, "one");
    await space.keepTable("work_order");
    await device.setPace("paused");
    const written = await space.create("work_order", { title: "waiting" });
    const waitsOf = async (signal?: AbortSignal) => {
      const rows = space.watch("SELECT 1 FROM work_order", [], { signal });
      await rows.next();
      const events = until(await space.events({ signal }), () => false);
      const saves = Array.from({ length: 500 }, () => space.waitSaved(written, { signal }));
      const statuses = until(space.watchStatus({ signal }), () => false);
      return [rows.next(), events, statuses, space.sync({ signal }), ...saves].map(outcomeOf);
    };
    const stop = new AbortController();
    const [aborted, closed] = [await waitsOf(stop.signal), await waitsOf()];
    aborted.push(outcomeOf(space.create("photo", new ReadableStream(), { signal: stop.signal })));
    await space.change(written.id, { title: "not held up" });
    stop.abort();
    same([...new Set(await Promise.all(aborted))], ["AbortError"]);
    same(await outcomeOf(space.create("work_order", { title: "never" }, { signal: stop.signal })), "AbortError");
    same((await space.unsaved()).items.length, 2);
    await device.close();
    same([...new Set(await Promise.all([...closed, outcomeOf(space.status())]))], ["closed"]);
  },

  async "closing tells each write the truth"(world) {
    const [space, device] = await member(world, "one");
    const write = (at: number) => outcomeOf(space.put("work_order", `${at}`, { title: "late" }));
    const before = Array.from({ length: 100 }, (_, at) => write(at));
    const queued = [1, 2, 3].map((crew) => space.put("work_order", "0", { title: "late", crew }));
    before.push(...[...queued, space.create("work_order", new Blob([noise(2_000_000)]))].map(outcomeOf));
    const open = outcomeOf(space.create("photo", new ReadableStream()));
    const [closing, after] = [device.close(), write(100)];
    await closing;
    same([...new Set(await Promise.all(before)), await after, await open], ["done", "closed", "closed"]);
    const again = (await world.open("one")).space(space.id);
    same([(await again.status()).present, (await again.get<Order>((await queued[0]!).id)).value?.crew], [101, 3]);
  },

  async "a refusal is told, listed and retried"(world) {
    const [space, device] = await member(world, "one", false);
    await device.setPace("paused");
    const [events, write] = [await space.events(), outcomeOf(space.create("work_order", { title: "late" }))];
    await until(space.watchStatus(), ({ unsaved }) => unsaved === 1);
    await world.admin("revoke", device.id);
    await device.setPace("live");
    same(await write, "refused");
    // It is in doubt if a node has been slow to answer the first offer.
    const { inDoubt } = (await until(events, ({ event }) => event === "refused")) as { inDoubt: boolean };
    const [nonce, request] = [await device.signInNonce(), await device.enrolmentRequest("token")];
    same([nonce === (await device.signInNonce()), request.includes(device.id)], [false, true]);
    const listed = (await space.refused()).items.map((it) => [it.type, it.inDoubt, it.reason.includes("in doubt")]);
    same(listed, [["work_order", inDoubt, inDoubt]]);
    same(await outcomeOf(space.leave()), "unsaved_writes");
    await world.admin("grant", device.id, "--role", "writer", "--reinstate");
    await device.wake();
    await until(space.watchStatus(), ({ inStep, role }) => inStep && role === "writer");
    await space.retryRefused();
    same(await space.sync(), { refused: [] });
    await space.leave();
    same(await device.spaces(), []);
  },

  async "a colleague countersigns what is not saved yet"(world) {
    const [[author, device], [colleague]] = [await member(world, "one"), await member(world, "other")];
    await device.setPace("paused");
    const { id, change } = await author.create("work_order", { title: "clip", site: { line_name: "up" } });
    await author.create("photo", noise(1_500_000));
    const [bundle, events] = [await author.share(["work_order", "photo"]), await colleague.events()];
    same(await outcomeOf(colleague.receive(bundle.subarray(0, 500))), "invalid");
    same(await colleague.receive(bundle), 2);
    await until(events, ({ event }) => event === "proposals");
    const [orders, [photo]] = [await colleague.proposals<Order>("work_order"), await colleague.proposals("photo")];
    same([orders[0]?.author, orders[0]?.value?.site], [device.id, { line_name: "up" }]);
    const pixels = await (await colleague.proposedPayload(photo!.bytes!)).bytes();
    same(await hashOf(pixels), await hashOf(noise(1_500_000)));
    const { value } = await colleague.get((await colleague.countersign("work_order", orders, { title: "seen" })).id);
    same(await colleague.countersigned(value), [{ object: id, change, state: "proposed" }]);
    await device.setPace("live");
    await author.sync();
    await colleague.sync();
    same(await colleague.countersigned(value), [{ object: id, change, state: "saved" }]);
  },

  async "bad input gets an error that names its cause"(world) {
    same(await outcomeOf(world.open("one", { cluster: "no cluster" })), "invalid");
    const [space, device] = await member(world, "one");
    const loose = device.space(space.id);
    same(loose === device.space(space.id), true);
    const calls = [
      loose.get("nonsense"),
      loose.create("work_order", { crew: NaN }),
      loose.create("work_order", { tags: new Set([1]) }),
      loose.create("work_order", { photo: noise(1) }),
      loose.create("work_order", { due: new Date("never") }),
      loose.create("work_order", { cause: new Error("lost") }),
      loose.create("work_order", { photo: Object.assign(noise(1), { toJSON: () => ({ type: "Buffer" }) }) }),
      loose.create("work_order", undefined),
      loose.edit({ id: "0".repeat(63) + "1" } as never, {}),
      loose.query("SELECT sqrt(4)"),
      loose.create("", {}),
      loose.list({ limit: 0 }),
      loose.list({ limit: -1 }),
      loose.changed({ after: "nonsense" }),
      device.join(world.space, "work_order" as never),
    ];
    same(await Promise.all(calls.map(outcomeOf)), Array(calls.length).fill("invalid"));
    same(await outcomeOf(loose.create("drawing", {})), "type_not_selected");
    // @ts-expect-error The schema has no such field.
    await space.create("work_order", { title: "typed", colour: "red" });
    same((await space.status()).present, 1);
  },
};
