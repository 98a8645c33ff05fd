// The half of the page about this node.

import { bytes, count, element, follow, percent, row, say, show, showFigures } from "./drawing.js";

const PLOTTED_S = 120;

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

function showSummary({ node, condition }) {
  document.title = `instep node ${node.index}`;
  say("#title", `Node ${node.index}`);
  say("#condition", condition, condition !== "ready" ? "bad" : node.spaces_degraded ? "weak" : "good");
  const moving = node.transition;
  const notices = [
    moving && `Moving to map version ${moving.target.version}: ${bytes(moving.done_bytes)} of ${bytes(moving.total_bytes)}`,
    node.lacks_bbr && "This node cannot use BBR, so devices on lossy links catch up slowly. Its log says why",
    node.lacks_room && "The disk has no room for large payloads",
    node.payload_error && `Large payloads cannot be stored: ${node.payload_error}`,
    node.peers.some((peer) => peer.has_twin) && "A second process has run with a peer's key",
    node.set_apart_bytes && "A damaged log is set apart",
    node.damaged_trees && `Trees that lack a change which no owner has: ${count(node.damaged_trees)}`,
    node.unremoved_payloads && `Deleted payloads that the disk refuses to remove: ${count(node.unremoved_payloads)}`,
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
  showFigures("#figures", figures);
}

function showPeers({ node }) {
  const everyNode = new Map([...node.map.node, ...(node.transition?.target.node ?? [])].map((info) => [info.index, info]));
  show("#peers", node.peers.map((peer) => {
    const { address = "", zone = "" } = everyNode.get(peer.index) ?? {};
    const link = peer.connected ? ["connected", "good"] : ["not connected", "bad"];
    const behind = (field) => [peer.connected ? bytes(peer[field]) : "", "number"];
    return row([peer.index], [address], [zone, "name"], link, behind("behind_bytes"), behind("unacknowledged_bytes"));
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

let before;
follow("v1/status", 8000, (answer) => {
  const state = answer && { ...answer, at: performance.now() / 1000 };
  document.querySelector("#node").classList.toggle("stale", !state);
  if (state) {
    for (const part of [showSummary, showPeers, showSpaces]) part(state);
    for (const plot of plots) drawPlot(plot, state, before);
  } else {
    say("#condition", "no answer", "bad");
  }
  before = state;
});
