"""After the load: records what the cluster has kept, what each device shows, and what is left on the disks."""

import contextlib
import shutil

from load import lulls
from load.app import TABLES, App
from load.boxes import Box
from load.client import Client
from load.readers import Office
from load.timers import Timers
from load.world import World
from record import FRESH, MISSING_CHANGE, SET_APART, TYPES
from waits import side_by_side, waited

LOGGED_SIGNS = ("panicked", " ERROR ", MISSING_CHANGE, SET_APART)


def _read_all(client: Client) -> None:
    client.sync(120_000)
    client.hearsay.read.clear()
    for item in [item for kind in TYPES for item in client.objects(kind)[1]["objects"]]:
        if not item.get("erased"):
            client.learn(item["id"], whole=True)
            client.get(item["id"])


def _look_a_last_time(app: App) -> None:
    app.sync(120_000)
    for change in app.refused()[:300]:
        app.payload(change["object"], change["id"], is_refused=True)
    app.unsaved()
    app.keep_tables()
    for kind in TYPES:
        app.objects(kind, last=True)
    for kind in TABLES:
        app.query(kind)
        app.follow(kind)
    for object_id in app.hearsay.ids["order"][:4] + app.hearsay.ids["cust"][:12]:
        app.get(object_id)


def _search_for_erased_bytes(world: World) -> None:
    markers = {marker: it for space, it in world.erased for marker in world.hearsay[space].markers[it]}

    def left() -> list[tuple[str, str]]:
        owners = [node for node in world.nodes if all(node.space(space) for space in world.spaces)]
        found = []
        for path in [path for process in [*owners, *world.devices, *world.boxes] for path in process.data.rglob("*")]:
            with contextlib.suppress(OSError):
                data, name = path.read_bytes(), str(path.relative_to(world.rig.folder))
                found += [(name, object_id) for marker, object_id in markers.items() if marker in data]
        return found

    waited(lambda: not left(), 50, 8)
    world.record.add("bytes", markers=len(markers), left=left())


def _look_at_box(world: World, box: Box) -> None:
    def conditions() -> list[str]:
        return [space["condition"] for space in box.status().get("spaces", []) if space["space"] in world.all_spaces]

    waited(lambda: box.status() and set(conditions()) <= {"in_step"}, 60)
    world.record.add("box at the end", who=box.name, answers=bool(box.status()), conditions=conditions())


def keep_logs(world: World) -> None:
    for process in world.rig.processes:
        if process.log_file.exists():
            shutil.copy(process.log_file, world.options.out)
            for line in process.log_file.read_text(errors="replace").splitlines():
                if any(sign in line for sign in LOGGED_SIGNS):
                    world.record.add("log", who=process.name, line=line[:400])


def play(world: World, timers: Timers, apps: list[App], offices: list[Office]) -> None:
    lulls.settle(world, timers, apps)
    # The status names an interrupted deletion until a repair has learnt what came of it.
    timers.repair(is_calm=True)
    world.record.add("healthy", ok=world.is_healthy(120 if world.is_drilled else 60))
    if "timers" in world.parts:
        timers.run_all()
    lulls.await_agreement(world, timers)
    for box in world.boxes:
        _look_at_box(world, box)
    fresh = world.rig.device(FRESH, spaces=world.all_spaces, role="reader", waits=False)
    world.record.add("final")
    side_by_side(_read_all, [Client(world, fresh, space) for space in range(len(world.all_spaces))], 4)
    side_by_side(_look_a_last_time, apps, 6)
    for office in offices:
        waited(office.step, 120, 0)
    if "bytes" in world.parts:
        _search_for_erased_bytes(world)
