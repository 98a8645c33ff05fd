// Asks the node for its state once a second, and draws it. Whatever comes from the node is set as text, never as markup.

const PLOTTED_S = 120;

const count = (value) => Math.round(value).toLocaleString("en");
const percent = (value) => `${Math.round(value * 100)}%`;
function bytes(value) {
  const power = Math.min(4, Math.floor(Math.log10(Math.max(1, value)) / 3));
  return `${(value / 1000 ** power).toFixed(power ? 1 : 0)} ${["B", "kB", "MB", "GB", "TB"][power]}`;
}
const lag = (node) => node.peers.reduce((sum, peer) => sum + peer.behind_bytes, 0);

// A plot of a `total` shows how fast it grows; one of a `level` shows it as it is.
const plots = [
  { title: "Changes saved per second", total: (state) => state.node.counters.visible, format: count },
  { title: "Sent per second", total: (state) => state.sent_bytes, format: bytes },
  { title: "Connected devices", level: (state) => state.node.devices, format: count },
  { title: "Saving thread busy", total: (state) => state.core_busy_s, format: percent },
].map((plot) => {
  const figure = document.querySelector("#plot").content.firstElementChild.cloneNode(true);
  figure.querySelector("figcaption span").textContent = figure.querySelector("svg").ariaLabel = plot.title;
  document.querySelector("#plots").append(figure);
  return { ...plot, figure, points: [] };
});

function element(tag, text, className = "") {
  return Object.assign(document.createElement(tag), { textContent: text, className });
}

function parent(tag, children) {
  const made = document.createElement(tag);
  made.append(...children);
  return made;
}

// Children that have not changed stay, so that selected text stays selected.
function fill(target, children) {
  while (target.children.length > children.length) target.lastChild.remove();
  children.forEach((child, at) => {
    const shown = target.children[at];
    if (!shown) target.append(child);
    else if (shown.children.length) fill(shown, [...child.children]);
    else if (!shown.isEqualNode(child)) shown.replaceWith(child);
  });
}

const show = (selector, children) => fill(document.querySelector(selector), children);
const row = (...cells) => parent("tr", cells.map(([text, className]) => element("td", text, className)));

function showCondition(text, good) {
  Object.assign(document.querySelector("#condition"), { textContent: text, className: good ? "good" : "bad" });
}

function showSummary({ node, condition }) {
  document.title = document.querySelector("#title").textContent = `instep node ${node.index}`;
  showCondition(condition, condition === "ready");
  const moving = node.transition;
  const notices = [
    moving && `Moving to map version ${moving.target.version}: ${bytes(moving.done_bytes)} of ${bytes(moving.total_bytes)}`,
    node.lacks_bbr && "This node cannot use BBR, so devices on lossy links catch up slowly. Its log says why",
    node.lacks_room && "The disk has no room for large payloads",
    node.payload_error && `Large payloads cannot be stored: ${node.payload_error}`,
    node.peers.some((peer) => peer.has_twin) && "A second process has run with a peer's key",
    node.set_apart_bytes && "A damaged log is set apart",
    node.damaged_trees && `Trees that lack a change which no owner has: ${count(node.damaged_trees)}`,
    node.missing_payloads && `Large payloads to fetch from peers: ${count(node.missing_payloads)}`,
  ];
  show("#notices", notices.filter(Boolean).map((text) => element("li", text)));
  const figures = {
    "Devices": count(node.devices),
    "Widening": count(node.fetching),
    "Catching up": count(node.catching_up),
    "Spaces": count(node.spaces),
    "Behind its peers": bytes(lag(node)),
    "Unsaved changes": count(node.unsaved),
    "Disk": bytes(node.disk_bytes),
  };
  show("#figures", Object.entries(figures).map(([name, value]) => parent("div", [element("dt", name), element("dd", value)])));
}

function showNodes({ node }) {
  const everyNode = new Map([...node.map.node, ...(node.transition?.target.node ?? [])].map((info) => [info.index, info]));
  show("#nodes", [...everyNode.values()].map(({ index, address, zone }) => {
    const peer = node.peers.find((peer) => peer.index === index);
    const link = index === node.index ? ["this node"] : peer?.connected ? ["connected", "good"] : ["not connected", "bad"];
    const behind = (field) => [peer?.connected ? bytes(peer[field]) : "", "number"];
    return row([index], [address], [zone, "name"], link, behind("behind_bytes"), behind("unacknowledged_bytes"));
  }));
}

function showSpaces({ node, spaces }) {
  const note = spaces.length < node.spaces ? `${spaces.length} of ${count(node.spaces)}, busiest first` : "";
  document.querySelector("#spaces-note").textContent = node.spaces ? note : "none yet";
  show("#spaces", spaces.map((space) => row(
    [space.name ?? "", "name"],
    [space.space, "id"],
    [space.digest, "id"],
    !space.serving ? ["not serving", "bad"] : space.lack ? [`serving, lacks ${space.lack.replace("_", " ")}`, "bad"] : ["serving", "good"],
    [count(space.objects), "number"],
    [count(space.devices), "number"],
  )));
}

function drawPlot(plot, state, before) {
  if (plot.total && !before) return;
  // A total that fell belongs to a node that has restarted.
  const value = plot.level?.(state) ?? Math.max(0, plot.total(state) - plot.total(before)) / (state.at - before.at);
  plot.points = [...plot.points.filter(([at]) => at > state.at - PLOTTED_S), [state.at, value]];
  const peak = Math.max(...plot.points.map(([, value]) => value));
  const place = ([at, value]) => `${PLOTTED_S - (state.at - at)},${40 - (38 * value) / (peak || 1)}`;
  plot.figure.querySelector("polyline").setAttribute("points", plot.points.map(place).join(" "));
  plot.figure.querySelector("strong").textContent = plot.format(value);
  plot.figure.querySelector(".peak").textContent = `peak ${plot.format(peak)}`;
}

async function ask() {
  const answer = await fetch("v1/status", { cache: "no-store", signal: AbortSignal.timeout(8000) });
  if (!answer.ok) throw new Error(answer.statusText);
  return { ...(await answer.json()), at: performance.now() / 1000 };
}

for (let before; ; await new Promise((resume) => setTimeout(resume, 1000))) {
  const state = await ask().catch(() => undefined);
  document.body.classList.toggle("stale", !state);
  if (state) {
    for (const part of [showSummary, showNodes, showSpaces]) part(state);
    for (const plot of plots) drawPlot(plot, state, before);
  } else {
    showCondition("no answer from the node; trying again", false);
  }
  before = state;
}
