// The half of the page about the whole cluster.

import { bytes, count, element, follow, percent, row, say, show, showFigures } from "./drawing.js";

// Past this many nodes, only those that need attention are listed at first.
const LISTED_NODES = 12;

const counted = (number, thing) => `${count(number)} ${thing}${number === 1 ? "" : "s"}`;
const figure = (value, format) => [value === null ? "" : format(value), "number"];

// What is amiss, the worst first, each with its colour.
function findings(cluster) {
  const { unavailable, degraded, nodes, zones } = cluster;
  const down = nodes.filter((node) => !node.up).length;
  const troubled = nodes.filter((node) => node.up && node.needs_attention).length;
  return [
    cluster.groups_down && [`All owners are down in ${counted(cluster.groups_down, "group")}, whose spaces cannot save or be listed`, "bad"],
    unavailable.count && [`${counted(unavailable.count, "space")} cannot save`, "bad"],
    cluster.closed && ["Spaces are closed to devices until `instep cluster open`", "bad"],
    ...zones.map(({ zone, up }) => zone && !up && [`Zone ${zone} is down`, "bad"]),
    down && [`${counted(down, "node")} of ${count(nodes.length)} down`, "weak"],
    degraded.count && [`${counted(degraded.count, "space")} lacking a copy`, "weak"],
    cluster.may_miss_spaces && ["A space whose owners are all down is not listed", "weak"],
    troubled && [`${counted(troubled, "node")} in need of attention`, "weak"],
    cluster.moving_to_version && [`Moving to map version ${cluster.moving_to_version}`, "weak"],
    cluster.lost_payloads && [`${counted(cluster.lost_payloads, "large payload")} lost`, "weak"],
  ].filter(Boolean);
}

function showVerdict(cluster) {
  // A healthy cluster may have warnings, such as a disk that is getting full.
  const others = findings(cluster);
  say("#verdict", ...(cluster.healthy ? ["Healthy", "good"] : (others.shift() ?? ["Not healthy", "weak"])));
  show("#findings", others.map(([text, colour]) => element("li", text, colour)));
}

function showZones({ zones }) {
  show("#zones", zones.map((zone) => row(
    [zone.zone || "none", "name"],
    [`${zone.up} of ${zone.nodes}`, !zone.up ? "bad" : zone.up < zone.nodes ? "weak" : "good"],
    figure(zone.ready, count),
    figure(zone.devices, count),
    figure(zone.up ? zone.disk_bytes : null, bytes),
    figure(zone.least_free_bytes, bytes),
  )));
}

function showNodes({ nodes }) {
  const all = document.querySelector("#all-nodes");
  all.parentElement.hidden = nodes.length <= LISTED_NODES;
  const troubled = nodes.filter((node) => node.needs_attention).sort((a, b) => b.up - a.up);
  const listed = all.checked || all.parentElement.hidden ? nodes : troubled.slice(0, LISTED_NODES);
  say("#nodes-note", `${count(troubled.length)} of ${count(nodes.length)} in need of attention`);
  show("#nodes", listed.map((node) => row(
    [node.index],
    [node.address],
    [node.zone, "name"],
    [node.state, `name ${!node.ready ? "bad" : node.needs_attention ? "weak" : "good"}`],
    [node.release ?? ""],
    figure(node.spaces, count),
    figure(node.devices, count),
    figure(node.disk_bytes, bytes),
    figure(node.disk_free_bytes, (free) => `${bytes(free)} (${percent(free / node.disk_total_bytes)})`),
  )));
}

// Fills the section of this name with the first items of a list, or hides it if there are none.
function showList(name, list, cells) {
  document.querySelector(`#${name}`).hidden = !list.count;
  say(`#${name} small`, list.first.length < list.count ? `${list.first.length} of ${count(list.count)}` : "");
  show(`#${name} tbody`, list.first.map((item) => row(...cells(item))));
}

function showSpaces({ unavailable, degraded, largest }) {
  const named = (space) => [[space.name ?? "", "name"], [space.id, "id"], [space.owners.join(", ")]];
  const lack = (space, node) => (space.lacks?.[node] ? `${node} (lacks ${space.lacks[node].replace("_", " ")})` : node);
  const copies = (colour) => (space) => [...named(space), [(space.missing_on ?? []).map((node) => lack(space, node)).join(", "), colour]];
  showList("unavailable", unavailable, copies("bad"));
  showList("degraded", degraded, copies("weak"));
  showList("largest", largest, (space) => [...named(space), figure(space.objects, count), figure(space.devices, count), figure(space.bytes, bytes)]);
}

function showDevices(fleet) {
  say("#devices-note", fleet.gaps.join("; "));
  showFigures("#devices", {
    "Enrolled": count(fleet.devices),
    "Silent for a day": count(fleet.silent_for_a_day),
    "Silent for a week": count(fleet.silent_for_a_week),
    "Never seen": count(fleet.never_seen),
  });
  showList("silent", fleet.silent, ({ id, silent_days, version, spaces, first_spaces }) => [
    [id, "id"],
    [silent_days === null ? "never" : `${counted(silent_days, "day")} ago`],
    [version ?? ""],
    [first_spaces.join(", ") + (spaces > first_spaces.length ? ` and ${count(spaces - first_spaces.length)} more` : ""), "name"],
  ]);
}

follow("v1/cluster/devices", 120000, (fleet) => fleet && showDevices(fleet));

let last;
document.querySelector("#all-nodes").addEventListener("change", () => last && showNodes(last));
follow("v1/cluster", 30000, (cluster) => {
  document.querySelector("#cluster").classList.toggle("stale", !cluster);
  if (!cluster) return say("#verdict", "no answer from the node; trying again", "bad");
  for (const part of [showVerdict, showZones, showNodes, showSpaces]) part(cluster);
  last = cluster;
});
