"""Faults that the manual warns of, or that were known only from the simulator or from reading the code."""

import os
import shutil
import time
import tomllib
from collections.abc import Callable, Sequence
from functools import partial
from pathlib import Path

from catalogue import Seen, case
from disks import Ext4, files_with, overwrite
from network import Link, Way
from processes import FIRST_NODE_PORT, HOST, Device, Json, Node, Process, noise
from rig import Rig
from waits import NEVER, after, aside, has_answered, need, now, say, shell, until, waited


def _move(rig: Rig, owners: str) -> None:
    rig.instep("space", "move", rig.space, "--to", owners, *rig.admin)


def _refused(device: Device) -> list[Json]:
    changes: list[Json] = device.ok("GET", f"{device.base}/refused")["changes"]
    return changes


def _values(device: Device, kind: str) -> list[Json]:
    return [it["json"] for it in device.ok("GET", f"{device.base}/contents?type={kind}")["objects"]]


def _next_addresses(rig: Rig) -> list[str]:
    return [f"{HOST}:{FIRST_NODE_PORT + len(rig.nodes) + number}" for number in range(3)]


def _run_the_timers(rig: Rig) -> list[int | None]:
    """What the units in deploy/ run. Gives the exit codes."""
    commands = (["repair"], ["expire", "--yes"], ["backup", rig.folder / "hourly"])
    return [rig.attempt("cluster", name, rig.cluster, *more).code for name, *more in commands]


@case(60)
def a_scripted_drill_ends_the_real_cluster(rig: Rig) -> Seen:
    """A script rebuilds a copy of the folder with no option, out of reach of the real nodes. Then the networks meet.

    A refusal passes. The control gives `--separate`."""
    real, tablet = rig.start(), rig.device("tablet")
    tablet.save("order", {"n": 1})
    rig.instep("cluster", "backup", rig.cluster, rig.folder / "backup")
    copy = Path(shutil.copytree(rig.cluster, rig.folder / "drill"))
    script = Process(rig.program, rig.folder / "script")
    rig.processes.append(script)
    rig.firewall.cut(script, real, resets=True)
    script.spawn("cluster", "rebuild", copy, *_next_addresses(rig), *["--separate"] * rig.is_control)
    if script.exit_code() != 0:
        need(not rig.is_control and script.has_logged("--separate"), "the refusal names the option for a drill")
        need(not script.has_logged("still answers"), "the real nodes are out of reach")
        return False, "the rebuild was refused"
    drill = [rig.new_node() for _ in range(3)]
    for node in drill:
        node.map, node.key = copy / node.map.name, copy / node.key.name
        rig.firewall.part(node, real, resets=True)
        node.start()
    rig.ready()
    rig.instep("cluster", "restore", copy, rig.folder / "backup", "--yes")
    rig.instep("cluster", "open", copy)
    tablet.save("order", {"n": 2})
    for node in drill:
        rig.firewall.join(node, real)
    took = waited(lambda: not any(node.is_ready() for node in real), 25)
    is_saved = tablet.time_to_save("order", {"n": 3}, 20) < NEVER
    for node in drill:
        node.wipe()
    for node in real:
        node.restart()
    is_healthy = rig.is_healthy(15)
    seen = f"the real nodes left {after(took)}; a later write was called saved: {is_saved}"
    return not is_healthy, f"{seen}; healthy after the drill's end and a restart: {is_healthy}"


