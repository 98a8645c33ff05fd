// One tab's port. It queues for the lead, and sends its calls to whichever tab has that.

import { answerOf, type Calls, encode, failure, type Port, type Reply, type Request } from "../calls.js";
import { closed, InstepError } from "../error.js";
import type { Storage } from "../types.js";
import { mark, markFinder } from "./files.js";
import { Term } from "./leading.js";
import { type BetweenTabs, type FromWorker, goneFrom, hold, nameOf, newAddress, type ToWorker } from "./messages.js";

/** So that a crash that repeats does not take a core. */
const RESTART_PAUSE_MS = 1000;

export interface Opening {
  name: string;
  cluster: string;
  gateway: string | undefined;
}

interface Leader {
  address: string;
  post(message: ToWorker): void;
  /** The id of the call that asks which device it has. Others wait for its answer. */
  greeting: string;
  isGreeted: boolean;
}

export class Tab implements Port {
  /** Gives the device's id. */
  readonly opened: Promise<string>;
  readonly #calls: Calls;
  readonly #opening: Opening;
  readonly #address = newAddress();
  readonly #inbox = new BroadcastChannel(this.#address);
  readonly #tabs: BroadcastChannel;
  readonly #closing = new AbortController();
  /** The open calls. Each is sent as soon as there is a leader that has been greeted. */
  readonly #requests = new Map<string, Request>();
  #settle!: { resolve(id: string): void; reject(error: unknown): void };
  #device: string | undefined;
  #leader: Leader | undefined;
  #term: Term | undefined;
  #candidacy: AbortController | undefined;
  #findMark: (() => Promise<boolean>) | undefined;

  constructor(calls: Calls, opening: Opening) {
    this.#calls = calls;
    this.#opening = opening;
    this.#tabs = new BroadcastChannel(nameOf(opening.name));
    this.opened = new Promise((resolve, reject) => (this.#settle = { resolve, reject }));
    this.#start().catch((error: unknown) => this.#fail(new InstepError("io", `cannot start: ${String(error)}`)));
  }

  async #start(): Promise<void> {
    const { signal } = this.#closing;
    const release = await hold(this.#address);
    if (signal.aborted) return release();
    signal.addEventListener("abort", release);
    this.#inbox.addEventListener("message", ({ data }: MessageEvent<FromWorker>) => {
      if ("reply" in data) this.#receive(data.reply);
    });
    this.#tabs.addEventListener("message", ({ data: { leader } }: MessageEvent<BetweenTabs>) => {
      if (leader === undefined) this.#announce();
      else if (leader !== this.#leader?.address && !this.#term) void this.#follow(leader);
    });
    // A frozen tab would keep the lock and answer nobody.
    const wake = () => void this.#calls.call(encode({ device: { wake: {} } })).catch(() => {});
    globalThis.document?.addEventListener("freeze", () => this.#stepDown(), { signal });
    globalThis.document?.addEventListener("resume", () => this.#stand(), { signal });
    addEventListener("pagehide", () => this.#stepDown(), { signal });
    addEventListener("pageshow", () => this.#stand(), { signal });
    addEventListener("online", wake, { signal });
    this.#stand();
  }

  #stand(): void {
    if (this.#candidacy) return;
    this.#candidacy = new AbortController();
    this.#tabs.postMessage({} satisfies BetweenTabs);
    void this.#lead(this.#candidacy.signal);
  }

  #stepDown(): void {
    this.#candidacy?.abort();
    this.#candidacy = undefined;
    this.#term?.kill(closed());
  }

  async #lead(signal: AbortSignal): Promise<void> {
    const { name, gateway } = this.#opening;
    while (!signal.aborted) {
      const release = await hold(nameOf(name), signal).catch(() => undefined);
      if (!release || signal.aborted) return release?.();
      const start = { name, gateway, address: newAddress(), tab: this.#address };
      const greet = () => this.#greet(term.address, (message) => term.post(message));
      const term: Term = (this.#term = new Term(start, greet, (reply) => this.#receive(reply)));
      const cause = await term.ended;
      const hasWorked = this.#leader?.address === term.address && this.#leader.isGreeted;
      this.#term = undefined;
      this.#lose(term.address);
      release();
      if (signal.aborted) return;
      if (!hasWorked) return this.#fail(cause);
      await new Promise((resolve) => setTimeout(resolve, RESTART_PAUSE_MS));
    }
  }

  #announce(): void {
    const leader = this.#term?.address;
    if (this.#leader?.isGreeted && this.#leader.address === leader) this.#tabs.postMessage({ leader });
  }

  async #follow(address: string): Promise<void> {
    const channel = new BroadcastChannel(address);
    this.#greet(address, (message) => channel.postMessage(message));
    await goneFrom(address);
    this.#lose(address);
    channel.close();
  }

  #greet(address: string, post: Leader["post"]): void {
    if (this.#leader) this.#lose(this.#leader.address);
    const greeting = this.#calls.newId();
    this.#leader = { address, post, greeting, isGreeted: false };
    post({ from: this.#address, call: { id: greeting, json: encode({ open: this.#opening }), isRepeatable: true } });
  }

  async #takeGreeting(leader: Leader, json: string): Promise<void> {
    const device = answerOf(json) as string;
    if (this.#term) await mark(this.#opening.name, device);
    if (device !== (this.#device ??= device)) {
      throw new InstepError("storage_cleared", "the browser has deleted this device: open a new one");
    }
    this.#findMark ??= await markFinder(this.#opening.name, device);
    if (leader !== this.#leader) return;
    leader.isGreeted = true;
    for (const call of this.#requests.values()) leader.post({ from: this.#address, call });
    this.#announce();
    this.#settle.resolve(device);
  }

  /** Keeps for the next leader the calls that are safe to repeat. */
  #lose(address: string): void {
    const leader = this.#leader;
    if (leader?.address !== address) return;
    this.#leader = undefined;
    if (!this.#closing.signal.aborted) this.#tabs.postMessage({} satisfies BetweenTabs);
    const json = failure("unconfirmed", "the tab that ran the device has gone, so this may or may not have been done");
    for (const { id, isRepeatable } of this.#requests.values()) {
      if (leader.isGreeted && !isRepeatable) this.#calls.receive({ id, json });
    }
  }

  #receive(reply: Reply): void {
    if (reply.id !== this.#leader?.greeting) return this.#calls.receive(reply);
    this.#takeGreeting(this.#leader, reply.json).catch((error: InstepError) => this.#fail(error));
  }

  #fail(error: InstepError): void {
    this.#calls.shut(error);
    void this.close().then(() => this.#settle.reject(error));
  }

  send(call: Request): void {
    this.#requests.set(call.id, call);
    if (this.#leader?.isGreeted) this.#leader.post({ from: this.#address, call });
  }

  end(id: string, isCancelled: boolean): void {
    this.#requests.delete(id);
    if (isCancelled) this.#leader?.post({ cancel: id });
  }

  async isIntact(): Promise<boolean> {
    return (await this.#findMark?.()) ?? false;
  }

  async storage(): Promise<Storage> {
    const [persistent, isIntact] = await Promise.all([navigator.storage.persisted(), this.isIntact()]);
    return { persistent, cleared: !isIntact };
  }

  async close(): Promise<void> {
    this.#candidacy?.abort();
    this.#term?.post({ stop: true });
    await this.#term?.ended;
    if (this.#leader) this.#lose(this.#leader.address);
    this.#closing.abort();
    this.#inbox.close();
    this.#tabs.close();
  }
}
