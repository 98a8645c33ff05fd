// Shows a box's /v1/status, once a second.

const TONES = { in_step: "good", behind: "weak", filling: "weak", stale: "bad", denied: "bad" };

function show(id, text) {
  document.getElementById(id).textContent = text;
}

function size(bytes) {
  const power = Math.min(4, Math.floor(Math.log10(Math.max(bytes, 1)) / 3));
  return `${(bytes / 1000 ** power).toFixed(power ? 1 : 0)} ${["B", "kB", "MB", "GB", "TB"][power]}`;
}

function list(types) {
  return types === "all" ? "all" : types.join(", ");
}

function row(space) {
  const refused = list(space.refused_types);
  const cells = [
    [space.name ?? space.space, "name"],
    [space.condition.replace("_", " "), TONES[space.condition]],
    [space.age_s === null ? "never" : `${Math.round(space.age_s)} s ago`, "number"],
    [space.devices, "number"],
    [list(space.served_types), "name"],
    [space.problem ?? (refused && `no room for ${refused}`), "name bad"],
  ];
  const line = document.createElement("tr");
  for (const [textContent, className] of cells) {
    line.append(Object.assign(document.createElement("td"), { textContent, className }));
  }
  return line;
}

async function refresh() {
  const [condition, main] = [document.getElementById("condition"), document.querySelector("main")];
  try {
    const answer = await fetch("v1/status");
    const status = await answer.json();
    if (!answer.ok) throw new Error(status.message);
    Object.assign(condition, { textContent: status.condition, className: status.ready ? "good" : "weak" });
    show("devices", status.devices);
    show("catching-up", status.catching_up);
    show("fetched", size(status.fetched_bytes));
    show("served", size(status.served_bytes));
    show("disk", `${size(status.disk_bytes)} of ${size(status.disk_budget_bytes)}`);
    document.getElementById("spaces").replaceChildren(...status.spaces.map(row));
    main.className = "";
  } catch (error) {
    Object.assign(condition, { textContent: `the box does not answer: ${error.message}`, className: "bad" });
    main.className = "stale";
  }
  setTimeout(refresh, 1000);
}

refresh();
