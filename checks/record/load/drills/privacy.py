"""Private types, in a space of their own: marked content is looked for in the folders of those who may not read it."""

import os

from load.drills.cluster import frozen
from load.drills.patience import wait_for
from load.drills.stage import Stage
from processes import HOST, Process
from record import PRIVATE_TYPE


def _marks_in(process: Process, marks: list[bytes]) -> int:
    with frozen(process):
        files = [path.read_bytes() for path in process.data.rglob("*") if path.is_file()]
    return sum(any(mark in it for it in files) for mark in marks)


def change_readers(stage: Stage) -> None:
    """Two tablets at a box select everything. They and the box gain and lose the type, each time with a node down."""
    rig, box, in_space = stage.rig, stage.dice.choice(stage.world.boxes), stage.cluster.in_space
    space = rig.new_space("payroll")
    stage.cluster.must("site", "admit", box.id, f"--address={HOST}:{box.port}", f"--space={space}", *rig.admin)
    in_space("allow-private", space)
    office = rig.device("paymaster", spaces=[space])
    tablets = [rig.device(f"payee{number}", spaces=[space], role="reader") for number in range(2)]
    for tablet in tablets:
        stage.world.whereabouts.move(tablet, box)
        tablet.wake()
    members: dict[Process, str] = {box: box.id} | {tablet: tablet.id for tablet in tablets}
    secrets: dict[Process, list[bytes]] = {member: [] for member in members}
    first, second = tablets
    for readers in ([], [first], [first, box], [box, second], [second], []):
        with stage.away(stage.dice.choice(rig.owners(space)), "dead"):
            for member, key in members.items():
                in_space(
                    "grant", space, key, "--role=reader", "--widen", *[f"--read={PRIVATE_TYPE}"] * (member in readers)
                )
            payloads = [os.urandom(size) for size in (100, 10_000, 300_000)]
            objects = [office.save(PRIVATE_TYPE, payload)["id"] for payload in payloads]
        marks = [payload[:32] for payload in payloads]
        for tablet in tablets:
            tablet.sync()
            for object_id in objects:
                tablet.call("POST", f"{tablet.base}/objects/{object_id}/fetch?timeout_ms=1000")
                tablet.call("PUT", f"{tablet.base}/objects/{object_id}/pin")
        for member, kept in secrets.items():
            # One who may read the type again also gets what it has missed.
            kept[:] = [] if member in readers else kept + marks
            lacks = member is not box and member in readers and _marks_in(member, marks) < len(marks)
            stage.note("private", who=member.name, leaked=_marks_in(member, kept), lacks=lacks)
    wait_for("a tablet is served by the box", lambda: (first.status()["site"] or {}).get("is_in_use"))
    for device in (office, *tablets):
        stage.verify(device)
        rig.processes.remove(device)