@case(60, needs_room=True)
def a_folder_that_is_put_back_frees_the_only_copy_of_saved_changes(rig: Rig) -> Seen:
    """The new owners' copies are older than 300 saved readings. Node 0's is from just after it passed the space on.

    The operator restores from node 0's folder as soon as `open` refuses, or else when the readings are missed, 20 s
    later. In the control its copy is from just before the move."""
    former, *owners, bystander = rig.start(5)
    _move(rig, "0,1,2")
    sensor = rig.device("sensor")
    for node in owners:
        node.back_up()
        rig.ready()
    sensor.fill("reading", 300, 8000)
    sensor.sync()
    sensor.wipe()
    need(rig.is_healthy(30), "each owner has the readings")
    if rig.is_control:
        former.back_up()
        need(rig.is_healthy(30), "the cluster is healthy")
    version = int(former.metric("map_version")) + 1
    moving = aside(_move, rig, "1,2,3")
    until(lambda: rig.has_map(version, [former]), "node 0 has passed the space on", 60, 0.001)
    if not rig.is_control:
        former.back_up()
    moving.result()
    bystander.back_up()
    rig.restore(rig.nodes)

    def readings(name: str) -> int:
        office = rig.device(name)
        office.sync()
        count = office.held("reading")
        office.wipe()
        return count

    def restore_from(folder: Path) -> None:
        former.stop()
        say(rig.attempt("cluster", "restore", rig.cluster, folder, "--yes"))
        former.start()
        rig.ready()
        rig.attempt("cluster", "status", rig.cluster)
        rig.instep("cluster", "open", rig.cluster, "--accept-loss")

    say(rig.attempt("cluster", "status", rig.cluster).out)
    opened = rig.attempt("cluster", "open", rig.cluster)
    say(opened)
    at_first = readings("first") if opened.code == 0 else None
    if at_first is not None:
        time.sleep(20)
    restore_from(former.data)
    at_last = readings("second")
    if at_last < 300:
        (rig.folder / "copy").mkdir()
        shell("tar", "-C", rig.folder / "copy", "-xf", former.log_file.with_suffix(".tar"))
        restore_from(rig.folder / "copy" / former.name)
        need(readings("third") == 300, "node 0's folder had the readings when it was put back")
    seen = f"`open` exits {opened.code}, with {at_first} of 300 readings; a restore from node 0 then gives {at_last}"
    return at_last < 300 or at_first not in (None, 300), seen


def _restore_after_a_space_admin(rig: Rig, act: Callable[[Sequence[object]], object]) -> None:
    """Acts with a space admin's key, or in the control with the cluster's. All timers run after that. Then the site
    is lost with its hourly backup, and is rebuilt from an earlier one, with the cluster's folder up to date."""
    foreman = rig.enrol("foreman", role="admin")
    rig.instep("cluster", "backup", rig.cluster, rig.folder / "nightly")
    act(rig.admin if rig.is_control else ["--cluster", rig.map, "--admin", foreman.data / "device.key"])
    need(_run_the_timers(rig) == [0, 0, 0], "the timers' commands succeed")
    for node in rig.nodes:
        node.wipe()
    rig.instep("cluster", "rebuild", rig.cluster, *(node.address for node in rig.nodes), "--yes")
    for _ in range(3):
        rig.new_node().start()
    rig.ready()
    rig.instep("cluster", "restore", rig.cluster, rig.folder / "nightly", "--yes")
    rig.instep("cluster", "open", rig.cluster)


def _gets_in(rig: Rig, revoked: Device) -> Seen:
    office = rig.device("office")
    secret = office.save("order", {"written": "after the revocation"})["id"]
    revoked.start()
    reads = waited(lambda: revoked.syncs(2) and revoked.has(secret), 10, 0.5) < NEVER
    status, written = revoked.call("POST", f"{revoked.base}/objects?type=order&wait=saved", {"by": "revoked"})
    saves = status == 200 and written["saved"]
    return reads or saves, f"the revoked device reads a new order: {reads}; its write is saved: {saves}"


def _is_read_again(rig: Rig, erased: str) -> Seen:
    office = rig.device("office")
    office.sync()
    read = office.get(erased)
    return read.get("error") != "erased", f"a new device reads {read.get('value') or read.get('error')}"


@case(20)
def a_restore_brings_back_what_a_space_admin_has_erased(rig: Rig) -> Seen:
    rig.start()
    tablet = rig.device("tablet")
    customer = tablet.save("customer", {"name": "Erika Mustermann"})["id"]
    tablet.wipe()
    _restore_after_a_space_admin(rig, lambda key: rig.instep("space", "erase", "yard", customer, "--yes", *key))
    return _is_read_again(rig, customer)


@case(30)
def a_restore_lets_in_a_device_that_a_space_admin_has_revoked(rig: Rig) -> Seen:
    rig.start()
    lost = rig.device("lost")
    lost.stop()
    _restore_after_a_space_admin(rig, lambda key: rig.instep("space", "revoke", "yard", lost.id, *key))
    return _gets_in(rig, lost)


