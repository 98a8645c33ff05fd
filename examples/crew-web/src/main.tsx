// Opens the tablet's device, and draws the app. None of that needs the network.

import { openDevice } from "instep";
import { createRoot } from "react-dom/client";
import { App } from "./App";
import type { Schema } from "./model";
import "./style.css";

/** The text of the cluster file, which the office builds in. */
declare const CLUSTER: string;

const tablet = `Tablet ${Number(new URLSearchParams(location.search).get("tablet")) || 1}`;
const root = createRoot(document.getElementById("app")!);
void navigator.serviceWorker?.register("/offline.js");

try {
  const device = await openDevice({ name: tablet, cluster: CLUSTER, offlineWrites: true });
  const space = await device.join<Schema>("north", ["work_order", "checklist", "sign_off"], { onDemand: ["photo"] });
  await space.keepTable("work_order", { indexes: [["due"]], search: ["title", "place"] });
  await space.keepTable("checklist");
  await space.keepTable("sign_off");
  root.render(<App tablet={tablet} device={device} space={space} />);

  // A new browser profile is a new device. So is one whose storage has been cleared.
  const request = { method: "POST", headers: { "content-type": "application/json" }, body: JSON.stringify(device.id) };
  while ((await space.status()).role === null) {
    if ((await fetch("/enrol", request).catch(() => undefined))?.ok) break;
    await new Promise((resolve) => setTimeout(resolve, 5000));
  }
  await device.wake();
} catch (error) {
  root.render(<p className="notice bad">The app cannot start: {String(error)}</p>);
}
