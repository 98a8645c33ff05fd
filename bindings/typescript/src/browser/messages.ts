// How tabs share one device. The tab that holds a Web Lock leads: it runs the worker, and the others send that their calls.
//
// Each tab, and each worker, has a random address. It holds a lock of that name while it lives, and listens on a channel of that name.

import type { Reply, Request } from "../calls.js";
import type { ErrorCode } from "../error.js";

export interface Start {
  name: string;
  gateway: string | undefined;
  address: string;
  /** The address of the worker's own tab. */
  tab: string;
}

export type ToWorker = { from: string; call: Request } | { cancel: string } | { start: Start } | { stop: true };

export type FromWorker = { reply: Reply } | { ready: true } | { ended: { code: ErrorCode; message: string } };

/** A new tab asks who leads, and the leader gives its worker's address. */
export type BetweenTabs = { leader?: string };

/** The name of a device's lock, of its tabs' channel, and of its folder. */
export function nameOf(device: string): string {
  return `instep-${encodeURIComponent(device)}`;
}

export function newAddress(): string {
  return `instep/${crypto.randomUUID()}`;
}

/** Waits for a lock, and gives the function that releases it. */
export function hold(name: string, signal?: AbortSignal): Promise<() => void> {
  return new Promise((granted, failed) => {
    navigator.locks.request(name, signal ? { signal } : {}, () => new Promise<void>(granted)).catch(failed);
  });
}

/** Resolves once the holder of this address has gone. */
export async function goneFrom(address: string): Promise<void> {
  await navigator.locks.request(address, { mode: "shared" }, () => {});
}
