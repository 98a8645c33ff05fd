// The package in a browser, where the device is WebAssembly in a worker, and all of a site's tabs share it.

import { Calls, unlessAborted } from "../calls.js";
import { Device } from "../device.js";
import { InstepError } from "../error.js";
import type { DeviceOptions } from "../types.js";
import { Tab } from "./tab.js";

export * from "../api.js";

function checkedGateway(gateway: string): string {
  const url = URL.canParse(gateway) ? new URL(gateway) : undefined;
  if (url && /^https?:$/.test(url.protocol) && url.href === url.origin + url.pathname) return url.href;
  throw new InstepError(
    "invalid",
    "a gateway's URL has the form https://HOST[:PORT][/PATH], with no login and no query",
  );
}

/** Opens a device, or makes it, and starts syncing its spaces. */
export async function openDevice(options: DeviceOptions): Promise<Device> {
  const { name, cluster, signal, offlineWrites = false } = options;
  signal?.throwIfAborted();
  if (!globalThis.isSecureContext) throw new InstepError("invalid", "a device needs a page from HTTPS or localhost");
  const gateway = options.gateway === undefined ? undefined : checkedGateway(options.gateway);
  // Some browsers ask the user, so the answer may never come. The status shows it.
  if (offlineWrites) navigator.storage.persist?.().catch(() => {});
  const calls = new Calls((calls) => new Tab(calls, { name, cluster, gateway }));
  const tab = calls.port as Tab;
  try {
    return new Device(await unlessAborted(tab.opened, signal), calls, offlineWrites);
  } catch (error) {
    await tab.close();
    throw error;
  }
}
