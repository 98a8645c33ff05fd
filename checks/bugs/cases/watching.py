"""An operator is told what is not so, or a command that admits or shuts out devices does not do its job."""

import itertools
import json
import os
import re
import signal
import socket
import subprocess
import time
from typing import Any

from catalogue import HERE, Seen, case
from disks import Disk
from network import Link
from processes import FIRST_NODE_PORT, HOST, Device, Json, Process
from rig import Ran, Rig
from waits import NEVER, Repeating, after, aside, need, now, shell, side_by_side, until, waited

SERVICE_USER = 64_000


def _listed(rig: Rig, device: Device) -> Json:
    (row,) = [it for it in json.loads(rig.instep("cluster", "devices", rig.cluster, "--json")) if it["id"] == device.id]
    return dict(row)


def _clock_ms() -> int:
    return int(time.time() * 1000)


def _run(words: list[object], **how: Any) -> Ran:
    done = subprocess.run([str(word) for word in words], capture_output=True, text=True, timeout=200, **how)
    return Ran(done.returncode, done.stdout.strip(), done.stderr.strip())


def _operator(rig: Rig, link: Link) -> int:
    """The group of commands that reach the nodes over this link."""
    operator = Process(rig.program, rig.folder / "operator")
    link.carry(operator, rig.nodes)
    return operator.group


def _claims_in_step(rig: Rig, tablet: Device, saved_ms: int, count: int) -> Seen:
    for _ in range(12):
        time.sleep(1)
        claimed = (_listed(rig, tablet)["last_in_step_ms"] or 0) >= saved_ms
        if claimed:
            time.sleep(5)  # for what is on its way
            break
    held, status = tablet.held("order"), tablet.status()
    need(rig.is_control or (status["connected"] and held < count), "the tablet is connected and behind")
    seen = f"listed as in step: {claimed}; 5 s later it holds {held} of {count} and says in_step={status['in_step']}"
    return claimed and held < count, seen


@case(30)
def tablet_that_is_behind_in_one_of_its_spaces_is_listed_as_in_step(rig: Rig) -> Seen:
    """It returns to 10 MB of changes at 256 kbit/s, and is also in a quiet space. In the control it is not."""
    rig.start()
    spaces, link = rig.spaces(1 if rig.is_control else 2), Link()
    office, tablet = rig.device("office"), rig.device("tablet", ["order"], spaces, link)
    office.save("order", {"n": 0})
    tablet.sync()
    tablet.stop()
    time.sleep(1)
    office.fill("order", 10_000, 1000)
    office.flush()
    saved_ms = _clock_ms()
    link.kbit = 256
    tablet.start()
    return _claims_in_step(rig, tablet, saved_ms, 10_001)


@case(45)
def paused_node_lists_a_dead_tablet_as_seen_and_in_step(rig: Rig) -> Seen:
    """The tablet dies just after its node has been paused for 30 s. The control pauses no node."""
    node, *_ = rig.start()
    office, tablet = rig.device("office"), rig.device_at([node], "tablet")
    with Repeating(0.1, lambda: office.create("order", {"at": now()})):
        time.sleep(5)
        if not rig.is_control:
            node.pause()
        tablet.kill()
        died_ms = _clock_ms()
        time.sleep(30)
        office.flush()
        node.resume()
        rig.ready()
    time.sleep(3)
    row = _listed(rig, tablet)
    seen, in_step = [((row[field] or 0) - died_ms) / 1000 for field in ("last_seen_ms", "last_in_step_ms")]
    return max(seen, in_step) > 20, f"last seen {seen:.0f} s and last in step {in_step:.0f} s after it had died"


@case(10)
def list_of_members_given_to_a_grant_replaces_the_labels(rig: Rig) -> Seen:
    """`space members north | space grant south --from -`. The control takes the first column."""
    rig.start()
    south, tablet = rig.new_space("south"), rig.enrol("tablet", role=None)
    grant = ["--from", "-", "--role", "writer", *rig.admin]
    rig.instep("space", "grant", rig.space, *grant, given=f"{tablet.id} Van 3\n")
    need(_listed(rig, tablet)["label"] == "Van 3", "the tablet has its label")
    members = rig.instep("space", "members", rig.space, *rig.admin)
    given = members.split()[0] if rig.is_control else members
    ran = rig.attempt("space", "grant", south, *grant, given=given.encode())
    label = _listed(rig, tablet)["label"]
    return label != "Van 3", f"the grant gave {ran.code} ({ran.error}), and the label is {label!r}"


