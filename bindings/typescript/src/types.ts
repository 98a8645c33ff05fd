// What calls take and give. All ids are lowercase hex.

export type Json = null | boolean | number | string | Json[] | { [field: string]: Json };

/** An RFC 7396 merge patch of a `T`. Null removes a field, and an array is replaced whole. */
export type Patch<T> = T extends readonly unknown[]
  ? T
  : T extends object
    ? { [Field in keyof T]?: Patch<T[Field]> | null }
    : T;

/** Opaque content, such as a photo. An array is copied at the call. A blob or a stream may be larger than memory, and a stream serves one write. */
export type Bytes = Uint8Array | ArrayBuffer | Blob | ReadableStream<Uint8Array> | AsyncIterable<Uint8Array>;

/** The schema of a space that has none: any type, with any value. */
export type AnySchema = Record<string, unknown>;

export interface DeviceOptions {
  /** The device's folder in Node.js, or its name in the site's storage. The device is made if it is not there. */
  name: string;
  /** The text of the cluster's `cluster.toml`. */
  cluster: string;
  /** The URL that passes WebSockets on to the nodes. A page that comes by HTTPS needs one. */
  gateway?: string;
  /**
   * Whether a write resolves as soon as it is stored on this device, and not only once it is saved on two nodes. That is the
   * default in Node.js. A browser may delete its storage with such writes in it, so there it has to be asked for.
   */
  offlineWrites?: boolean;
  signal?: AbortSignal;
}

export interface CallOptions {
  /** Rejects the call at once, with the signal's reason. A write is then either absent, or whole and saved like any other. */
  signal?: AbortSignal | undefined;
}

export interface PageOptions extends CallOptions {
  /** The `next` of the page before. */
  after?: string | null | undefined;
  /** 1,000 by default. */
  limit?: number;
}

export interface Page<Item> {
  items: Item[];
  /** Null on the last page. */
  next: string | null;
}

/** `live` sends everything at once, `thrifty` spares the link, and `paused` makes no connection. */
export type Pace = "live" | "thrifty" | "paused";

/** How safe the device's storage is. */
export interface Storage {
  /** False if the browser may delete it to make room. */
  persistent: boolean;
  /** The browser has deleted it. Writes then resolve only once they are saved, and the next opening makes a new device. */
  cleared: boolean;
}

export type State = "present" | "pending" | "skipped";

export interface Entry {
  id: string;
  type: string;
  state: State;
  /** The known heads. */
  heads: string[];
  /** The heads up to which its content is here. */
  heldHeads: string[];
  pinned: boolean;
  /** If its type has retention, the earliest time at which it can expire. */
  expiresMs?: number;
}

export interface ObjectView<T = Json> extends Entry {
  name?: string;
  deleted: boolean;
  /** Null if nothing is held, no change is JSON, or it is deleted. */
  value: T | null;
  conflicts: Conflict[];
  /** Set by a `fetch` that could reach no node. A later version may then be saved. */
  unchecked?: true;
}

/** A field that concurrent changes have written differently. It stays until a later change writes the field. */
export interface Conflict {
  /** A JSON pointer. */
  path: string;
  values: { value: Json; change: string; author: string; timeMs: number }[];
}

/** An object as it was shown to the user. */
export interface Shown<T = Json> {
  id: string;
  heldHeads: string[];
  value?: T | null;
}

export interface Written {
  /** The object. */
  id: string;
  change: string;
  parents: string[];
}

export interface PutRow extends Written {
  /** Its object is erased, or is deleted and the row has changed. */
  passedOver: boolean;
  /** The row has written nothing. */
  unchanged: boolean;
  /** The fields, as JSON pointers, in which edits keep the object from having the row's values. */
  overridden: string[];
}

/** One write of a batch. */
export type Write<Schema = AnySchema> =
  | { [Type in keyof Schema]: { create: Type; content: Schema[Type] | Bytes } }[keyof Schema]
  | { change: string; content: object | Bytes; parents?: string[] }
  | { delete: string };