def _start_on_images(rig: Rig) -> list[Ext4]:
    disks = [rig.disk(Ext4, 256, node) for node in rig.init()]
    rig.start()
    return disks


def _snapshot(disks: Sequence[Ext4]) -> None:
    for disk in disks:
        shell("fsfreeze", "--freeze", disk.path)
        try:
            shell("cp", "--sparse=always", disk.image, disk.image.with_suffix(".snapshot"))
        finally:
            shell("fsfreeze", "--unfreeze", disk.path)


def _roll_back(rig: Rig, disks: Sequence[Ext4], *flags: str) -> None:
    for node in rig.nodes:
        node.kill()
    for disk in disks:
        disk.unmount()
        disk.image.with_suffix(".snapshot").replace(disk.image)
        shell("mount", "-o", "loop", disk.image, disk.path)
    for node in rig.nodes:
        node.start(*flags)
    rig.ready()


def _roll_back_past(rig: Rig, disks: Sequence[Ext4], act: Callable[[], object]) -> str:
    """All three disks go back to snapshots from before the act. Every timer runs, and the operator looks at the status,
    and opens the cluster if anything is amiss. In the control the nodes start with `--recover`."""
    _snapshot(disks)
    act()
    need(_run_the_timers(rig) == [0, 0, 0] and any((rig.cluster / "journal").iterdir()), "the journal has it")
    _roll_back(rig, disks, *["--recover"] * rig.is_control)
    codes, is_healthy = _run_the_timers(rig), rig.is_healthy(15)
    if any(codes) or not is_healthy:
        rig.open()
    return f"the timers exit {codes}; healthy: {is_healthy}"


@case(30)
def rolled_back_disks_let_in_a_device_that_the_journal_has_as_revoked(rig: Rig) -> Seen:
    disks, lost = _start_on_images(rig), rig.device("lost")
    lost.stop()
    noticed = _roll_back_past(rig, disks, lambda: rig.revoke(rig.space, lost))
    is_shown, seen = _gets_in(rig, lost)
    return is_shown, f"{seen}; {noticed}"


@case(20)
def rolled_back_disks_bring_back_an_object_that_the_journal_has_as_erased(rig: Rig) -> Seen:
    """A tablet that skips the type stays online. It would bring back a revocation, but does not an erasure."""
    disks, author, tablet = _start_on_images(rig), rig.device("author"), rig.device("tablet", ["order"])
    customer = author.save("customer", {"name": "Erika Mustermann"})["id"]
    author.wipe()

    def erase() -> None:
        rig.instep("space", "erase", "yard", customer, "--yes", *rig.admin)
        tablet.sync()

    noticed = _roll_back_past(rig, disks, erase)
    tablet.sync()
    is_shown, seen = _is_read_again(rig, customer)
    return is_shown, f"{seen}; {noticed}"


def _former_owner_keeps(rig: Rig, delete: Callable[[str], object]) -> Seen:
    """Node 0 is down while the space moves away from it, and back before the deletion. In the control it stays up."""
    former, *owners = rig.start(4)
    _move(rig, "0,1,2")
    tablet, photo = rig.device("tablet"), os.urandom(200_000)
    written = tablet.save("photo", photo)
    secret = photo[1000:1032]
    until(lambda: files_with(former.data, secret), "node 0 has the photo")
    if not rig.is_control:
        former.stop()
    _move(rig, "1,2,3")
    if not rig.is_control:
        former.start()
    rig.ready()
    until(lambda: rig.has_map(tomllib.loads(rig.map.read_text())["version"], rig.nodes), "all have the map")
    delete(written["id"])
    until(lambda: not any(files_with(node.data, secret) for node in owners), "the photo leaves the owners")
    took = waited(lambda: not files_with(former.data, secret), 65, 1)
    return took == NEVER, f"the photo left the former owner {after(took)}; healthy: {rig.is_healthy(5)}"


@case(110)
def a_former_owner_keeps_an_erased_photo(rig: Rig) -> Seen:
    return _former_owner_keeps(rig, lambda photo: rig.instep("space", "erase", "yard", photo, "--yes", *rig.admin))


@case(110)
def a_former_owner_keeps_a_deleted_space(rig: Rig) -> Seen:
    return _former_owner_keeps(rig, lambda _: rig.instep("space", "delete", "yard", "--yes", *rig.admin))