@case(10)
def tablet_of_a_deleted_space_stops_the_revocation_of_a_whole_list(rig: Rig) -> Seen:
    """Two tablets are stolen, and the only space of one has been deleted. The control deletes none."""
    rig.start()
    site = rig.new_space("site")
    office, stolen, spare = rig.device("office"), rig.device("stolen"), rig.enrol("spare", [site])
    if not rig.is_control:
        rig.instep("space", "delete", site, "--yes", *rig.admin)
    ran = rig.attempt("cluster", "revoke", rig.cluster, stolen.id, spare.id)
    order = office.save("order", {"n": 1})["id"]
    is_served = waited(lambda: stolen.has(order), 3) < 3
    return is_served, f"exit {ran.code}: {(ran.error or ran.out)[:60]}; the other tablet is served: {is_served}"


def _far_operator(rig: Rig) -> tuple[int, Device]:
    rig.start()
    spaces = [rig.space, *side_by_side(lambda number: rig.new_space(f"depot{number}"), range(299), 4)]
    office = rig.enrol("office", role=None)
    side_by_side(lambda space: rig.grant(space, office), spaces, 4)
    office.start()
    for handle in map(office.at, spaces):
        handle.select("all")
        handle.batch([{"type": f"inspection_form_{kind}", "patch": {"n": 1}} for kind in range(12)])
    for handle in map(office.at, spaces):
        handle.flush()
    office.stop()
    stolen = rig.device("stolen")

    def listed() -> Any:
        return json.loads(rig.instep("space", "list", "--json", *rig.admin))

    until(lambda: all(len(it["bytes_by_type"]) >= 12 for it in listed()), "the sizes are known", 60, 1)
    time.sleep(6)
    need(rig.is_healthy(30), "the cluster is healthy")
    return _operator(rig, Link(0 if rig.is_control else 400, 0.1)), stolen


@case(90)
def sound_nodes_are_called_down_over_a_slow_link_and_nothing_is_revoked(rig: Rig) -> Seen:
    """300 spaces of 12 types, and an operator on 400 kbit/s. The control's link has no limit."""
    group, stolen = _far_operator(rig)
    status = _run([rig.program, "cluster", "status", rig.cluster, "--wait", 20], group=group)
    revoke = _run([rig.program, "cluster", "revoke", rig.cluster, stolen.id, "--timeout", 120], group=group)
    need(all(node.is_ready() for node in rig.nodes), "the nodes are ready")
    is_member = stolen.id in rig.instep("space", "members", rig.space, *rig.admin)
    seen = f"status gave {status.code} ({status.error[:150]!r}), revoke {revoke.code}; still a member: {is_member}"
    return status.code != 0 or is_member, seen


def _run_unit(rig: Rig, name: str) -> Ran:
    """With the user and the capabilities that the unit names."""
    unit = (HERE / f"../../deploy/instep-{name}.service").read_text()
    line = re.findall(r"(?m)^ExecStart=\S+ (.*)$", unit)[0].replace("/etc/instep/cluster", str(rig.cluster))
    rights = [f"--reuid={SERVICE_USER}", f"--regid={SERVICE_USER}", "--clear-groups"] * ("\nUser=instep\n" in unit)
    rights += ["--bounding-set=-all", "--inh-caps=-all"] * ("\nCapabilityBoundingSet=\n" in unit)
    return _run(["setpriv", *rights, rig.program, *(word for word in line.split() if not word.startswith("$"))])


@case(10)
def units_for_repair_and_expiry_cannot_share_the_clusters_folder(rig: Rig) -> Seen:
    """Both are tried with each owner that their comments name. The control gives each unit the owner it wants."""
    rig.start()
    failures = {}
    for owner in (0, SERVICE_USER):
        shell("chown", "-R", f"{owner}:{owner}", rig.cluster)
        runs = {name: _run_unit(rig, name) for name in ("repair", "expire")}
        failures[owner] = {name: ran.error[-45:] for name, ran in runs.items() if ran.code != 0}
    is_stuck = failures[0].keys() & failures[SERVICE_USER].keys() if rig.is_control else all(failures.values())
    return bool(is_stuck), f"the units that fail, by the folder's owner: {failures}"


