// Calls as promises and iterators, over the messages that both hosts carry. crates/js/src/call.rs lists the requests.

import { InstepError, type ErrorCode } from "./error.js";
import type { Storage } from "./types.js";

export interface Request {
  id: string;
  json: string;
  bytes?: Uint8Array | undefined;
  /** Whether doing it twice is as good as doing it once. */
  isRepeatable: boolean;
}

export interface Reply {
  id: string;
  json: string;
  bytes?: Uint8Array | null | undefined;
}

/** A host's way to its device. */
export interface Port {
  send(request: Request): void;
  /** Cancels a call, or forgets one that has ended. */
  end(id: string, isCancelled: boolean): void;
  /** Whether what the device has stored so far is still there. */
  isIntact(): Promise<boolean>;
  storage(): Promise<Storage>;
  close(): Promise<void>;
}

export interface Sending {
  signal?: AbortSignal | undefined;
  bytes?: Uint8Array;
  isRepeatable?: boolean;
}

interface Told {
  item?: unknown;
  answer?: unknown;
  error?: { code: ErrorCode; message: string; in_doubt?: boolean };
}

interface Listener {
  onItem?(item: unknown): void;
  resolve(answer: unknown): void;
  reject(error: unknown): void;
}

/** The JSON of a failure, as the library words it. */
export function failure(code: ErrorCode, message: string): string {
  return JSON.stringify({ error: { code, message } } satisfies Told);
}

/** Gives a reply's answer, or throws its error. */
export function answerOf(json: string): unknown {
  const { answer, error } = JSON.parse(json) as Told;
  if (error) throw new InstepError(error.code, error.message, error.in_doubt);
  return answer;
}

/** `JSON.stringify`, which refuses what that would quietly turn into something else. In a patch, null removes a field. */
export function encode(request: unknown): string {
  return JSON.stringify(request, function (this: Record<string, unknown>, field, value: unknown) {
    const isLost = isBent(value, this[field]);
    if (isLost) throw new InstepError("invalid", `JSON cannot hold the value of ${JSON.stringify(field)}`);
    return value;
  });
}

/** `value` is what `toJSON` has made of `given`. For an invalid date that is null. */
function isBent(value: unknown, given: unknown): boolean {
  if (typeof value === "number") return !Number.isFinite(value);
  if (typeof value !== "object") return typeof value === "bigint";
  if (value === null) return given !== null;
  if (ArrayBuffer.isView(given)) return true;
  if (Array.isArray(value)) return false;
  return Symbol.iterator in value || Object.prototype.toString.call(value) !== "[object Object]";
}

/** The fields in which names are the app's own. */
const VERBATIM = new Set(["value", "rows", "by_type"]);
const camelNames = new Map<string, string>();

/** Renames the library's fields from snake_case to camelCase. */
function camel(told: unknown): unknown {
  if (typeof told !== "object" || told === null) return told;
  if (Array.isArray(told)) return typeof told[0] === "object" ? told.map(camel) : told;
  const renamed: Record<string, unknown> = {};
  for (const [field, value] of Object.entries(told)) {
    let name = camelNames.get(field);
    if (!name) camelNames.set(field, (name = field.replace(/_./g, (letter) => letter.slice(1).toUpperCase())));
    renamed[name] = VERBATIM.has(field) ? value : camel(value);
  }
  return renamed;
}

/** Settles as `promise` does, unless the signal is aborted first. */
export function unlessAborted<T>(promise: Promise<T>, signal: AbortSignal | undefined): Promise<T> {
  if (!signal) return promise;
  return new Promise((resolve, reject) => {
    const abort = () => reject(signal.reason);
    if (signal.aborted) abort();
    signal.addEventListener("abort", abort);
    promise.then(resolve, reject).finally(() => signal.removeEventListener("abort", abort));
  });
}

/** The calls that have yet to end on one device. */
export class Calls {
  readonly port: Port;
  readonly #listeners = new Map<string, Listener>();
  /** Tabs share a device, so their ids must differ. */
  readonly #prefix = crypto.randomUUID().slice(-12);
  #count = 0;
  #closedBy: InstepError | undefined;

  constructor(connect: (calls: Calls) => Port) {
    this.port = connect(this);
  }

  newId(): string {
    return `${this.#prefix}:${++this.#count}`;
  }

  /** Takes in a reply from the port. */
  receive({ id, json, bytes }: Reply): void {
    const listener = this.#listeners.get(id);
    if (!listener) return;
    const { item, answer, error } = JSON.parse(json) as Told;
    if (item !== undefined) return listener.onItem?.(camel(item));
    this.#end(id, false);
    if (error) listener.reject(new InstepError(error.code, error.message, error.in_doubt));
    else listener.resolve(bytes ?? camel(answer));
  }

  /** Fails all open and further calls. */
  shut(error: InstepError): void {
    this.#closedBy ??= error;
    for (const [id, listener] of this.#listeners) {
      this.#end(id, true);
      listener.reject(error);
    }
  }

  /** Starts a call, and gives the function that cancels it. */
  start(request: Request, listener: Listener): () => void {
    if (this.#closedBy) throw this.#closedBy;
    this.#listeners.set(request.id, listener);
    this.port.send(request);
    return () => this.#end(request.id, true);
  }

  async call<Answer>(json: string, { signal, bytes, isRepeatable = true }: Sending = {}): Promise<Answer> {
    signal?.throwIfAborted();
    let cancel: (() => void) | undefined;
    const answer = new Promise((resolve, reject) => {
      cancel = this.start({ id: this.newId(), json, bytes, isRepeatable }, { resolve, reject });
    });
    try {
      return (await unlessAborted(answer, signal)) as Answer;
    } finally {
      cancel?.();
    }
  }

  /** The items of a call that never ends. A slow reader gets only the latest. */
  async *latest<Item>(json: string, signal: AbortSignal | undefined): AsyncGenerator<Item, never> {
    signal?.throwIfAborted();
    let news: (() => Item) | undefined;
    let wake: (() => void) | undefined;
    const tell = (next: () => Item) => {
      news = next;
      wake?.();
    };
    const reject = (error: unknown) =>
      tell(() => {
        throw error;
      });
    const onItem = (item: unknown) => tell(() => item as Item);
    const cancel = this.start({ id: this.newId(), json, isRepeatable: true }, { onItem, resolve: reject, reject });
    const abort = () => {
      cancel();
      reject(signal?.reason);
    };
    signal?.addEventListener("abort", abort);
    try {
      for (;;) {
        if (!news) await new Promise<void>((resolve) => (wake = resolve));
        const take = news as () => Item;
        news = undefined;
        yield take();
      }
    } finally {
      signal?.removeEventListener("abort", abort);
      cancel();
    }
  }

  #end(id: string, isCancelled: boolean): void {
    if (this.#listeners.delete(id)) this.port.end(id, isCancelled);
  }
}
