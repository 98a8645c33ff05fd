import { useQuery } from "instep/react";
import { useState } from "react";
import { text, useCrew } from "./model";

const ORDERS = `
  SELECT name, o.value->>'title' AS title, o.value->>'place' AS place, o.value->>'due' AS due, o.value->>'state' AS state,
    o.value->>'isUrgent' AS isUrgent, s.id IS NOT NULL AS isSigned,
    o.unsaved OR c.unsaved OR s.unsaved AS isUnsaved, o.conflicted OR c.conflicted AS isConflicted
  FROM work_order AS o LEFT JOIN checklist AS c USING (name) LEFT JOIN sign_off AS s USING (name)
  WHERE name IS NOT NULL`;
const MATCHING = `AND o.id IN (SELECT id FROM work_order_search(replace(printf('"%w"*', ?), ' ', '"* "')))`;
const ONE_SCREEN = "ORDER BY o.value->>'due' LIMIT 50";

export function OrderList({ chosen, onChoose }: { chosen?: string; onChoose(name: string): void }) {
  const [typed, setTyped] = useState("");
  const words = typed.trim();
  const sql = `${ORDERS} ${words && MATCHING} ${ONE_SCREEN}`;
  const { rows, complete, loading, error } = useQuery(useCrew().space, sql, words ? [words] : []);
  return (
    <nav>
      <input
        type="search"
        placeholder="Search orders"
        value={typed}
        onChange={({ target }) => setTyped(target.value)}
      />
      {rows.map(({ name, title, place, due, state, isUrgent, isSigned, isUnsaved, isConflicted }) => (
        <button key={name} aria-current={name === chosen} onClick={() => onChoose(text(name))}>
          <time className={isUrgent ? "urgent" : ""}>{due}</time>
          <span>
            <b>{title}</b>
            <small>{place}</small>
          </span>
          {isConflicted ? (
            <i className="chip bad">Conflict</i>
          ) : isUnsaved ? (
            <i className="chip waiting">Unsaved</i>
          ) : isSigned ? (
            <i className="chip good">Signed</i>
          ) : (
            state !== "open" && <i className="chip">{state}</i>
          )}
        </button>
      ))}
      {rows.length === 0 && !loading && (
        <p className="empty">{error?.message ?? (complete ? "No order matches." : "Waiting for today's orders…")}</p>
      )}
    </nav>
  );
}
