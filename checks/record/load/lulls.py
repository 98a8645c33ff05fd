"""Stops all writes and faults for a while, and records whether the replicas come to agree by themselves.

A `sync` or an edit of the membership can mend a device that is stuck. So a wait has none unless it needs one.
"""

import subprocess
import time
from random import Random

from load.app import App
from load.client import Client
from load.timers import Timers
from load.world import World
from record import TYPES, Json

LIMIT_SECONDS = 65
SHOWN = ("digest", "in_step", "problem", "pending", "unsaved", "digest_mismatches")


def _look(world: World, space: int) -> Json:
    space_id = world.all_spaces[space]
    statuses = {device.name: device.at(space_id).status() for device in world.members(space)}
    return {
        "devices": {name: {field: status.get(field) for field in SHOWN} for name, status in statuses.items()},
        "nodes": {node.name: digest for node in world.nodes if (digest := node.digest(space_id))},
    }


def _agree(space: Json) -> bool:
    statuses = space["devices"].values()
    is_one_digest = len({*space["nodes"].values(), *(status["digest"] for status in statuses)}) == 1
    return is_one_digest and len(space["nodes"]) >= 3 and all(status["in_step"] for status in statuses)


def all_agree(world: World) -> bool:
    return all(_agree(_look(world, space)) for space in range(len(world.all_spaces)))


def _bytes_moved(world: World) -> int:
    statuses = [device.at(space).status() for device in world.devices for space in world.spaces]
    return sum(status["bytes_received"] + status["bytes_sent"] for status in statuses)


def _keep_evidence(world: World) -> None:
    kept = world.options.out / "kept"
    if not kept.exists():
        subprocess.run(["cp", "-a", world.rig.folder, kept], capture_output=True)
    for device in world.devices + world.bystanders:
        for space in range(len(world.spaces)):
            for kind in TYPES:
                Client(world, device, space).call("evidence", "GET", "/objects", type=kind, limit=10000)


def _unblock(world: World, timers: Timers, spaces: list[Json]) -> None:
    # Writes wait behind the seal of an expiry that has not ended, until the next.
    if any("not saving" in (status["problem"] or "") for seen in spaces for status in seen["devices"].values()):
        timers.expire(is_calm=True)
    # A revocation that was interrupted, or that a restore has repeated, can outrank a later grant.
    for space, seen in enumerate(spaces[: len(world.spaces)]):
        for device in world.devices:
            if "member" in (seen["devices"][device.name]["problem"] or ""):
                world.grant(device, space, is_calm=True)
                device.wake()


def await_agreement(world: World, timers: Timers) -> None:
    """Records each state that it sees, with how long that has lasted."""
    began = quiet_since = last_help = time.time()
    moved, took = _bytes_moved(world), None
    states: list[Json] = []
    while (now := time.time()) < quiet_since + LIMIT_SECONDS:
        spaces = [_look(world, space) for space in range(len(world.all_spaces))]
        if not states or states[-1]["spaces"] != spaces:
            states.append({"from": now, "spaces": spaces})
        states[-1]["to"] = now
        if all(map(_agree, spaces)):
            took = now - quiet_since
            break
        # Uploads and content may take as long as a thin link needs, so long as they move.
        if "thin" in world.parts and (total := _bytes_moved(world)) > moved + 1_000_000:
            moved, quiet_since = total, now
        if now > last_help + 4 and not world.is_drilled:
            _unblock(world, timers, spaces)
            last_help = now
        time.sleep(0.3)
    world.record.add("converged", t0=began, took=took, states=states)
    if took is None:
        _keep_evidence(world)


def settle(world: World, timers: Timers, apps: list[App]) -> None:
    for process in [*world.nodes, *world.devices, *world.boxes]:
        world.revive(process)
    for app in apps:
        app.status()
        # The first call after a restart finds its connection dead.
        app.status()
    await_agreement(world, timers)


def hold(world: World, timers: Timers, apps: list[App], dice: Random) -> None:
    with world.pacing.lull():
        settle(world, timers, apps)
        # A period begins or ends in an otherwise quiet space.
        if dice.random() < 0.25:
            timers.expire(is_calm=True)
            dice.choice(apps).create_under_retention()
            await_agreement(world, timers)