@case(40)
def healthy_cluster_stops_saving_when_one_node_is_stopped(rig: Rig) -> Seen:
    """Two nodes have no link, and the third is stopped for its upgrade. In the control they have one."""
    one, other, third = rig.start()
    office = rig.device("office")
    office.save("order", {"n": 0})
    if not rig.is_control:
        rig.firewall.part(one, [other])
        until(lambda: other.metric("peer_connected") == 1, "the link is down")
    time.sleep(10)
    if not rig.is_healthy(10):
        return False, "the cluster is not called healthy"
    degraded = sum(node.metric("spaces_degraded") for node in rig.nodes)
    third.stop()
    took = office.time_to_save("order", {"n": 1}, 20)
    return took > 20, f"called healthy (spaces_degraded: {degraded:.0f}); a write was then saved {after(took)}"


@case(40, needs_room=True)
def tablet_that_is_widening_is_listed_as_in_step_in_its_new_types(rig: Rig) -> Seen:
    """It has selected a type of 10 MB at 256 kbit/s. The control's link is fast."""
    rig.start()
    office, link = rig.device("office"), Link()
    office.fill("order", 10_000, 1000)
    office.flush()
    tablet = rig.device("tablet", ["note"], link=link)
    link.kbit = 0 if rig.is_control else 256
    tablet.select(["note", "order"])
    until(lambda: "order" in _listed(rig, tablet)["types"], "the new selection is listed")
    return _claims_in_step(rig, tablet, _clock_ms() + 2000, 10_000)


@case(20)
def revoked_tablet_is_still_listed_by_an_owner_that_is_cut_off(rig: Rig) -> Seen:
    """The first owner misses a revocation and a grant, and then the second is stopped. The control cuts nothing."""
    nodes = rig.start()
    (space,) = json.loads(rig.instep("space", "list", "--json", *rig.admin))
    first, second, _ = (nodes[index] for index in space["owners"])
    lost, new = rig.enrol("lost"), rig.enrol("new", role=None)
    time.sleep(1)
    if not rig.is_control:
        rig.firewall.part(first, nodes)
        until(lambda: not first.is_ready(), "the owner is cut off")
    rig.revoke(rig.space, lost)
    rig.grant(rig.space, new)
    time.sleep(1)
    second.stop()
    time.sleep(5)
    ran = rig.attempt("cluster", "devices", rig.cluster)
    has_warned = ran.code != 0 or any("seen later" not in line for line in ran.error.splitlines())
    is_stale = lost.id in ran.out or new.id not in ran.out
    seen = f"it lists the revoked one: {lost.id in ran.out}, the new one: {new.id in ran.out}; {ran.error!r}"
    return is_stale and not has_warned, seen


@case(70)
def stolen_tablet_is_served_while_the_revocation_waits_for_other_spaces(rig: Rig) -> Seen:
    """One node is dead and one is cut off, so over 100 spaces cannot save. In the control both are dead."""
    nodes = rig.start(6)
    side_by_side(lambda number: rig.new_space(f"depot{number}"), range(500), 4)
    spaces = json.loads(rig.instep("space", "list", "--json", *rig.admin))

    def stopped(pair: tuple[int, int]) -> list[str]:
        return [it["id"] for it in spaces if set(pair) <= set(it["owners"])]

    pair = max(itertools.combinations(range(6), 2), key=lambda pair: len(stopped(pair)))
    rig.space = next(it["id"] for it in spaces if not set(pair) & set(it["owners"]))
    office, stolen = rig.device("office"), rig.device("stolen")
    dead, other = (nodes[index] for index in pair)
    dead.kill()
    other.kill() if rig.is_control else rig.firewall.part(other, nodes)

    def status() -> Any:
        return json.loads(rig.instep("cluster", "status", rig.cluster, "--json"))

    until(lambda: len(status()["spaces_unavailable"]) == len(stopped(pair)), "status knows what cannot save")
    aside(rig.attempt, "cluster", "revoke", rig.cluster, stolen.id)
    time.sleep(30)
    order = office.save("order", {"n": 1})["id"]
    is_served = waited(lambda: stolen.has(order), 3) < 3
    return is_served, f"{len(stopped(pair))} other spaces cannot save; served 30 s into the command: {is_served}"


