"""Drills are faults and an operator's jobs that follow a script. They are played in turn, beside the apps."""

from load.drills import clerk, depots, folders
from load.drills.aftermath import Aftermath
from load.drills.catalogue import BY_NAME, perform
from load.drills.folders import Copy
from load.drills.stage import Stage
from load.world import World
from waits import say


def check_names(names: list[str]) -> None:
    if unknown := set(names) - BY_NAME.keys():
        raise SystemExit(f"no such drill: {', '.join(sorted(unknown))}. There are {', '.join(sorted(BY_NAME))}")


class Drills:
    def __init__(self, world: World) -> None:
        self._stage = stage = Stage(world)
        depots.start(stage)
        clerk.start(stage)
        self._aftermath = Aftermath(stage) if "aftermath" in world.parts else None

    def play(self) -> None:
        stage = self._stage
        for node in stage.nodes:
            folders.take(node, Copy.OLD)
        folders.back_up(stage.nodes)
        stage.prober.listen()
        for name in stage.world.options.drills:
            for drill in BY_NAME[name]:
                perform(stage, drill)
        stage.world.pacing.end()
        if self._aftermath:
            self._aftermath.prepare()
        say("the last look")

    def end(self) -> None:
        stage = self._stage
        for process in [*stage.devices(), *stage.nodes]:
            if process.is_running():
                stage.verify(process)
        if self._aftermath:
            self._aftermath.play()
