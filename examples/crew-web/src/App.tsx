import { useState } from "react";
import { type Crew, CrewContext } from "./model";
import { OrderList } from "./OrderList";
import { OrderPage } from "./OrderPage";
import { SyncBar } from "./SyncBar";

export function App(opened: Omit<Crew, "attempt">) {
  const [chosen, choose] = useState<string>();
  const [failure, setFailure] = useState<string>();
  const attempt = (call: Promise<unknown>) => void call.catch((error: Error) => setFailure(error.message));
  return (
    <CrewContext value={{ ...opened, attempt }}>
      <SyncBar />
      {failure && (
        <p className="notice bad" role="alert">
          <span>That has failed: {failure}</span>
          <button onClick={() => setFailure(undefined)}>Dismiss</button>
        </p>
      )}
      <main>
        <OrderList chosen={chosen} onChoose={choose} />
        {chosen ? <OrderPage key={chosen} name={chosen} /> : <p className="empty">Choose a work order.</p>}
      </main>
    </CrewContext>
  );
}
