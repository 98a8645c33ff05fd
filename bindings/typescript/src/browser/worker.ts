// The leading tab's worker. It runs the device, and takes the calls of all tabs.

import { encode, failure, type Reply } from "../calls.js";
import { InstepError } from "../error.js";
import { Engine } from "./engine.js";
import { type FromWorker, goneFrom, hold, type Start, type ToWorker } from "./messages.js";

const CLOSING = "closing";

const tellOwnTab = (message: FromWorker) => (self as unknown as DedicatedWorkerGlobalScope).postMessage(message);
/** The way to each tab that has called. */
const tabs = new Map<string, (message: FromWorker) => void>();
/** The tab of each call that has yet to end. */
const callers = new Map<string, string>();
let engine: Engine | undefined;
let isClosing = false;

function onReply(reply: Reply): void {
  if (reply.id === CLOSING) return queueMicrotask(() => end("closed", "the device is closed"));
  // What the closing has cut short goes to the next leader.
  if (isClosing && reply.json.startsWith('{"error"')) return;
  tabs.get(callers.get(reply.id) ?? "")?.({ reply });
  if (!reply.json.startsWith('{"item"')) callers.delete(reply.id);
}

/** No call is repeated, since any of them may be the cause. */
function onCrash(error: unknown): void {
  const message = `the device has stopped after an internal error, and starts again: ${String(error)}`;
  for (const id of callers.keys()) onReply({ id, json: failure("unconfirmed", message) });
  end("io", message);
}

function end(code: InstepError["code"], message: string): void {
  engine?.stop();
  tellOwnTab({ ended: { code, message } });
}

function cancel(id: string): void {
  callers.delete(id);
  engine?.cancel(id);
}

async function serve(tab: string): Promise<void> {
  const channel = new BroadcastChannel(tab);
  tabs.set(tab, (message) => channel.postMessage(message));
  await goneFrom(tab);
  tabs.delete(tab);
  channel.close();
  for (const [id, caller] of callers) if (caller === tab) cancel(id);
}

async function start({ name, gateway, address, tab }: Start): Promise<void> {
  try {
    tabs.set(tab, tellOwnTab);
    new BroadcastChannel(address).addEventListener("message", onMessage);
    [engine] = await Promise.all([Engine.start(name, gateway, { onReply, onCrash }), hold(address)]);
    tellOwnTab({ ready: true });
  } catch (error) {
    if (error instanceof InstepError) end(error.code, error.message);
    else end((error as Error).name === "QuotaExceededError" ? "storage_full" : "io", `cannot start: ${String(error)}`);
  }
}

function onMessage({ data }: MessageEvent<ToWorker>): void {
  if (isClosing) return;
  if ("call" in data) {
    if (!tabs.has(data.from)) void serve(data.from);
    callers.set(data.call.id, data.from);
    engine?.call(data.call);
  } else if ("cancel" in data) {
    cancel(data.cancel);
  } else if ("start" in data) {
    void start(data.start);
  } else {
    isClosing = true;
    if (engine) engine.call({ id: CLOSING, json: encode({ device: { close: {} } }) });
    else end("closed", "the device is closed");
  }
}

self.addEventListener("message", onMessage);