@case(120)
def a_former_owner_keeps_an_expired_photo(rig: Rig) -> Seen:
    def expire(_: str) -> None:
        rig.instep("space", "retain", "yard", "--type", "photo", "--keep", "4s", "--yes", *rig.admin)
        until(lambda: "expired 1" in rig.instep("cluster", "expire", rig.cluster, "--yes"), "it expires", 30, 1)

    return _former_owner_keeps(rig, expire)


def _start_with_a_link_to_node_0(rig: Rig, count: int = 3) -> Link:
    first, *others = rig.init(count, ["--pledge-after", 2])
    link = Link()
    link.carry(first, others)
    for node in others:
        link.carry(node, [first])
    rig.start()
    return link


def _die_with_a_write(node: Node, link: Link, write: Callable[[], object], mark: bytes) -> None:
    """The node is killed once its log has the mark, which is then still on its way to the other owners."""
    link.shape(0, 0.8)
    write()
    until(lambda: files_with(node.data / "store/log", mark), "the owner logs the write", 30, 0.005)
    time.sleep(0.05)
    link.cut()
    node.kill()
    link.cut()
    link.shape(0)


def _sign_off_changes(rig: Rig, bring_back: Callable[[Node, Path], object]) -> Seen:
    """Node 0's disk drops out with a first put that no other owner has. The node is refilled on a spare, and another
    tablet takes the name. Then the earlier folder is brought back, or in the control the spare."""
    link = _start_with_a_link_to_node_0(rig)
    node, *others = rig.nodes
    first, second = (rig.device(name, role=None) for name in ("first", "second"))
    rig.firewall.cut(first, others, resets=True)
    rig.instep("space", "grant", rig.space, first.id, second.id, "--role=writer", "--create-only=signoff", *rig.admin)
    for tablet in (first, second):
        until(partial(tablet.syncs, 5), "the tablet joins")
    path, mark = f"{first.base}/named/signoff/track-7", os.urandom(8).hex()
    _die_with_a_write(node, link, lambda: first.ok("PUT", path, {"safe": False, "note": mark}), mark.encode())
    first.wipe()
    need(not any(files_with(other.data, mark.encode()) for other in others), "no other owner has the put")
    earlier, node.data = node.data, rig.folder / "spare"
    node.start()
    need(rig.is_healthy(30), "the node is refilled")
    put = second.ok("PUT", f"{path}?wait=saved&timeout_ms=40000", {"safe": True})
    need(put["saved"], "the second tablet gets the name")
    second.sync()
    before = second.get(put["id"])
    need(before["value"] == {"safe": True} and rig.is_healthy(30), "it has the name alone")
    node.stop()
    bring_back(node, node.data if rig.is_control else earlier)
    second.sync()
    since = second.get(put["id"])
    has_changed = since["value"] != before["value"] or bool(since["conflicts"])
    return has_changed, f"the saved sign-off is now {since['value']}"


@case(30)
def a_saved_sign_off_changes_when_a_node_starts_on_its_earlier_disk(rig: Rig) -> Seen:
    def start_on(node: Node, folder: Path) -> None:
        node.data = folder
        node.start("--recover")
        need(rig.is_healthy(30) or not node.is_running(), "the node recovers, or refuses the disk")

    return _sign_off_changes(rig, start_on)


@case(30)
def a_saved_sign_off_changes_in_a_restore_from_a_nodes_earlier_disk(rig: Rig) -> Seen:
    def restore_from(node: Node, folder: Path) -> None:
        ran = rig.attempt("cluster", "restore", rig.cluster, folder, "--yes")
        need("yard" in ran.error or ran.code == 0, f"the restore reads the folder: {ran}")
        node.start()
        rig.ready()
        rig.open()

    return _sign_off_changes(rig, restore_from)


