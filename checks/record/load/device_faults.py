"""What befalls devices."""

import shutil
import signal
import time
from pathlib import Path
from random import Random

from load.world import World
from processes import Device
from waits import shell


class DeviceFaults:
    def __init__(self, world: World, devices: list[Device]) -> None:
        self._world, self._devices, self._nap = world, devices, world.pacing.nap
        self._copied_at: dict[Device, float] = {}

    def outage(self, dice: Random) -> None:
        world = self._world
        device = dice.choice(self._devices)
        kinds = ["kill", "kill", "stop", "pause", "offline", "offline", "away", "pace", "slow"]
        if device in world.devices[:2] and "restores" in world.parts:
            kinds += ["restore" if device in self._copied_at else "copy"] * 5
        what = dice.choice(kinds)
        play = self._restart if what in ("kill", "stop", "copy", "restore") else self._hinder
        world.fault(f"device {what}", [device], lambda: play(device, what, dice))

    def _restart(self, device: Device, what: str, dice: Random) -> None:
        began, old = time.time(), Path(f"{device.data}.old")
        (device.stop if what == "stop" else device.kill)()
        if what == "copy":
            shell("cp", "-a", device.data, old)
            self._copied_at[device] = began
        elif what == "restore":
            shutil.rmtree(device.data)
            old.rename(device.data)
            # The answers from before the kill get into the record first.
            time.sleep(0.3)
            self._world.record.add("put back", d=device.name, to=self._copied_at.pop(device))
        self._nap(dice, 2)
        device.start()

    def _hinder(self, device: Device, what: str, dice: Random) -> None:
        if what == "pause":
            device.pause()
            self._nap(dice)
            device.resume()
        elif what == "slow":
            with device.faulty_fsyncs(f"delay_enter={dice.choice([20, 200])}ms"):
                self._nap(dice)
                if dies := dice.random() < 0.5:
                    device.send(signal.SIGKILL)
            if dies:
                device.kill()
                device.start()
        elif what == "pace":
            device.call("PUT", "/v1/pace", {"pace": dice.choice(["thrifty", "thrifty", "paused"])})
            self._nap(dice, 12)
            device.ok("PUT", "/v1/pace", {"pace": "live"})
        else:
            with self._world.cut_off([device], list(self._world.rig.nodes), dice):
                self._nap(dice, 28 if what == "away" else 6)
            device.wake()

    def flicker(self, dice: Random) -> None:
        world = self._world
        device = dice.choice(self._devices)

        def work() -> None:
            device.kill()
            device.start()

        if device in world.links and dice.random() < 0.7:
            world.links[device].cut()
            world.record.add("fault", what="device link cut", who=[device.name])
        else:
            world.fault("device kill", [device], work)

    def rot(self, dice: Random) -> None:
        """One bad byte in a device's store, and the next only once `verify` finds that device sound."""
        world = self._world
        device = dice.choice(self._devices[2:])

        def is_target(path: Path) -> bool:
            name = str(path.relative_to(device.data))
            is_spared = "derived" in name or "reserve" in name or ("payloads" in name and dice.random() > 0.02)
            return path.is_file() and path.stat().st_size > 200 and not is_spared

        def work() -> None:
            device.stop()
            if world.rig.attempt("verify", device.data).code == 0:
                path = dice.choice(list(filter(is_target, device.data.glob("*/**/*"))))
                data = path.read_bytes().rstrip(b"\0") or b"\0"
                place = dice.randrange(len(data))
                with path.open("r+b") as file:
                    file.seek(place)
                    file.write(bytes([data[place] ^ 16]))
                world.record.add("rot", d=device.name, file=str(path.relative_to(device.data)), at=place)
            device.start()

        world.fault("device rot", [device], work)
