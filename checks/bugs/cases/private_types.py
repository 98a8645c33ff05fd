"""Private types beside 0.10.0, which has none. In the controls no secret is written."""

import os
from pathlib import Path

from catalogue import Seen, case
from processes import Device, Node
from rig import Rig
from waits import need, until

PAY = "private/pay"


def _old(rig: Rig) -> Path:
    return rig.program.with_name("instep-0.10.0")


def _has(holder: Device | Node, secret: bytes) -> bool:
    holder.stop()
    found = any(secret[:32] in path.read_bytes() for path in holder.data.rglob("*") if path.is_file())
    holder.start()
    return found


def _write_secrets(rig: Rig, office: Device) -> list[bytes]:
    secrets = [] if rig.is_control else [os.urandom(size) for size in (100, 100_000)]
    for secret in secrets:
        office.save(PAY, secret)
    return secrets


def _let_read(rig: Rig, device: Device, kind: str = PAY) -> int | None:
    return rig.attempt("space", "grant", rig.space, device.id, "--role=reader", f"--read={kind}", *rig.admin).code


def _switch(node: Node, program: Path) -> None:
    node.stop()
    node.program = program
    node.start()


@case(seconds=20)
def an_old_tablet_gets_private_content_or_misses_the_rest(rig: Rig) -> Seen:
    rig.start()
    office, new = rig.device("office"), rig.program
    rig.program = _old(rig)
    outsider, payee = (rig.device(name, role="reader") for name in ("outsider", "payee"))
    rig.program = new
    need(_let_read(rig, payee) == 0, "the grant is saved")
    secrets = _write_secrets(rig, office)
    order = office.save("order", os.urandom(100_000))["id"]
    outsider.syncs(3)
    until(lambda: outsider.has(order), "the old tablet has the order")
    payee.sync()
    leaked, read = (sum(_has(device, secret) for secret in secrets) for device in (outsider, payee))
    return leaked > 0 or read < len(secrets), f"of {len(secrets)} secrets {leaked} leaked, and {read} were read"


@case(seconds=20)
def a_node_that_is_rolled_back_serves_private_content(rig: Rig) -> Seen:
    node, *others = rig.start()
    office, payee, outsider = rig.device("office"), rig.enrol("payee"), rig.device("outsider", role="reader")
    need(_let_read(rig, payee) == 0, "the grant is saved")
    rig.firewall.cut(outsider, others, resets=True)
    _switch(node, _old(rig))
    secrets = _write_secrets(rig, office)
    outsider.wake()
    is_served = outsider.syncs(8)
    leaked = sum(_has(outsider, secret) for secret in secrets)
    return is_served or leaked > 0, f"the old node serves the space: {is_served}; {leaked} secrets leaked"


def _queue_secrets(rig: Rig, office: Device) -> list[bytes]:
    """Tries to write them, and then saves an order. Whatever can go to the nodes has gone by then."""
    secrets = [] if rig.is_control else [os.urandom(size) for size in (100, 100_000)]
    for secret in secrets:
        office.call("POST", f"{office.base}/objects?type={PAY}&wait=saved&timeout_ms=3000", secret)
    office.save("order", os.urandom(100_000))
    return secrets


@case(seconds=20)
def a_node_that_is_rolled_back_serves_a_private_type_that_no_grant_names(rig: Rig) -> Seen:
    nodes = rig.start()
    office, outsider = rig.device("office"), rig.device("outsider", role="reader")
    secrets = _queue_secrets(rig, office)
    for node in nodes:
        _switch(node, _old(rig))
    outsider.wake()
    outsider.sync()
    leaked = sum(_has(it, secret) for it in nodes for secret in secrets)
    return leaked > 0, f"nodes of 0.10.0 serve the space, with {leaked} copies of secrets"


@case(seconds=60)
def a_private_write_from_before_the_upgrade_reaches_an_old_node_or_is_lost(rig: Rig) -> Seen:
    new, rig.program = rig.program, _old(rig)
    nodes = rig.start()
    old_app = rig.device("old-app")
    old_app.save(PAY, os.urandom(100))
    rig.program = new
    office = rig.device("office")
    office.sync()
    secrets = _queue_secrets(rig, office)
    need(rig.attempt("space", "allow-private", rig.space, *rig.admin).code != 0, "old owners take no mark")
    for node in nodes:
        _switch(node, new)
        rig.ready()
    old_app.save(PAY, os.urandom(100))
    office.restart()
    secrets += _queue_secrets(rig, office)
    leaked = sum(_has(node, secret) for node in nodes for secret in secrets)
    if leaked > 0:
        return True, f"the nodes have {leaked} copies of secrets, in a space that 0.10.0 serves"
    rig.ready()
    rig.instep("space", "allow-private", rig.space, *rig.admin)
    office.flush()
    for node in nodes:
        _switch(node, _old(rig))
        secrets += _write_secrets(rig, office)
        _switch(node, new)
        rig.ready()
    old_app.sync()
    read = sum(_has(old_app, secret) for secret in secrets)
    return read < len(secrets), f"{read} of {len(secrets)} secrets were saved once the space allowed them"


@case(seconds=30)
def an_upgrade_takes_a_type_that_was_named_private_from_its_readers(rig: Rig) -> Seen:
    new, rig.program = rig.program, _old(rig)
    nodes = rig.start()
    office, payee, outsider = rig.device("office"), *(rig.device(it, role="reader") for it in ("payee", "outsider"))
    office.save(PAY, os.urandom(100))
    rig.program = new
    need(_let_read(rig, payee, "private/unused") != 0, "a new private type is refused while nodes are old")
    need(_let_read(rig, payee) == 0, "the readers of a type in use can be named before the upgrade")
    for node in nodes:
        _switch(node, new)
        rig.ready()
    secrets = _write_secrets(rig, office)
    payee.sync()
    outsider.syncs(3)
    leaked, read = (sum(_has(device, secret) for secret in secrets) for device in (outsider, payee))
    return leaked > 0 or read < len(secrets), f"of {len(secrets)} secrets {leaked} leaked, and {read} were read"