class _StallingDisk(Disk):
    """A file system whose server can be paused, as that of a network disk may be."""

    def _make(self) -> None:
        self._make_image("mkntfs", "-qFf")
        self._server = subprocess.Popen(["lowntfs-3g", "-o", "no_detach", self.image, self.path])
        until(self.path.is_mount, "it mounts")

    def stall(self, seconds: float) -> None:
        self._server.send_signal(signal.SIGSTOP)
        time.sleep(seconds)
        self._server.send_signal(signal.SIGCONT)


@case(75)
def free_disk_space_is_not_measured_again_after_the_disk_has_stalled(rig: Rig) -> Seen:
    """The disk stalls for 8 s, and is then filled up to 92%. The control's does not stall."""
    node, *_ = rig.init()
    disk = rig.disk(_StallingDisk, 300, node)
    rig.start()
    if not rig.is_control:
        disk.stall(8)
    time.sleep(2)
    need(rig.is_healthy(30), "the cluster is healthy again")
    (disk.path / "filler").write_bytes(b"x" * (disk.free() - (24 << 20)))
    need(disk.free() < 28 << 20, "under a tenth is free")

    def row() -> Any:
        return json.loads(rig.instep("cluster", "status", rig.cluster, "--json"))["nodes"][0]

    took = waited(lambda: "low on disk space" in row()["state"], 60, 1)
    told = int(node.metric("disk_free_bytes")) >> 20
    return took > 60, f"with {disk.free() >> 20} MiB free, the metric has {told}, and status warns {after(took)}"


@case(90)
def late_relay_lists_its_tablets_as_in_step(rig: Rig) -> Seen:
    """The space changes by 1.2 Mbit/s, and the relay's links drop to 300 kbit/s. In the control they do not."""
    nodes, link = rig.start(4, ["--serve-mbit-s", 1]), Link(buffer=32_768)
    owners = rig.owners()
    (relay,) = [node for node in nodes if node not in owners]
    link.carry(relay, owners)
    for owner in owners:
        link.carry(owner, [relay])
    office = rig.device("office")
    office.save("order", {"n": 0})
    tablets = {it.id: it for it in (rig.device(f"tablet{n}", ["order"]) for n in range(10))}
    with Repeating(0.05, lambda: office.create("order", os.urandom(8000))):
        until(lambda: relay.metric("subscriptions") >= 2, "the relay has devices")
        time.sleep(8)
        link.kbit = 0 if rig.is_control else 300
        time.sleep(7)
        order, saved_ms = office.save("order", {"n": 1})["id"], _clock_ms()
        time.sleep(8)
        need(relay.metric("subscriptions") >= 1, "the relay still has devices")
        rows = json.loads(rig.instep("cluster", "devices", rig.cluster, "--json"))
        listed = [tablets[it["id"]] for it in rows if it["id"] in tablets and (it["last_in_step_ms"] or 0) > saved_ms]
        time.sleep(2)
        lacking = sum(not tablet.has(order) for tablet in listed)
    return lacking > 0, f"{lacking} of {len(listed)} that are listed as in step lack an order saved 10 s ago"


@case(5)
def a_proxy_that_sends_the_proxy_protocol_leaves_no_trace(rig: Rig) -> Seen:
    nodes, greetings = rig.start(), (b"PROXY TCP4 10.0.0.1 10.0.0.2 1 7400\r\n", b"\r\n\r\n\0\r\nQUIT\n")
    for node, greeting in zip(nodes, greetings, strict=False):
        with socket.create_connection((HOST, FIRST_NODE_PORT + node.index)) as caller:
            caller.sendall(greeting)
    took = waited(lambda: all(node.has_logged("PROXY protocol") for node in nodes[:2]), 20)
    return took == NEVER, f"both versions are logged {after(took)}"


@case(30)
def a_disk_without_inodes_is_only_said_to_have_no_room(rig: Rig) -> Seen:
    disk = rig.disk(Disk, 300, rig.init()[0])
    rig.start()
    office, used = rig.device("office"), os.statvfs(disk.path)
    shell("mount", "-o", f"remount,nr_inodes={used.f_files - used.f_ffree + 20}", disk.path)
    for _ in range(30):
        office.save("photo", os.urandom(20_000))
    took = waited(lambda: "inodes" in rig.attempt("cluster", "status", rig.cluster).out, 40, 1)
    return took == NEVER, f"the status names inodes {after(took)}"