export interface Change {
  id: string;
  parents: string[];
  author: string;
  /** By the author's clock. */
  timeMs: number;
  kind: "root" | "patch" | "bytes" | "tombstone";
  size: number;
  saved: boolean;
}

export interface UnsavedChange {
  id: string;
  object: string;
  type: string;
}

export interface RefusedChange extends UnsavedChange {
  parents: string[];
  timeMs: number;
  reason: string;
  /** It may turn up saved all the same, and then leaves the list. */
  inDoubt: boolean;
}

export interface ChangedObject {
  space: string;
  id: string;
  type: string;
  heads: string[];
  deleted: boolean;
  /** Remove whatever was copied from it. */
  erased: boolean;
  /** The device no longer keeps it. */
  gone: boolean;
}

/** What one colleague has written to one object, and has shared. It may never be saved. */
export interface Proposal<T = Json> {
  object: string;
  type: string;
  name: string | null;
  author: string;
  /** Oldest first. */
  changes: string[];
  timeMs: number;
  /** What this device would show with those changes. Null if it lacks one that they follow. */
  value: T | null;
  /** The last of them that has opaque bytes. */
  bytes: string | null;
  deleted: boolean;
}

export interface Countersigned {
  object: string;
  change: string;
  state: "proposed" | "saved" | "unknown";
}

export interface Counts {
  present: number;
  pending: number;
  skipped: number;
}

/** How far the fetching of pending objects has come. */
export interface Progress {
  done: number;
  pending: number;
  bytes: number;
  bytesLeft: number;
  secondsLeft: number | null;
}

export interface Status extends Counts {
  /** Null until the space's membership has arrived. */
  name: string | null;
  role: "reader" | "writer" | "admin" | null;
  digest: string;
  connected: boolean;
  /** Connected, with a node's digest, and nothing pending or unsaved. */
  inStep: boolean;
  indexComplete: boolean;
  deleted: boolean;
  types: string[] | "all";
  onDemand: string[];
  /** The private types that this device may not read. */
  forbidden: string[];
  byType: Record<string, Counts>;
  unsaved: number;
  unsavedBytes: number;
  refused: number;
  bytesReceived: number;
  bytesSent: number;
  progress: Progress | null;
  /** The disk or the quota is full, or fails. */
  storageBlocked: boolean;
  /** Why the space is not getting in step, if that is known. */
  problem: string | null;
  changesBehind: number;
  secondsBehind: number | null;
  storage: Storage;
}

export type SpaceEvent =
  | { event: "changed"; type: string; objects: string[] }
  | { event: "saved" | "dropped"; object: string; change: string }
  | { event: "refused"; object: string; change: string; reason: string; inDoubt: boolean }
  | ({ event: "progress" } & Progress)
  | { event: "connected"; connected: boolean }
  | { event: "in_step"; inStep: boolean }
  | { event: "access_ended"; cause: "revoked" | "space_deleted" }
  | { event: "access_restored" | "proposals" }
  | { event: "selected_synced" | "synced"; sync: number }
  | { event: "sync_denied"; sync: number; reason: string };

/** JSON comes as text, and a blob as hex digits. */
export type Cell = null | number | string;

export interface Rows<Row = Record<string, Cell>> {
  rows: Row[];
  /** False while an object of a table that the query reads is pending, or the device has not yet listed the whole space. */
  complete: boolean;
}

/** A row of `SELECT *` on a type's table. */
export interface TableRow {
  id: string;
  name: string | null;
  value: string;
  held_heads: string;
  conflicted: number;
  unsaved: number;
}

/** The same, parsed. */
export interface TableObject<T = Json> {
  id: string;
  name: string | null;
  value: T;
  heldHeads: string[];
  conflicted: boolean;
  unsaved: boolean;
}
