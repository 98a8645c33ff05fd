// Hooks that draw a component again whenever a query's result or a space's status changes.

import { useEffect, useState } from "react";
import { encode } from "./calls.js";
import type { Space } from "./space.js";
import type { Cell, Json, Rows, Status } from "./types.js";

export interface QueryState<Row> extends Rows<Row> {
  /** There is no result yet for this statement and these parameters. */
  loading: boolean;
  /** The query has ended with this. `rows` stay as they last were. */
  error?: Error | undefined;
}

const NOTHING = { rows: [], complete: false };

/** A live query. It starts afresh when `sql` or the values of `params` change. */
export function useQuery<Row = Record<string, Cell>>(
  space: Pick<Space, "watch">,
  sql: string,
  params: readonly Json[] = [],
): QueryState<Row> {
  const watch = (signal: AbortSignal) => space.watch<Row>(sql, params, { signal });
  const { item, error } = useLatest(space, keyOf(sql, params), watch);
  return { ...(item ?? NOTHING), loading: !item && !error, error };
}

/** Parameters that JSON cannot hold fail the query, and not the drawing. */
function keyOf(sql: string, params: readonly Json[]): string {
  try {
    return encode([sql, params]);
  } catch (error) {
    return String(error);
  }
}

/** The space's status, once it has been read. It is undefined again if the device closes. */
export function useStatus(space: Pick<Space, "watchStatus">): Status | undefined {
  const { item, error } = useLatest(space, "", (signal) => space.watchStatus({ signal }));
  return error ? undefined : item;
}

/** `space` and `key` stand for all that `watch` depends on. */
function useLatest<Item>(
  space: object,
  key: string,
  watch: (signal: AbortSignal) => AsyncIterable<Item>,
): { item?: Item | undefined; error?: Error } {
  const [state, setState] = useState<{ space: object; key: string; item?: Item | undefined; error?: Error }>();
  useEffect(() => {
    const stop = new AbortController();
    void (async () => {
      let item: Item | undefined;
      try {
        for await (item of watch(stop.signal)) if (!stop.signal.aborted) setState({ space, key, item });
      } catch (error) {
        if (!stop.signal.aborted) setState({ space, key, item, error: error as Error });
      }
    })();
    return () => stop.abort();
  }, [space, key]);
  return state?.space === space && state.key === key ? state : {};
}
