// The page of the browser's tests. It hands them the package, and the state that they keep in a tab.

import * as instep from "instep";
import { useQuery, useStatus } from "instep/react";
import { StrictMode, useState } from "react";
import { createRoot } from "react-dom/client";
import * as helpers from "./scenarios.js";
import { timeCalls } from "./timing.js";

function Crew({ space }: { space: instep.Space<helpers.Schema> }) {
  const [crew, setCrew] = useState(1);
  const sql = "SELECT value->>'title' AS title FROM work_order WHERE value->>'crew' = ? ORDER BY 1";
  const { rows, loading, error } = useQuery<{ title: string }>(space, sql, [crew]);
  const bad = useQuery(space, sql, [NaN]).error;
  const titles = error?.message ?? (loading ? "loading" : rows.map(({ title }) => title).join());
  return (
    <button
      title={bad?.name}
      onClick={() => setCrew(crew + 1)}
    >{`crew ${crew}: ${titles}; ${useStatus(space)?.unsaved}`}</button>
  );
}

const page = {
  ...instep,
  ...helpers,
  timeCalls,
  device: undefined as unknown as instep.Device,
  space: undefined as unknown as instep.Space<helpers.Schema>,
  /** A call that a later step comes back to. */
  later: Promise.resolve<unknown>(undefined),
  draw: () =>
    createRoot(document.querySelector("main")!).render(
      <StrictMode>
        <Crew space={page.space} />
      </StrictMode>,
    ),
};

declare global {
  var tab: typeof page;
  var admin: helpers.World["admin"];
  var confirmed: (id: string) => Promise<void>;
}
globalThis.tab = page;
