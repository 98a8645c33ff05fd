"""One run, from the start of the cluster to the last look. It has to be in namespaces of its own."""

import time
from collections.abc import Callable
from functools import partial
from random import Random

from load import admin, disasters, disk_faults, drills, ending, firewall, lulls, maps, node_faults, site_faults
from load.app import App
from load.device_faults import DeviceFaults
from load.options import Options
from load.payroll import Payroll
from load.readers import Listener, Office, Syncer, Watcher
from load.timers import Timers
from load.world import World
from waits import shell


def _start_apps(world: World) -> tuple[list[App], list[Office]]:
    repeat, dice, pause = world.pacing.repeat, world.dice, world.options.pause
    apps = [App(world, device, space) for device in world.devices for space in range(len(world.spaces))]
    offices = [Office(world, device, 0) for device in world.devices[::3]]
    for app in apps:
        app.select()
        app.sync(120_000)
        app.keep_tables()
    for app in apps:
        repeat(app.step, pause * (1 + 4 * app.space) * dice.choice([0.5, 1, 3]))
        repeat(Syncer(world, app.device, app.space).step, dice.choice([0.4, 2, 8]))
        repeat(Listener(world, app.device, app.space).step, 0.05, rests_in_lulls=False)
    if "crowd" in world.parts:
        for app in apps[:4] * 3:
            repeat(app.colleague().step, pause)
    for device in world.devices[1::3]:
        repeat(Watcher(world, device, 0).step, 0.1, rests_in_lulls=False)
    for office in offices:
        repeat(office.step, 0.5, rests_in_lulls=False)
    return apps, offices


def _start_bulk(world: World) -> None:
    """Many objects of a type that only those hold who select all, so that catch-ups take a while."""
    pump = world.rig.device("pump", ["bulk"])
    ids = [write["id"] for write in pump.fill("bulk", 30000, 20, 1000)]

    def edit(dice: Random) -> None:
        pump.batch([{"object": it, "patch": {"x": dice.random()}} for it in dice.sample(ids, 100)])

    world.pacing.repeat(edit, 0.2)


def _start_faults(world: World, timers: Timers) -> None:
    devices, keep = DeviceFaults(world, world.devices), world.options.keep
    # A part, its step, and the mean number of seconds between two steps.
    plan: list[tuple[str, Callable[[Random], object], float]] = [
        ("nodes", partial(node_faults.outage, world), 4),
        ("losses", partial(node_faults.loss, world), 12),
        ("storm", partial(node_faults.storm, world), 1),
        ("devices", devices.outage, 2),
        ("devices", devices.outage, 3),
        ("flicker", devices.flicker, 0.6),
        ("rot", devices.rot, 1.5),
        ("tight", partial(disk_faults.fill_a_node, world), 3),
        ("full", partial(disk_faults.fill_a_device, world), 2),
        ("power", partial(disk_faults.cut_power, world), 1.5),
        ("rights", partial(admin.lower_rights, world), 0.5 if "refusals" in world.parts else 4),
        ("erase", partial(admin.erase, world), 2),
        ("keeps", partial(admin.change_keep, world), keep),
        ("scratch", partial(admin.fill_and_delete, world), 35),
        ("maps", partial(maps.change, world), 8),
        ("expire", lambda _: timers.expire(), keep / 8),
        ("timers", lambda _: timers.repair(), 4),
        ("timers", lambda _: timers.back_up(), 4 if "hectic" in world.parts else 12),
        ("disaster", partial(disasters.strike, world, timers), 1.5 if "hectic" in world.parts else 15),
    ]
    if world.has_zones:
        plan.append(("nodes", partial(node_faults.outage, world), 3))
    if not world.is_drilled:
        plan += [("sites", partial(site_faults.outage, world), 4), ("sites", partial(site_faults.move, world), 3)]
    for part, step, pause in plan:
        if part in world.parts:
            world.pacing.repeat(step, pause)


def play(options: Options) -> int:
    (options.out / "run").mkdir(parents=True, exist_ok=True)
    shell("ip", "link", "set", "lo", "up")
    shell("mount", "-t", "tmpfs", "-o", "mode=755", "run", options.out / "run")
    # libfaketime names its semaphores for process ids, which repeat from run to run.
    shell("mount", "-t", "tmpfs", "shm", "/dev/shm")
    drills.check_names(options.drills)
    if options.drills or "sites" in options.parts:
        firewall.mark_connections()
    world = World(options)
    try:
        world.start()
        timers = Timers(world)
        script = drills.Drills(world) if world.is_drilled else None
        payroll = Payroll(world) if "private" in world.parts else None
        apps, offices = _start_apps(world)
        if payroll:
            payroll.start()
        if "bulk" in world.parts:
            _start_bulk(world)
        _start_faults(world, timers)
        if "lulls" in world.parts:
            world.pacing.repeat(partial(lulls.hold, world, timers, apps), options.lull, rests_in_lulls=False)
        if script:
            script.play()
        else:
            time.sleep(options.seconds)
        world.pacing.end()
        ending.play(world, timers, apps, offices)
        if payroll:
            payroll.end()
        if script:
            script.end()
        world.record.add("end")
    finally:
        ending.keep_logs(world)
    return 0
