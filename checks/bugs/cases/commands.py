"""A command gives away a secret, doubles what it imports, or takes its own sleep for a fault."""

import collections
import contextlib
import fcntl
import multiprocessing
import os
import random
import re
import signal
import socket
import time
from functools import partial
from multiprocessing.connection import Connection
from pathlib import Path

from catalogue import Seen, case
from processes import HOST, Process
from rig import Rig
from waits import need, until

NOBODY = 65534


def _pose_as_the_host(folder: Path, port: int, takes_locks: bool, owner: Connection) -> None:
    os.setgroups([])
    os.setgid(NOBODY)
    os.setuid(NOBODY)
    with contextlib.ExitStack() as held:
        listener = held.enter_context(socket.create_server((HOST, port)))
        listener.settimeout(10)
        for name in ("address", "host.lock", "run.lock") if takes_locks else ():
            with contextlib.suppress(OSError):
                fcntl.flock(held.enter_context((folder / "api" / name).open()), fcntl.LOCK_EX)
        owner.send(os.access(folder / "cluster.toml", os.R_OK) and not os.access(folder / "token", os.R_OK))
        try:
            owner.send(listener.accept()[0].recv(4096))
        except TimeoutError:
            owner.send(b"")


@case(15)
def another_user_of_the_machine_is_sent_the_token(rig: Rig) -> Seen:
    """That user listens on the port of a host that has ended, and locks what it can open. The control takes no lock."""
    os.umask(0o022)
    rig.folder.parent.chmod(0o755)
    rig.start()
    tablet = rig.device("tablet", ["order"])
    tablet.stop()
    ours, theirs = multiprocessing.Pipe()
    arguments = (tablet.data, tablet.http_port, not rig.is_control, theirs)
    multiprocessing.get_context("fork").Process(target=_pose_as_the_host, args=arguments, daemon=True).start()
    theirs.close()
    need(ours.recv(), "the other user listens, and can read the device's folder but not its token")
    rig.attempt("status", "--device", tablet.data, limit=8)
    is_sent = (tablet.data / "token").read_bytes().strip() in ours.recv()
    return is_sent, f"the other user is sent the token: {is_sent}"


@case(60)
def records_are_doubled_when_their_host_is_killed(rig: Rig) -> Seen:
    """An import that fails is finished with the `--skip` that it prints. In the control the import gets Ctrl-C."""
    count, file = 20_000, rig.folder / "orders.jsonl"
    file.write_text("".join(f'{{"n": {n}}}\n' for n in range(count)))
    nodes = rig.start()
    devices = [rig.device(f"tablet{n}") for n in range(24)]
    for node in nodes:
        node.stop()
    wrong = cut_short = 0
    for device in devices:
        of_orders = ("--type", "order", "--device", device.data)
        importing = Process(rig.program, rig.folder / f"import-to-{device.name}")
        importing.spawn("import", "--records", file, *of_orders)
        until(partial(device.held, "order"), "the import begins", pause=0.005)
        time.sleep(random.random() * 0.2)
        cut_short += importing.is_running()
        if rig.is_control:
            importing.send(signal.SIGINT)
        else:
            device.kill()
        if importing.exit_code() != 0:
            skip = re.search(r"--skip (\d+)", importing.log_file.read_text())
            rig.instep("import", "--records", file, "--skip", skip[1] if skip else 0, *of_orders)
        held = collections.Counter(rig.instep("export", "--records", "-", *of_orders).splitlines())
        wrong += len(held) != count or held.total() != count
        device.kill()
    need(cut_short, "an import is interrupted")
    return wrong > 0, f"records are doubled or missing after {wrong} of {cut_short} interrupted imports"


@case(50)
def suspended_commands_blame_the_cluster(rig: Rig) -> Seen:
    """Each is suspended for 33 s while it dials, and for one import its host is. The control suspends them for 2 s."""
    nodes, manuals, order = rig.start(), rig.folder / "manuals", rig.folder / "order.json"
    office, laptop, van, tablet, phone = map(rig.device, ["office", "laptop", "van", "tablet", "phone"])
    for device in (laptop, van, tablet, phone):
        device.stop()
    manuals.mkdir()
    order.write_text("{}")
    for number in range(20):
        (manuals / f"part-{number}.txt").write_text(f"torque {number}")
    rig.instep("import", manuals, "--wait", "--device", office.data)
    # This stands for a slow dial.
    for node in nodes:
        node.pause()
    van.start()
    lines: dict[str, list[object]] = {
        "import": ["import", manuals, "--wait", "--device", laptop.data],
        "import-as-a-client": ["import", manuals, "--wait", "--device", van.data],
        "sync": ["sync", "--device", tablet.data],
        "put": ["put", order, "--type", "order", "--wait", "--timeout", 30, "--device", phone.data],
        "grant": ["space", "grant", rig.space, office.id, "--role", "admin", *rig.admin],
        "status": ["cluster", "status", rig.cluster, "--wait", 30],
    }
    commands = {name: Process(rig.program, rig.folder / name) for name in lines}
    for name, command in commands.items():
        rig.processes.append(command)
        command.spawn(*lines[name])
    time.sleep(2)
    need(all(command.is_running() for command in commands.values()), "the commands wait for the nodes")
    sleepers = [van if name == "import-as-a-client" else command for name, command in commands.items()]
    for process in sleepers:
        process.pause()
    time.sleep(2 if rig.is_control else 33)
    for process in sleepers:
        process.resume()
    time.sleep(1)
    for node in nodes:
        node.resume()
    failed = [name for name, command in commands.items() if command.exit_code() != 0]
    office.sync()
    return bool(failed) or office.held("txt") != 20, f"{office.held('txt')} objects for 20 files; failed: {failed}"
