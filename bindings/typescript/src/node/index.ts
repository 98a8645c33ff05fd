// The package in Node.js, where the device is native and has a folder.

import { createRequire } from "node:module";
import { Calls, encode, type Port, type Request } from "../calls.js";
import { Device } from "../device.js";
import { InstepError } from "../error.js";
import type { DeviceOptions, Storage } from "../types.js";

export * from "../api.js";

/** crates/js/src/node.rs */
interface Addon {
  call(id: string, json: string, bytes?: Uint8Array): void;
  cancel(id: string): void;
}
type Sink = (id: string, json: string, bytes?: Uint8Array) => void;

function newAddon(sink: Sink): Addon {
  const platform = `${process.platform}-${process.arch}`;
  try {
    const built = createRequire(import.meta.url)(`./${platform}.node`) as { Addon: new (sink: Sink) => Addon };
    return new built.Addon(sink);
  } catch (error) {
    throw new InstepError("io", `cannot load this package's addon for ${platform}: ${(error as Error).message}`);
  }
}

class NativePort implements Port {
  readonly #calls: Calls;
  #addon: Addon | undefined;
  #openCalls = 0;
  /** It keeps the process alive while a call is open. An idle device does not. */
  readonly #keeper = setInterval(() => {}, 2 ** 30).unref();

  constructor(calls: Calls) {
    this.#calls = calls;
    this.#addon = newAddon((id, json, bytes) => calls.receive({ id, json, bytes }));
  }

  send({ id, json, bytes }: Request): void {
    if (this.#openCalls++ === 0) this.#keeper.ref();
    this.#addon?.call(id, json, bytes);
  }

  end(id: string, isCancelled: boolean): void {
    if (--this.#openCalls === 0) this.#keeper.unref();
    if (isCancelled) this.#addon?.cancel(id);
  }

  async isIntact(): Promise<boolean> {
    return true;
  }

  async storage(): Promise<Storage> {
    return { persistent: true, cleared: false };
  }

  async close(): Promise<void> {
    await this.#calls.call(encode({ device: { close: {} } })).finally(() => {
      clearInterval(this.#keeper);
      // Its sink refers to this port, so neither would ever be collected.
      this.#addon = undefined;
    });
  }
}

/** Opens a device, or makes it, and starts syncing its spaces. */
export async function openDevice({ signal, offlineWrites = true, ...opening }: DeviceOptions): Promise<Device> {
  signal?.throwIfAborted();
  const calls = new Calls((calls) => new NativePort(calls));
  try {
    // It takes a moment, and has to end before the folder can be unlocked.
    const id = await calls.call<string>(encode({ open: opening }));
    signal?.throwIfAborted();
    return new Device(id, calls, offlineWrites);
  } catch (error) {
    await calls.port.close().catch(() => {});
    throw error;
  }
}
