"""From the program of `--upgrade-from` to that of `--instep`, with unsaved and refused writes on the devices."""

import contextlib
from collections.abc import Iterator, Sequence

from load.drills import hard_writes
from load.drills.patience import wait_for
from load.drills.stage import Stage
from processes import Process
from waits import need

OTHER_VERSION = "refused a device or node of another version"


def _switch(stage: Stage, processes: Sequence[Process]) -> None:
    """Some are stopped, and some killed. Those that were not running only get the new program."""
    running = [process for process in processes if process.is_running()]
    with stage.span("fault", what="device kill", who=[process.name for process in running]):
        for process in running:
            stage.dice.choice([stage.cluster.stop, stage.cluster.kill])(process)
        for process in processes:
            process.program = stage.world.options.instep
            stage.note("upgraded", d=process.name)
        for process in running:
            stage.start(process)


def _switch_devices(stage: Stage, devices: Sequence[Process]) -> None:
    with stage.world.pacing.lull():
        _switch(stage, devices)


@contextlib.contextmanager
def _upgrading(stage: Stage) -> Iterator[None]:
    """The block upgrades. Work that is hard to carry over is begun before it, and ended after it."""
    need(stage.rig.program != stage.world.options.instep, "`--upgrade-from` names another program")
    with hard_writes.many_heads(stage):
        guest = hard_writes.refuse_backlog(stage)
        yield
        stage.prober.listen()
        hard_writes.retry(stage, guest)


def upgrade_at_once(stage: Stage) -> None:
    """For a release that the new one does not talk to. One node is behind, and most devices meet new nodes first."""
    world, behind = stage.world, stage.any_node()
    with _upgrading(stage):
        stage.cluster.kill(behind)
        stage.probe()
        _switch_devices(stage, [stage.dice.choice(world.devices)])
        stage.linger()
        # The crew waits for each answer, and would get none until it is upgraded too.
        with world.pacing.lull():
            _switch(stage, [*stage.nodes, *world.crew])
            stage.rig.program = world.options.instep
            behind.start()
        stage.cluster.await_health()
        wait_for("an old device meets a new node", lambda: any(node.has_logged(OTHER_VERSION) for node in stage.nodes))
        stage.linger(8)
        _switch_devices(stage, [it for it in stage.devices() if it.program != world.options.instep])


def upgrade_in_turn(stage: Stage) -> None:
    """One node at a time, while saving goes on. Half of the apps' devices, and the bystanders, stay old to the end."""
    world = stage.world
    with _upgrading(stage):
        _switch_devices(stage, world.devices[:1])
        for node in stage.dice.sample(stage.nodes, len(stage.nodes)):
            stage.cluster.stop(node)
            stage.probe()
            node.program = world.options.instep
            node.start()
            stage.cluster.await_health()
            stage.probe_small_and_large()
            stage.linger(3)
        stage.rig.program = world.options.instep
        staying = [*world.devices[3:], *world.bystanders]
        _switch_devices(stage, [it for it in stage.devices() if it not in staying and it is not world.devices[0]])