@case(20)
def a_revoked_thrifty_tablet_lists_saved_notes_as_refused(rig: Rig) -> Seen:
    """Nothing fails. Two notes of an on-demand type are saved in one batch. Within the tablet's beat of 30 s, one is
    erased and the tablet is revoked. In the control none is erased."""
    rig.start()
    office, tablet = rig.device("office"), rig.device("tablet")
    tablet.ok("PUT", tablet.base, {"types": ["order"], "on_demand": ["note"]})
    tablet.sync()
    tablet.ok("PUT", "/v1/pace", {"pace": "thrifty"})
    time.sleep(2)
    kept, erased = tablet.batch([{"type": "note", "patch": {"n": number}} for number in range(2)])
    need(tablet.ok("GET", f"{tablet.base}/objects/{kept['id']}/changes/{kept['change']}/saved")["saved"], "it is saved")
    if not rig.is_control:
        rig.instep("space", "erase", "yard", erased["id"], "--yes", *rig.admin)
    rig.revoke(rig.space, tablet)
    until(lambda: "member" in (tablet.status()["problem"] or ""), "the tablet is turned away")
    office.sync()
    need(office.has(kept["id"]), "the cluster has the other note")
    is_listed = waited(lambda: kept["change"] in [it["id"] for it in _refused(tablet)], 10) < NEVER
    read = tablet.get(kept["id"])
    return is_listed, f"the saved note is refused: {is_listed}; it reads as {read.get('error') or read['state']}"


def _put(device: Device, row: Json, query: str = "wait=saved") -> Json:
    written: Json = device.ok("PUT", f"{device.base}/named/order/A-17?{query}", row)
    return written


def _has_lost_unseen(office: Device, other: Device, order: str) -> Seen:
    other.sync()
    office.sync()
    need(not _refused(other), "the put is saved")
    read = office.get(order)
    seen = f"the last put said Friday; the order has {read['value']}, with {len(read['conflicts'])} conflicts"
    return read["value"] != {"due": "Friday"} and not read["conflicts"], seen


@case(5)
def an_offline_put_loses_to_an_older_row_with_no_conflict(rig: Rig) -> Seen:
    """The tablet has never had the object. In the control it has had the first row, and the conflict shows."""
    rig.start()
    office, tablet = rig.device("office"), rig.device("tablet")
    if not rig.is_control:
        rig.offline(tablet)
        tablet.restart()
    order = _put(office, {"due": "Monday"})["id"]
    if rig.is_control:
        tablet.sync()
        rig.offline(tablet)
        tablet.restart()
    _put(office, {"due": "Tuesday"})
    need(tablet.has(order) == rig.is_control, "the tablet is behind")
    _put(tablet, {"due": "Friday"}, "")
    rig.online(tablet)
    return _has_lost_unseen(office, tablet, order)


@case(5)
def a_put_just_after_widening_is_saved_and_changes_nothing(rig: Rig) -> Seen:
    """The tablet is online and has the object's heads. `not_held` passes. In the control it syncs before the put."""
    rig.start()
    office, tablet = rig.device("office"), rig.device("tablet", ["note"], link=Link(rtt=0.3))
    order = _put(office, {"due": "Monday"})["id"]
    _put(office, {"due": "Tuesday"})
    tablet.sync()
    tablet.select(["note", "order"])
    if rig.is_control:
        tablet.sync()
    need(tablet.has(order) == rig.is_control, "the order is pending")
    status, reply = tablet.call("PUT", f"{tablet.base}/named/order/A-17?wait=saved", {"due": "Friday"})
    if reply.get("error") == "not_held":
        return False, "the put was turned down"
    need(status == 200, "the put is saved")
    return _has_lost_unseen(office, tablet, order)


def _retain(rig: Rig, keep: str) -> None:
    rig.instep("space", "retain", "yard", "--type", "reading", "--keep", keep, "--yes", *rig.admin)


def _expire_a_first_reading(rig: Rig) -> Device:
    office = rig.device("office")
    _retain(rig, "8s")
    office.sync()
    old = office.save("reading", {"n": 0})["id"]

    def has_expired() -> bool:
        rig.instep("cluster", "expire", rig.cluster, "--yes")
        return not office.has(old)

    until(has_expired, "the first reading expires", 40, 1)
    return office


