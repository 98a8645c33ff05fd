import { type Calls, encode, type Sending, unlessAborted } from "./calls.js";
import { closed, InstepError } from "./error.js";
import { Payload, Uploads } from "./payloads.js";
import type { Turns } from "./turns.js";
import type * as t from "./types.js";

const LIMIT = 1000;

interface Table {
  columns: string[];
  rows: t.Cell[][];
  complete: boolean;
}

/** What the spaces of one device share. @internal */
export interface Shared {
  calls: Calls;
  offlineWrites: boolean;
  turns: Turns;
  /** The writes that have been called and are not stored yet. */
  writing: Map<Promise<unknown>, Uploads | undefined>;
  isClosing: boolean;
}

/**
 * A space that the device has joined. `Schema` gives the value of each type.
 *
 * A write resolves once it is saved on two nodes, or with `offlineWrites` once it is stored here. Reads show it from then on at
 * the latest. Changes to one object take effect in the order of their calls, and so do puts under one name, and pins.
 */
export class Space<Schema = t.AnySchema> {
  readonly id: string;
  readonly #shared: Shared;

  /** @internal */
  constructor(shared: Shared, id: string) {
    this.#shared = shared;
    this.id = id;
  }

  /** Starts an object. A `key` makes the call safe to repeat: it then gives the same object again, and writes nothing. */
  async create<Type extends keyof Schema & string>(
    type: Type,
    content: Schema[Type] | t.Bytes,
    { key, ...options }: { key?: string } & t.CallOptions = {},
  ): Promise<t.Written> {
    if (key === undefined) return only(this.batch([{ create: type, content } as t.Write<Schema>], options));
    const uploads = new Uploads(this.#shared.calls, this.id);
    const json = this.#encode({ createKeyed: { type, key, content: uploads.content(content) } });
    return only(this.#write(json, [], uploads, { ...options, isRepeatable: uploads.isEmpty }));
  }

  /** Changes an object as it was shown. If a change that has arrived since writes the same field, that is a conflict. */
  async edit<T>(
    shown: t.Shown<T>,
    content: t.Patch<NoInfer<T>> | t.Bytes,
    options?: t.CallOptions,
  ): Promise<t.Written> {
    if (!Array.isArray(shown?.heldHeads)) throw new InstepError("invalid", "edit takes what get or objectOf has given");
    return only(this.batch([{ change: shown.id, parents: shown.heldHeads, content: content as object }], options));
  }

  /** Changes an object as it is now. That overwrites, with no conflict, whatever has arrived since the app read it. */
  change<T = object>(id: string, content: t.Patch<NoInfer<T>> | t.Bytes, options?: t.CallOptions): Promise<t.Written> {
    return only(this.batch([{ change: id, content: content as object }], options));
  }

  delete(id: string, options?: t.CallOptions): Promise<t.Written> {
    return only(this.batch([{ delete: id }], options));
  }

  /** Makes all of the writes or none. */
  async batch(writes: readonly t.Write<Schema>[], options?: t.CallOptions): Promise<t.Written[]> {
    const uploads = new Uploads(this.#shared.calls, this.id);
    const objects: string[] = [];
    const requests = (writes as t.Write[]).map((write) => {
      if ("create" in write) return { create: { type: write.create, content: uploads.content(write.content) } };
      objects.push("delete" in write ? write.delete : write.change);
      if ("delete" in write) return { change: { id: write.delete, content: "tombstone" } };
      return { change: { id: write.change, parents: write.parents, content: uploads.content(write.content) } };
    });
    const json = this.#encode({ batch: { writes: requests } });
    return this.#write(json, objects, uploads, { ...options, isRepeatable: false });
  }

  /**
   * Starts or updates the object with this type and name, which has the same id on every device. Only the fields that differ from
   * the earlier puts are written, so putting a row again undoes no edit. With `overwrite` it does.
   */
  async put<Type extends keyof Schema & string>(
    type: Type,
    name: string,
    row: Schema[Type],
    { overwrite = false, ...options }: { overwrite?: boolean } & t.CallOptions = {},
  ): Promise<t.PutRow> {
    const json = this.#encode({ put: { type, name, row, overwrite } });
    return only(this.#write<t.PutRow>(json, [`${type}/${name}`], undefined, options));
  }

  /** `put` for each name and row, as one batch. A deleted object does not fail the others. */
  async putAll<Type extends keyof Schema & string>(
    type: Type,
    named: Iterable<readonly [string, Schema[Type]]>,
    { overwrite = false, ...options }: { overwrite?: boolean } & t.CallOptions = {},
  ): Promise<t.PutRow[]> {
    const rows = [...named];
    const objects = rows.map(([name]) => `${type}/${name}`);
    return this.#write(this.#encode({ putAll: { type, rows, overwrite } }), objects, undefined, options);
  }

  /** The id of the object with this type and name, whether or not it exists. */
  namedId(type: keyof Schema & string, name: string): Promise<string> {
    return this.#call({ namedId: { type, name } });
  }

  /** Resolves once these writes are on two nodes, and rejects if one is refused. */
  async waitSaved(written: t.Written | readonly t.Written[], options?: t.CallOptions): Promise<void> {
    const all = ([written].flat() as Partial<t.PutRow>[]).filter((write) => !write.passedOver);
    await this.#call({ waitSaved: { writes: all.map(({ id, change }) => ({ id, change })) } }, options);
  }

  /** Resolves once the device has all that was saved before the call, and its own earlier writes are saved or refused. */
  async sync(options?: t.CallOptions): Promise<{ refused: t.RefusedChange[] }> {
    // A write whose stream is still open has not been made yet.
    const earlier = [...this.#shared.writing].flatMap(([write, uploads]) => (uploads?.isOpen ? [] : write));
    await unlessAborted(Promise.allSettled(earlier), options?.signal);
    return this.#call({ sync: {} }, options);
  }

  /** An object as the device holds it. */
  get<T = t.Json>(id: string, options?: t.CallOptions): Promise<t.ObjectView<T>> {
    return this.#call({ get: { id } }, options);
  }

  /** Gets an object ahead of all other content, with all that was saved before the call. One of a skipped type is pinned. */
  fetch<T = t.Json>(id: string, options?: t.CallOptions): Promise<t.ObjectView<T>> {
    const fetch = () => this.#call<t.ObjectView<T>>({ fetch: { id } }, options);
    return unlessAborted(this.#shared.turns.after([`$pin/${id}`], fetch), options?.signal);
  }

  /** Keeps one object of a skipped type, and keeps it current. */
  async pin(id: string, options?: t.CallOptions): Promise<void> {
    await this.#callInTurn(`$pin/${id}`, { pin: { id } }, options);
  }

  async unpin(id: string): Promise<void> {
    await this.#callInTurn(`$pin/${id}`, { unpin: { id } });
  }

  /** The object's last opaque content, or null if none is held. With `change`, that change's payload, even if it is refused. */
  async payload(id: string, { change, ...options }: { change?: string } & t.CallOptions = {}): Promise<Payload | null> {
    const found = await this.#call<{ change: string; size: number } | null>({ payload: { id, change } }, options);
    return found && this.#payload(id, found.change, found.size);
  }

  /** Lists objects, in order of type and id. */
  list(query: { type?: keyof Schema & string; state?: t.State } & t.PageOptions = {}): Promise<t.Page<t.Entry>> {
    return this.#page("list", query);
  }

  conflicted<T = t.Json>(
    query: { type?: keyof Schema & string } & t.PageOptions = {},
  ): Promise<t.Page<t.ObjectView<T>>> {
    return this.#page("conflicted", query);
  }

  /** An object's held changes, parents first. With `since`, only those that these heads do not cover. */
  history(id: string, query: { since?: string[] } & t.PageOptions = {}): Promise<t.Page<t.Change>> {
    return this.#page("history", { id, ...query, since: query.since ?? [] });
  }

  /** The changes that wait to be saved, in the order of writing. */
  unsaved(query: t.PageOptions = {}): Promise<t.Page<t.UnsavedChange>> {
    return this.#page("unsaved", query);
  }

  /** This device's changes that the cluster has refused. */
  refused(query: t.PageOptions = {}): Promise<t.Page<t.RefusedChange>> {
    return this.#page("refused", query);
  }

  /** Offers all refused changes again. `asNew` also makes a new object of each one that was refused as expired. */
  async retryRefused({ asNew = false } = {}): Promise<void> {
    await this.#call({ retryRefused: { asNew } });
  }

  async discardRefused(change: string): Promise<void> {
    await this.#call({ discardRefused: { change } }, { isRepeatable: false });
  }

  /** The kept objects that have changed since `after`, or else all of them. The cursor `next` outlasts restarts. */
  changed(query: t.PageOptions = {}): Promise<t.Page<t.ChangedObject> & { next: string }> {
    return this.#page("changed", query);
  }

  /** A bundle of this device's unsaved writes of these types, to be moved to colleagues by any means. */
  share(types: readonly (keyof Schema & string)[]): Promise<Uint8Array<ArrayBuffer>> {
    return this.#call({ share: { types } });
  }

  /** Takes in a colleague's bundle, or none of it, and says how many changes were new. They show only as `proposals`. */
  async receive(bundle: Uint8Array): Promise<number> {
    if (!(bundle instanceof Uint8Array)) throw new InstepError("invalid", "a bundle is a Uint8Array");
    return this.#call({ receive: {} }, { bytes: new Uint8Array(bundle) });
  }

  /** What colleagues have shared and is not known to be saved, of one type or of all. */
  proposals<T = t.Json>(type?: keyof Schema & string): Promise<t.Proposal<T>[]> {
    return this.#call({ proposals: { type } });
  }

  /** The payload of a proposed change, such as a photo. */
  async proposedPayload(change: string): Promise<Payload> {
    return this.#payload(undefined, change, await this.#call({ proposedPayload: { change } }));
  }

  /** Creates an ordinary object with these `fields`, whose field `countersigns` names the changes of these proposals. */
  async countersign<Type extends keyof Schema & string>(
    type: Type,
    proposals: readonly Pick<t.Proposal, "object" | "changes">[],
    fields: Omit<Schema[Type], "countersigns">,
    options?: t.CallOptions,
  ): Promise<t.Written> {
    const seen = proposals.flatMap(({ object, changes }) => changes.map((change) => [object, change]));
    const json = this.#encode({ countersign: { type, seen, fields } });
    return only(this.#write(json, [], undefined, { ...options, isRepeatable: false }));
  }

  /** The changes that a countersignature with this value names. It counts as approval only of those that are saved. */
  countersigned(value: unknown): Promise<t.Countersigned[]> {
    return this.#call({ countersigned: { value } });
  }

  async status(options?: t.CallOptions): Promise<t.Status> {
    return this.#withStorage(await this.#call({ status: {} }, options));
  }

  /** The status, and again whenever it changes. */
  async *watchStatus({ signal }: t.CallOptions = {}): AsyncGenerator<t.Status, void> {
    const statuses = this.#shared.calls.latest<t.Status>(this.#encode({ watchStatus: {} }), signal);
    for await (const status of statuses) yield await this.#withStorage(status);
  }

  /** Resolves to all events from then on. They end with `events_missed` if the reader falls far behind, or another tab takes over. */
  async events(options?: t.CallOptions): Promise<AsyncGenerator<t.SpaceEvent, void>> {
    const read = (after: string | null) => this.#call<t.Page<t.SpaceEvent>>({ events: { after } }, options);
    async function* from(page: t.Page<t.SpaceEvent>) {
      for (; ; page = await read(page.next)) yield* page.items;
    }
    return from(await read(null));
  }

  /** Keeps a SQL table of the type's live objects. Asking again for the same table costs nothing. */
  async keepTable(
    type: keyof Schema & string,
    { indexes = [], search = [], ...options }: { indexes?: string[][]; search?: string[] } & t.CallOptions = {},
  ): Promise<void> {
    await this.#callInTurn(`$table/${this.id}/${type}`, { keepTable: { type, indexes, search } }, options);
  }

  async dropTable(type: keyof Schema & string): Promise<void> {
    await this.#callInTurn(`$table/${this.id}/${type}`, { dropTable: { type } });
  }

  /** Runs one statement that only reads. `params` fill its `?`s. Each row has its columns' names as fields. */
  async query<Row = Record<string, t.Cell>>(
    sql: string,
    params: readonly t.Json[] = [],
    options?: t.CallOptions,
  ): Promise<t.Rows<Row>> {
    return rowsOf(await this.#call({ query: { sql, params } }, options));
  }

  /** A query's result, and again whenever it changes. A slow reader gets only the latest. */
  async *watch<Row = Record<string, t.Cell>>(
    sql: string,
    params: readonly t.Json[] = [],
    { signal }: t.CallOptions = {},
  ): AsyncGenerator<t.Rows<Row>, void> {
    const tables = this.#shared.calls.latest<Table>(this.#encode({ watch: { sql, params } }), signal);
    for await (const table of tables) yield rowsOf(table);
  }

  /** Forgets the space, and frees its storage. It fails while there are unsaved or refused writes. */
  async leave(): Promise<void> {
    await this.#call({ leave: {} }, { isRepeatable: false });
  }

  #payload(id: string | undefined, change: string, size: number): Payload {
    return new Payload(change, size, (offset, signal) => this.#call({ read: { id, change, offset } }, { signal }));
  }

  #encode(call: object): string {
    return encode({ space: [this.id, call] });
  }

  async #call<Answer>(call: object, sending?: Sending): Promise<Answer> {
    return this.#shared.calls.call(this.#encode(call), sending);
  }

  #callInTurn(subject: string, call: object, sending?: Sending): Promise<unknown> {
    const [json, { calls, turns }] = [this.#encode(call), this.#shared];
    return unlessAborted(
      turns.take([subject], () => calls.call(json, sending)),
      sending?.signal,
    );
  }

  #page<Page, Query extends t.PageOptions>(name: string, { signal, limit = LIMIT, ...query }: Query): Promise<Page> {
    return this.#call({ [name]: { ...query, limit } }, { signal });
  }

  async #withStorage(status: t.Status): Promise<t.Status> {
    return { ...status, storage: await this.#shared.calls.port.storage() };
  }

  async #write<Result extends t.Written>(
    json: string,
    objects: string[],
    uploads: Uploads | undefined,
    sending: Sending,
  ): Promise<Result[]> {
    const { calls, offlineWrites, turns, writing, isClosing } = this.#shared;
    if (isClosing) throw closed();
    let isSafeHere: Promise<boolean> | undefined;
    const write = () => {
      // The two run side by side. Storage that is cleared between them might as well have been cleared just after both.
      if (offlineWrites) isSafeHere = calls.port.isIntact();
      return calls.call<Result[]>(json, sending);
    };
    const store = () => (uploads ? uploads.during(write, sending.signal) : write());
    const storing = unlessAborted(turns.take(objects, store), sending.signal);
    writing.set(storing, uploads);
    const written = await storing.finally(() => writing.delete(storing));
    if (!(await isSafeHere)) {
      await this.waitSaved(written, { signal: sending.signal }).catch((error: unknown) => {
        const isVerdict = !(error instanceof InstepError) || error.code === "refused" || error.code === "erased";
        if (isVerdict) throw error;
        throw new InstepError("unconfirmed", `the write is made, but is not known to be saved: ${error.message}`);
      });
    }
    return written;
  }
}

async function only<T>(results: Promise<T[]>): Promise<T> {
  return (await results)[0] as T;
}

function rowsOf<Row>({ columns, rows, complete }: Table): t.Rows<Row> {
  const twice = columns.find((name, at) => columns.indexOf(name) !== at);
  if (twice !== undefined) {
    throw new InstepError("invalid", `two columns are named ${JSON.stringify(twice)}: rename one with AS`);
  }
  const named = (cells: t.Cell[]) => Object.fromEntries(columns.map((name, at) => [name, cells[at]])) as Row;
  return { rows: rows.map(named), complete };
}

/** Parses a row of `SELECT *` on a type's table. The result can be passed to `edit`. */
export function objectOf<T = t.Json>({
  id,
  name,
  value,
  held_heads,
  conflicted,
  unsaved,
}: t.TableRow): t.TableObject<T> {
  const [parsed, heldHeads] = [JSON.parse(value) as T, JSON.parse(held_heads) as string[]];
  return { id, name, value: parsed, heldHeads, conflicted: conflicted !== 0, unsaved: unsaved !== 0 };
}
