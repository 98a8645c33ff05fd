// Today's work. Names and keys make all of it safe to repeat, so a restart undoes nothing that a crew has done.

/** @type {[title: string, place: string, due: string, isUrgent: boolean][]} */
const ORDERS = [
  ["Replace cracked fishplate", "Down main, km 41.2", "06:30", true],
  ["Renew rail clips", "Up slow, km 38.7", "07:45", false],
  ["Grease points 214A", "North junction", "09:00", false],
  ["Clear blocked drain", "Tunnel, south portal", "10:15", true],
  ["Measure gauge after tamping", "Platform 2", "11:30", false],
  ["Inspect signal cable route", "Up main, km 44.0", "13:00", false],
  ["Replace two sleepers", "Depot road 3", "14:30", false],
];
const STEPS = ["Line block confirmed", "Lookout posted", "Work done to standard", "Site clear of tools"];

/** @param {import("instep").Space<import("../src/model").Schema>} space */
export async function putTodaysWork(space) {
  await space.sync();
  for (const [at, [title, place, due, isUrgent]] of ORDERS.entries()) {
    const name = `WO-${4101 + at}`;
    const photos = /** @type {Record<string, string>} */ ({});
    for (const [side, caption] of ["From the north", "From the south"].entries()) {
      photos[(await space.create("photo", picture(at - 3 + 4 * side), { key: `${name} ${caption}` })).id] = caption;
    }
    await space.put("work_order", name, { title, place, due, isUrgent, state: "open", photos });
    const steps = Object.fromEntries(STEPS.map((text, step) => [step, { text, isDone: false }]));
    await space.put("checklist", name, { steps });
  }
  await space.sync();
}

/**
 * Draws a track that bends away, as a BMP file.
 * @param {number} bend
 */
function picture(bend) {
  const [width, height, horizon] = [480, 320, 96];
  const file = Buffer.alloc(26 + width * height * 3);
  file.write("BM");
  [file.length, 0, 26, 12].forEach((word, at) => file.writeUInt32LE(word, 2 + 4 * at));
  [width, height, 1, 24].forEach((word, at) => file.writeUInt16LE(word, 18 + 2 * at));
  for (let y = 0; y < height; y++) {
    for (let x = 0; x < width; x++) {
      const near = (y - horizon) / (height - horizon);
      const across = Math.abs(x - width / 2 - bend * 22 * (1 - near) ** 3) / (near * 110);
      const grain = (Math.sin(x * 12.9898 + y * 78.233) * 43758.5453) % 1;
      let colour = [92, 128, 74];
      if (near <= 0) colour = [168 + y / 2, 200 + y / 3, 232];
      else if (Math.abs(across - 1) < 0.06) colour = [216, 218, 222];
      else if (across < 1.45 && (5 / near) % 1 < 0.4) colour = [96, 72, 54];
      else if (across < 2.1) colour = [146, 140, 132];
      const shades = colour.map((shade) => shade + (near > 0 ? grain * 16 : 0));
      file.set(shades.toReversed(), 26 + ((height - 1 - y) * width + x) * 3);
    }
  }
  return file;
}