def _is_refused_for_good(office: Device, sensor: Device) -> Seen:
    """It passes if the reading is saved, even after a retry, or if the write fails at once."""
    status, reply = sensor.call("POST", f"{sensor.base}/objects?type=reading", {"n": 1})
    if status != 200:
        need(reply["error"] == "not_held", "a write that fails says that the device has yet to sync")
        return False, "the write was turned down"
    sensor.sync()
    sensor.ok("POST", f"{sensor.base}/refused/retry")
    sensor.sync()
    office.sync()
    is_saved = {"n": 1} in _values(office, "reading")
    return not is_saved, f"after a retry, saved: {is_saved}; refused: {[it['reason'] for it in _refused(sensor)]}"


@case(25)
def a_new_devices_first_reading_is_refused_for_good(rig: Rig) -> Seen:
    """It is online, with round trips of 0.2 s, and writes as soon as it has joined. In the control it syncs first."""
    rig.start()
    office = _expire_a_first_reading(rig)
    sensor = rig.device("sensor", ["reading"], link=Link(rtt=0.2), waits=rig.is_control)
    need(sensor.status()["in_step"] == rig.is_control, "it has yet to sync")
    return _is_refused_for_good(office, sensor)


@case(25)
def the_first_reading_of_a_device_that_slept_through_a_new_rule_is_refused_for_good(rig: Rig) -> Seen:
    """It has synced once, as the manual asks, but before the type had retention. In the control it syncs again."""
    rig.start()
    sensor = rig.device("sensor", ["reading"], link=Link(rtt=0.2))
    sensor.sync()
    sensor.stop()
    office = _expire_a_first_reading(rig)
    sensor.start()
    if rig.is_control:
        sensor.sync()
    need(sensor.status()["connected"] == rig.is_control, "it has yet to connect")
    return _is_refused_for_good(office, sensor)


@case(15)
def a_restored_tablets_repeat_makes_a_second_object_under_retention(rig: Rig) -> Seen:
    """It repeats the write offline, one period later. In the control the type has no retention."""
    rig.start()
    tablet = rig.device("tablet")
    if not rig.is_control:
        _retain(rig, "20s")
    tablet.sync()
    tablet.stop()
    shell("cp", "-a", tablet.data, rig.folder / "copy")
    tablet.start()
    path = f"{tablet.base}/objects?type=reading&key=form-17"
    status, first = tablet.call("POST", f"{path}&wait=saved", {"litres": 40})
    if first.get("error") == "invalid" and "@" in first["message"]:
        return False, "a key without a time was turned down"
    need(status == 200, "the write is saved")
    tablet.wipe()
    shell("cp", "-a", rig.folder / "copy", tablet.data)
    time.sleep(6)
    rig.offline(tablet)
    tablet.start()
    tablet.ok("POST", path, {"litres": 40})
    rig.online(tablet)
    tablet.sync()
    return tablet.held("reading") != 1, f"one key has made {tablet.held('reading')} objects"


@case(5)
def a_query_serves_a_flipped_bit(rig: Rig) -> Seen:
    """One bit of the tables' file flips while the device is stopped. An error passes. In the control none flips."""
    rig.start()
    tablet = rig.device("tablet")
    order = tablet.save("job", {"torque": "320 Nm"})["id"]
    tablet.ok("PUT", f"{tablet.base}/tables/job", {"indexes": [], "search": []})
    query = partial(tablet.call, "POST", f"{tablet.base}/query", {"sql": "SELECT value->>'torque' FROM job"})
    tablet.sync()
    need(query()[1]["rows"] == [["320 Nm"]], "the table has the row")
    tablet.stop()
    files = [tablet.data / "derived" / name for name in files_with(tablet.data / "derived", b"320 Nm")]
    need(files, "the tables' file has the value")
    for file in files * (not rig.is_control):
        overwrite(file, file.read_bytes().rindex(b"320 Nm"), b"1")
    verified = rig.attempt("verify", tablet.data).code
    tablet.start()
    tablet.sync()
    need(tablet.get(order)["value"] == {"torque": "320 Nm"}, "the object is sound")
    status, reply = query()
    seen = f"320 Nm reads as {reply.get('rows')}; verify exits {verified}"
    return status == 200 and reply["rows"] != [["320 Nm"]], seen


