// Where the tablet stands: its link, what is unsaved, and what the cluster has refused.

import type { RefusedChange, Status } from "instep";
import { useStatus } from "instep/react";
import { useEffect, useState } from "react";
import { useCrew } from "./model";

export function SyncBar() {
  const { tablet, device, space, attempt } = useCrew();
  const status = useStatus(space);
  const [isPaused, setPaused] = useState(false);
  const [refused, setRefused] = useState<RefusedChange[]>([]);
  useEffect(() => attempt(device.pace().then((pace) => setPaused(pace === "paused"))), [status?.connected]);
  useEffect(() => attempt(space.refused().then(({ items }) => setRefused(items))), [status?.refused]);
  // One write can have several changes.
  const refusals = [...new Map(refused.map((change) => [change.object, change])).values()].slice(0, 3);
  const discard = async (object: string) => {
    for (const change of refused) if (change.object === object) await space.discardRefused(change.id);
  };
  const pause = (paused: boolean) => {
    setPaused(paused);
    attempt(device.setPace(paused ? "paused" : "live"));
  };
  return (
    <>
      <header>
        <h1>
          North depot <small>{tablet}</small>
        </h1>
        {status && <Chips status={status} />}
        <label className="switch">
          In a tunnel
          <input type="checkbox" role="switch" checked={isPaused} onChange={({ target }) => pause(target.checked)} />
        </label>
      </header>
      {status?.storage.cleared && (
        <p className="notice bad">The browser has deleted this app's storage. Keep it open until nothing is unsaved.</p>
      )}
      {status?.storageBlocked && <p className="notice bad">{status.problem}</p>}
      {refusals.map(({ object, type, reason }) => (
        <p className="notice bad" key={object}>
          <span>
            <b>A {type.replace("_", " ")} was refused:</b> {reason}
          </span>
          <button onClick={() => attempt(space.retryRefused())}>Try again</button>
          <button onClick={() => attempt(discard(object))}>Discard</button>
        </p>
      ))}
    </>
  );
}

function Chips({ status: { connected, inStep, unsaved, refused, problem } }: { status: Status }) {
  return (
    <div className="chips" role="status">
      {refused > 0 && <span className="chip bad">{refused} refused</span>}
      {unsaved > 0 && <span className="chip waiting">{unsaved} unsaved</span>}
      <span className={inStep ? "chip good" : "chip"} title={problem ?? undefined}>
        {inStep ? "In step" : connected ? "Catching up" : "Offline"}
      </span>
    </div>
  );
}
