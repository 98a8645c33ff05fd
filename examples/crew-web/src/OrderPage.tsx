// One work order. Each write is an `edit` of what is shown, so a colleague's change in between becomes a conflict, and is not lost.

import type { Conflict, Json, TableObject } from "instep";
import { useEffect, useState } from "react";
import { STATES, text, timeOf, useCrew, useNamed } from "./model";
import { Photos } from "./Photos";

export function OrderPage({ name }: { name: string }) {
  const { tablet, space, attempt } = useCrew();
  const order = useNamed("work_order", name);
  const checklist = useNamed("checklist", name);
  const signOff = useNamed("sign_off", name);
  if (!order?.value) return <article />;
  const steps = Object.entries(checklist?.value?.steps ?? {});
  const left = steps.filter(([, step]) => !step?.isDone).length;
  return (
    <article>
      <div className="title">
        <div>
          <small>
            {name} · due {text(order.value.due)} {order.value.isUrgent && <b className="urgent">· urgent</b>}
          </small>
          <h2>{text(order.value.title)}</h2>
          <p>{text(order.value.place)}</p>
        </div>
        <div className="segments">
          {STATES.map((state) => (
            <button
              key={state}
              aria-pressed={order.value.state === state}
              onClick={() => attempt(space.edit(order, { state }))}
            >
              {state}
            </button>
          ))}
        </div>
      </div>
      {[order, checklist].map((object) => object?.conflicted && <Conflicts key={object.id} object={object} />)}
      <section>
        <h3>Checklist {checklist?.unsaved && <i className="chip waiting">Unsaved</i>}</h3>
        {steps.map(([number, step]) => (
          <label className="step" key={number}>
            <input
              type="checkbox"
              checked={Boolean(step?.isDone)}
              disabled={Boolean(signOff)}
              onChange={({ target }) =>
                attempt(space.edit(checklist!, { steps: { [number]: { isDone: target.checked } } }))
              }
            />
            {text(step?.text)}
          </label>
        ))}
      </section>
      <Photos order={order} />
      {signOff ? (
        <p className={signOff.unsaved ? "notice waiting" : "notice good"}>
          Signed off on {text(signOff.value?.tablet)} at {timeOf(signOff.value?.timeMs)}
          {signOff.unsaved ? ", and not saved yet." : "."}
        </p>
      ) : (
        <button
          className="primary"
          disabled={!checklist || left > 0}
          onClick={() => attempt(space.put("sign_off", name, { tablet, timeMs: Date.now() }))}
        >
          {left > 0 ? `${left} to tick before signing off` : "Sign off"}
        </button>
      )}
    </article>
  );
}

/** Shows each side of each conflict. Writing the field again settles it. */
function Conflicts({ object }: { object: TableObject<unknown> }) {
  const { device, space, attempt } = useCrew();
  const [read, setRead] = useState<{ id: string; heldHeads: string[]; conflicts: Conflict[] }>();
  useEffect(() => attempt(space.get(object.id).then(setRead)), [object.heldHeads.join()]);
  return read?.conflicts.map(({ path, values }) => (
    <p className="notice bad" key={path}>
      <span>
        <b>Which {fieldsOf(path).join(" ")} is right?</b> Tablets disagree.
      </span>
      {values.map(({ value, change, author, timeMs }) => (
        <button key={change} onClick={() => attempt(space.edit(read, patchOf(path, value)))}>
          {text(value)} <small>{`${author === device.id ? "yours" : "theirs"}, ${timeOf(timeMs)}`}</small>
        </button>
      ))}
    </p>
  ));
}

function fieldsOf(pointer: string): string[] {
  const steps = pointer.split("/").slice(1);
  return steps.map((step) => step.replaceAll("~1", "/").replaceAll("~0", "~"));
}

function patchOf(pointer: string, value: Json): Json {
  return fieldsOf(pointer).reduceRight((inner, field) => ({ [field]: inner }), value);
}