@case(50)
def fetch_gives_up_at_once_although_the_network_is_back(rig: Rig) -> Seen:
    """Three outages of 15 s, each followed by a `fetch` that may take 10 s. In the control a `sync` comes first."""
    rig.start()
    office, tablet = rig.device("office"), rig.device("tablet", ["order"])
    wrong = []
    for _ in range(3):
        rig.offline(tablet)
        until(lambda: not tablet.syncs(0.2) and not tablet.status()["connected"], "the tablet is offline")
        photo = office.save("photo", os.urandom(1000))["id"]
        time.sleep(15)
        rig.online(tablet)
        time.sleep(0.2)
        if rig.is_control:
            tablet.sync()
        began = now()
        status, reply = tablet.call("POST", f"{tablet.base}/objects/{photo}/fetch?timeout_ms=10000")
        if status != 200:
            wrong.append(f"{reply['error']} {after(now() - began)}")
        tablet.sync()
    return bool(wrong), f"{len(wrong)} of 3 fetches failed: {wrong}"


@case(110)
def a_tablet_that_has_waited_for_hours_does_not_notice_its_grant(rig: Rig) -> Seen:
    """libfaketime puts the tablet's clocks forward by two hours while it is turned away. In the control it does not."""
    library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None)
    need(library, "libfaketime is installed")
    rig.start()
    link, clock = Link(), rig.folder / "clock"
    clock.write_text("+0\n")
    tablet = rig.enrol("tablet", link=link, role=None)
    tablet.environment |= {"LD_PRELOAD": str(library), "FAKETIME_TIMESTAMP_FILE": str(clock), "FAKETIME_NO_CACHE": "1"}
    tablet.environment["FAKETIME_DONT_FAKE_MONOTONIC"] = "0"
    tablet.start()
    need("faketime" in Path(f"/proc/{tablet.pid}/maps").read_text(), "the tablet has loaded it")
    tablet.select("all")
    until(lambda: "member" in (tablet.status()["problem"] or ""), "the tablet is turned away")
    time.sleep(3)
    if not rig.is_control:
        clock.with_suffix(".new").write_text("+2h\n")
        clock.with_suffix(".new").replace(clock)
    since = now()
    waited(lambda: link.crossed(Way.DOWN, since) > 500, 60)
    time.sleep(5)
    need(not tablet.status()["in_step"], "it has been turned away again")
    rig.grant(rig.space, tablet)
    took = waited(lambda: tablet.status()["in_step"], 65, 0.5)
    need(tablet.syncs(20), "it gets in once the app asks")
    return took > 60, f"the tablet was in step {after(took)}"


@case(130)
def sync_never_returns_once_an_unsaved_photo_is_lost(rig: Rig) -> Seen:
    """Node 0 dies with a photo's change in its log alone, and the author is lost. The second copy's node is removed.
    Node 0 returns, passes the change on, and loses its disk before the photo has followed. In the control it has.

    It passes if a `sync` ends in any way but a time-out, at the latest once the operator has accepted the loss."""
    link = _start_with_a_link_to_node_0(rig, 4)
    node, second, third, _ = rig.nodes
    _move(rig, "0,1,2")
    author = rig.enrol("author")
    rig.firewall.cut(author, rig.nodes[1:], resets=True)
    author.start()
    author.select("all")
    author.sync()
    office, photo, mark = rig.device("office"), noise(400_000), os.urandom(8).hex()
    rig.firewall.part(node, [third], resets=True)
    time.sleep(1)
    write = partial(author.batch, [{"type": "photo", "patch": {"caption": mark}, "bytes": photo}])
    _die_with_a_write(node, link, write, mark.encode())
    need(not author.is_saved(), "the photo is unsaved")
    author.wipe()
    need(not any(files_with(it.data / "store/log", mark.encode()) for it in (second, third)), "it is in one log")
    rig.firewall.join(node, [third])
    rig.instep("cluster", "remove-node", rig.cluster, second.index)
    second.stop()
    link.shape(0 if rig.is_control else 200)
    node.start()
    until(lambda: files_with(third.data / "store/log", mark.encode()) or node.is_ready(), "node 0 is back")
    time.sleep(2)
    if rig.is_control:
        need(rig.is_healthy(30), "the photo has followed")
    node.wipe()
    link.cut()
    link.shape(0)
    node.start()
    rig.ready()
    say(rig.attempt("cluster", "status", rig.cluster, "--accept-lost-payloads", "--wait", 20))
    reply = office.call("POST", f"{office.base}/sync?timeout_ms=60000")[1]
    status = office.status()
    seen = f"sync gives {reply.get('error', 'ok')}, with {status['pending']} pending: {status['problem']!r}"
    return reply.get("error") == "timed_out", seen


