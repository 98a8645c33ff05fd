// Runs the WebAssembly module: gives it its files and its sockets, and its turns on the worker's thread.

import type { Reply, Request } from "../calls.js";
import { openFiles } from "./files.js";
import load, { type Host, Module } from "./module.js";

const FULL = -1;
const FAILED = -2;
/** Timers take no longer delay. */
const LONGEST_DELAY_MS = 2 ** 30;
const QUOTA_AGE_MS = 10_000;

export interface Listener {
  onReply(reply: Reply): void;
  /** The module's memory can no longer be trusted, and it is not called again. */
  onCrash(error: unknown): void;
}

/** The URL of a node's WebSocket. */
function urlOf(address: string, gateway: string | undefined): string {
  if (gateway === undefined) return `ws://${address}/`;
  const path = encodeURIComponent(address).replaceAll("%3A", ":");
  return `${gateway.replace(/^http/, "ws").replace(/\/+$/, "")}/instep/${path}`;
}

async function readQuota(): Promise<number> {
  return (await navigator.storage.estimate()).quota ?? Number.MAX_SAFE_INTEGER;
}

export class Engine implements Host {
  readonly #files: FileSystemSyncAccessHandle[];
  readonly #gateway: string | undefined;
  readonly #listener: Listener;
  readonly #sockets = new Map<number, WebSocket>();
  /** Unlike a timer's, its messages come with no delay, and after those that are waiting. */
  readonly #turns = new MessageChannel();
  #module: Module | undefined;
  #quota: number;
  #isTurnDue = false;
  #timer: ReturnType<typeof setTimeout> | undefined;

  static async start(name: string, gateway: string | undefined, listener: Listener): Promise<Engine> {
    const [files, quota] = await Promise.all([openFiles(name), readQuota(), load()]);
    return new Engine(files, quota, gateway, listener);
  }

  private constructor(files: FileSystemSyncAccessHandle[], quota: number, gateway: string | undefined, to: Listener) {
    this.#files = files;
    this.#quota = quota;
    this.#gateway = gateway;
    this.#listener = to;
    this.#module = new Module(this);
    this.#turns.port2.addEventListener("message", () => this.#turn());
    this.#turns.port2.start();
    setInterval(async () => (this.#quota = await readQuota().catch(() => this.#quota)), QUOTA_AGE_MS);
  }

  call({ id, json, bytes }: Pick<Request, "id" | "json" | "bytes">): void {
    this.#tell((module) => module.call(id, json, bytes));
  }

  cancel(id: string): void {
    this.#tell((module) => module.cancel(id));
  }

  /** Lets go of the files, so that the next leader need not wait for this worker's end. */
  stop(): void {
    this.#module = undefined;
    for (const file of this.#files) file.close();
  }

  #guard<T>(use: (module: Module) => T): T | undefined {
    try {
      return this.#module && use(this.#module);
    } catch (error) {
      this.#module = undefined;
      this.#listener.onCrash(error);
      return undefined;
    }
  }

  #tell(use: (module: Module) => void): void {
    this.#guard(use);
    this.#turnSoon();
  }

  #turnSoon(): void {
    if (!this.#isTurnDue) this.#turns.port1.postMessage(null);
    this.#isTurnDue = true;
  }

  #turn(): void {
    this.#isTurnDue = false;
    clearTimeout(this.#timer);
    const delay = this.#guard((module) => module.turn());
    if (delay === 0) this.#turnSoon();
    // Going by way of a message keeps timers from nesting, which would round each up to 4 ms.
    else if (delay) this.#timer = setTimeout(() => this.#turnSoon(), Math.min(Math.ceil(delay), LONGEST_DELAY_MS));
  }

  // The module calls the rest, which must neither throw nor call it back.

  reply(id: string, json: string, bytes?: Uint8Array): void {
    this.#listener.onReply({ id, json, bytes });
  }

  warn(text: string): void {
    console.warn(`instep: ${text}`);
  }

  quota(): number {
    return this.#quota;
  }

  #withFile(file: number, use: (file: FileSystemSyncAccessHandle) => number | void): number {
    try {
      return use(this.#files[file] as FileSystemSyncAccessHandle) ?? 0;
    } catch (error) {
      return (error as Error).name === "QuotaExceededError" ? FULL : FAILED;
    }
  }

  read(file: number, at: number, buffer: Uint8Array): number {
    return this.#withFile(file, (it) => it.read(buffer, { at }));
  }

  write(file: number, at: number, bytes: Uint8Array): number {
    return this.#withFile(file, (it) => it.write(bytes, { at }));
  }

  size(file: number): number {
    return this.#withFile(file, (it) => it.getSize());
  }

  truncate(file: number, length: number): number {
    return this.#withFile(file, (it) => it.truncate(length));
  }

  flush(file: number): number {
    return this.#withFile(file, (it) => it.flush());
  }

  dial(number: number, address: string): void {
    const hear = (bytes?: Uint8Array, reason?: string) => this.#tell((module) => module.hear(number, bytes, reason));
    try {
      const socket = new WebSocket(urlOf(address, this.#gateway));
      socket.binaryType = "arraybuffer";
      socket.addEventListener("open", () => hear());
      socket.addEventListener("message", ({ data }) => {
        if (data instanceof ArrayBuffer) hear(new Uint8Array(data));
        else hear(undefined, `${socket.url} sends text`);
      });
      socket.addEventListener("close", () => hear(undefined, `the WebSocket to ${socket.url} has closed`));
      this.#sockets.set(number, socket);
    } catch (error) {
      queueMicrotask(() => hear(undefined, (error as Error).message));
    }
  }

  send(number: number, bytes: Uint8Array): void {
    const socket = this.#sockets.get(number);
    if (socket?.readyState === WebSocket.OPEN) socket.send(bytes as Uint8Array<ArrayBuffer>);
  }

  unsent(number: number): number {
    return this.#sockets.get(number)?.bufferedAmount ?? 0;
  }

  close(number: number): void {
    this.#sockets.get(number)?.close();
    this.#sockets.delete(number);
  }
}
