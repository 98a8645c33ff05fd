// Opaque bytes on their way in and out, a part at a time.

import { type Calls, encode, unlessAborted } from "./calls.js";
import { InstepError } from "./error.js";
import type { Bytes, CallOptions } from "./types.js";

const PART_BYTES = 1 << 20;

/** A payload's bytes, which are checked against its hash as they are read. */
export class Payload {
  /** The change that has it. */
  readonly change: string;
  readonly size: number;
  readonly #read: (offset: number, signal?: AbortSignal) => Promise<Uint8Array>;

  /** @internal */
  constructor(change: string, size: number, read: (offset: number, signal?: AbortSignal) => Promise<Uint8Array>) {
    this.change = change;
    this.size = size;
    this.#read = read;
  }

  stream({ signal }: CallOptions = {}): ReadableStream<Uint8Array> {
    let offset = 0;
    return new ReadableStream({
      pull: async (controller) => {
        if (offset < this.size) {
          const part = await this.#read(offset, signal);
          offset += part.length;
          controller.enqueue(part);
        }
        if (offset >= this.size) controller.close();
      },
    });
  }

  async bytes({ signal }: CallOptions = {}): Promise<Uint8Array<ArrayBuffer>> {
    const whole = new Uint8Array(this.size);
    for (let offset = 0; offset < this.size;) {
      const part = await this.#read(offset, signal);
      whole.set(part, offset);
      offset += part.length;
    }
    return whole;
  }

  /** `type` is the blob's media type. */
  async blob({ type = "", ...options }: { type?: string } & CallOptions = {}): Promise<Blob> {
    return new Blob([await this.bytes(options)], { type });
  }
}

function isBytes(content: unknown): content is Bytes {
  return (
    content instanceof ArrayBuffer ||
    content instanceof Blob ||
    content instanceof ReadableStream ||
    ArrayBuffer.isView(content) ||
    (typeof content === "object" && content !== null && Symbol.asyncIterator in content)
  );
}

/** A message to a worker has the whole of a view's buffer, and the app may use that again, so each part is a copy. */
function copiesOf(bytes: ArrayBuffer | ArrayBufferView): Uint8Array[] {
  const view = ArrayBuffer.isView(bytes) ? bytes : new Uint8Array(bytes);
  const all = new Uint8Array(view.buffer, view.byteOffset, view.byteLength);
  const parts = [];
  for (let at = 0; at < all.length; at += PART_BYTES) parts.push(all.slice(at, at + PART_BYTES));
  return parts;
}

type Stream = ReadableStream<Uint8Array> | AsyncIterable<Uint8Array>;

/** A stream that has been read yields nothing more, which would pass for empty content. */
const usedStreams = new WeakSet<Stream>();

/** `signals` end a wait for the stream. */
async function* partsOf(stream: Stream, ...signals: (AbortSignal | undefined)[]): AsyncGenerator<Uint8Array> {
  if (usedStreams.has(stream)) throw new InstepError("invalid", "an earlier write has read this stream");
  usedStreams.add(stream);
  const source = iteratorOf(stream);
  try {
    for (let next; !(next = await signals.reduce(unlessAborted, source.next())).done;) {
      if (!ArrayBuffer.isView(next.value)) throw new InstepError("invalid", "a stream of content has to yield bytes");
      yield* copiesOf(next.value);
    }
  } finally {
    // A source that hangs must not hold up the end of the call.
    source.return?.().catch(() => {});
  }
}

/** Safari cannot iterate over a stream. */
function iteratorOf(source: Stream): AsyncIterator<Uint8Array> {
  if (!(source instanceof ReadableStream)) return (source as AsyncIterable<Uint8Array>)[Symbol.asyncIterator]();
  const reader = source.getReader();
  return { next: () => reader.read(), return: async () => ({ done: true, value: await reader.cancel() }) };
}

/** The opaque contents of one write. They reach the device's disk before the write is made. */
export class Uploads {
  readonly #calls: Calls;
  readonly #space: string;
  readonly #waiting = new Map<string, (signal?: AbortSignal) => Iterable<Uint8Array> | AsyncIterable<Uint8Array>>();
  /** One for each of the app's streams that has yet to end. */
  readonly #open = new Set<AbortController>();

  constructor(calls: Calls, space: string) {
    this.#calls = calls;
    this.#space = space;
  }

  get isEmpty(): boolean {
    return this.#waiting.size === 0;
  }

  /** Whether the app has yet to give some of the bytes. */
  get isOpen(): boolean {
    return this.#open.size > 0;
  }

  /** Fails the write, if it is open. */
  endStreams(error: Error): void {
    for (const stream of this.#open) stream.abort(error);
  }

  /** What stands for this content in a request. */
  content(content: unknown): object {
    if (!isBytes(content)) return { patch: content };
    const upload = this.#calls.newId();
    if (content instanceof Blob) {
      this.#waiting.set(upload, (signal) => partsOf(content.stream(), signal));
    } else if (content instanceof ArrayBuffer || ArrayBuffer.isView(content)) {
      const parts = copiesOf(content);
      this.#waiting.set(upload, () => parts);
    } else {
      const stop = new AbortController();
      this.#open.add(stop);
      this.#waiting.set(upload, (signal) => this.#read(content, stop, signal));
    }
    return { upload };
  }

  async *#read(stream: Stream, stop: AbortController, signal: AbortSignal | undefined): AsyncGenerator<Uint8Array> {
    yield* partsOf(stream, signal, stop.signal);
    this.#open.delete(stop);
  }

  /** Sends the bytes, and keeps them there during `write`. */
  async during<T>(write: () => Promise<T>, signal: AbortSignal | undefined): Promise<T> {
    const cancels = [];
    try {
      for (const [id, parts] of this.#waiting) {
        const request = { id, json: encode({ upload: {} }), isRepeatable: false };
        cancels.push(this.#calls.start(request, { resolve() {}, reject() {} }));
        const json = encode({ space: [this.#space, { append: { upload: id } }] });
        const append = (part: Uint8Array) => this.#calls.call(json, { bytes: part, signal, isRepeatable: false });
        let isBegun = false;
        for await (const part of parts(signal)) {
          await append(part);
          isBegun = true;
        }
        if (!isBegun) await append(new Uint8Array());
      }
      return await write();
    } finally {
      for (const cancel of cancels) cancel();
    }
  }
}
