// Photos stay off the tablet until one is asked for.

import type { TableObject } from "instep";
import { useEffect, useState } from "react";
import { type Order, text, timeOf, useCrew } from "./model";

export function Photos({ order }: { order: TableObject<Order> }) {
  const { space, attempt } = useCrew();
  const add = async (file: File) => {
    const { id } = await space.create("photo", file);
    await Promise.all([space.edit(order, { photos: { [id]: `Taken at ${timeOf(Date.now())}` } }), space.pin(id)]);
  };
  const photos = Object.entries(order.value.photos ?? {}).map(([id, caption]) => ({ id, caption: text(caption) }));
  photos.sort((one, other) => one.caption.localeCompare(other.caption));
  return (
    <section>
      <h3>Photos</h3>
      <div className="photos">
        {photos.map((photo) => (
          <Photo key={photo.id} {...photo} />
        ))}
        <label className="tile add">
          + Add a photo
          <input
            type="file"
            accept="image/*"
            onChange={({ target }) => {
              if (target.files?.[0]) attempt(add(target.files[0]));
              target.value = "";
            }}
          />
        </label>
      </div>
    </section>
  );
}

function Photo({ id, caption }: { id: string; caption: string }) {
  const { space } = useCrew();
  const [asks, setAsks] = useState(0);
  const [url, setUrl] = useState<string>();
  const [note, setNote] = useState("Tap to fetch");
  useEffect(() => {
    const leaving = new AbortController();
    const { signal } = leaving;
    const show = async () => {
      if (asks > 0) {
        setNote("Waiting for it…");
        await space.fetch(id, { signal });
      }
      // With this type a browser draws it in an `img`, and never runs it as a page.
      const blob = await (await space.payload(id, { signal }))?.blob({ type: "application/octet-stream", signal });
      if (!blob || signal.aborted) return;
      const url = URL.createObjectURL(blob);
      signal.addEventListener("abort", () => URL.revokeObjectURL(url));
      setUrl(url);
    };
    show().catch(() => asks > 0 && !signal.aborted && setNote("Out of reach. Tap to try again"));
    return () => leaving.abort();
  }, [space, id, asks]);
  return url ? (
    <figure className="tile">
      <img src={url} alt={caption} />
      <figcaption>{caption}</figcaption>
    </figure>
  ) : (
    <button className="tile" onClick={() => setAsks(asks + 1)}>
      <b>{caption}</b>
      <small>{note}</small>
    </button>
  );
}