@case(60)
def the_rest_of_a_batch_waits_for_a_hung_disk_once_a_part_is_erased(rig: Rig) -> Seen:
    """The tablet's fsyncs hang with 60,000 later writes to flush. In the control nothing is erased."""
    rig.start()
    office, tablet = rig.device("office", ["order", "customer"]), rig.device("tablet")
    customer = office.save("customer", {"name": "Erika"})["id"]
    tablet.sync()
    rig.offline(tablet)
    tablet.restart()
    order, _ = tablet.batch([{"type": "order", "patch": {"n": 1}}, {"object": customer, "patch": {"orders": 1}}])
    if not rig.is_control:
        rig.instep("space", "erase", "yard", customer, "--yes", *rig.admin)
    with tablet.faulty_fsyncs("delay_enter=600s"):
        writes = [aside(tablet.fill, "note", 5000, 400) for _ in range(12)]
        time.sleep(8)
        need(not any(map(has_answered, writes)) and not office.has(order["id"]), "the disk hangs")
        rig.online(tablet)
        aside(tablet.wake)
        took = waited(lambda: office.has(order["id"]), 45)
    return took == NEVER, f"the rest of the batch was saved {after(took)}"


@case(110)
def repair_succeeds_for_ever_while_its_own_change_waits_for_a_dead_node(rig: Rig) -> Seen:
    """Two co-owners among nine nodes die, the second while it copies what the first had. `repair` runs every 5 s. It
    has to mend the cluster, or fail and so tell the operator. In the control the second dies after the first repair."""
    dead, *others = rig.start(9, ["--copy-rate", 1])
    spaces = rig.spaces(60)
    tablet = rig.device("tablet", spaces=spaces)
    for space in filter(dead.space, spaces):
        tablet.at(space).fill("order", 200, 8000)
        tablet.at(space).sync()
    tablet.kill()
    need(rig.is_healthy(30), "the cluster is healthy")
    groups = [set(group["owners"]) for group in tomllib.loads(rig.map.read_text())["group"]]
    heirs = [node for node in others if any({dead.index, node.index} <= group for group in groups)]
    dead.kill()
    repair = partial(rig.attempt, "cluster", "repair", rig.cluster, "--after", "3s", "--no-wait")
    until(lambda: repair() and tomllib.loads(rig.map.read_text())["version"] == 2, "a repair begins", 30, 1)
    until(lambda: any(node.has_logged("copying spaces") for node in heirs), "a co-owner copies", 30, 0.005)
    heir = next(node for node in heirs if node.has_logged("copying spaces"))
    if rig.is_control:
        until(lambda: rig.has_map(2, rig.running()), "the repair ends", 90)
    heir.kill()
    need(rig.has_map(2, rig.running()) == rig.is_control, "it dies during the change")
    ran = []

    def has_mended_or_failed() -> bool:
        ran.append(repair())
        return ran[-1].code == 1 or rig.is_healthy(0)

    took = waited(has_mended_or_failed, 75, 5)
    return took == NEVER, f"run {len(ran)} exits {ran[-1].code}: {ran[-1].out}; healthy: {rig.is_healthy(0)}"


@case(15)
def a_second_node_starts_in_a_folder_whose_ledger_was_made_anew(rig: Rig) -> Seen:
    """The node has started without `ledger-0`, and then its `.lock` is removed. In the control it had both copies."""
    node = rig.start()[0]
    node.stop()
    if not rig.is_control:
        (node.data / "ledger-0").unlink()
    node.start()
    rig.ready()
    (node.data / ".lock").unlink()
    twin = Node(rig.program, node.data, rig.cluster, node.index, ["--listen", f"{HOST}:0"])
    twin.log_file = rig.folder / "twin.log"
    rig.processes.append(twin)
    twin.start()
    waited(lambda: not twin.is_running(), 5)
    seen = f"the first process runs: {node.is_running()}; the second: {twin.is_running()}"
    need(twin.has_logged("opened") or not twin.is_running(), "the second process opens the folder, or ends")
    return twin.has_logged("opened"), seen
