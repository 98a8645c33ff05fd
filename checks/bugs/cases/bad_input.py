"""Frames and signed records that decode, but that no device of this release sends."""

import contextlib
import os
import shutil
import time

from caller import Caller, Key, varint
from catalogue import Seen, case
from frames import (
    ECHO,
    GATHERED,
    LOOK_UP,
    LOOKED_UP,
    MARK,
    OFFER,
    OFFER_PART,
    OUTDATED,
    RECALL,
    RECALLED,
    REFUSED,
    ROOT,
    SAVED,
    STARTED,
    SUBSCRIBE,
    VERDICTS,
    Record,
    keyed_hash,
    offer,
    signed,
)
from rig import Rig
from waits import NEVER, Repeating, after, need, now, until, waited


def _sensor(rig: Rig) -> Key:
    """A device that may only create objects of the type `reading`."""
    sensor = rig.enrol("sensor", role=None)
    rig.instep("space", "grant", rig.space, sensor.id, "--role", "writer", "--create-only", "reading", *rig.admin)
    return Key(sensor)


@case(30, needs_room=True)
def a_stranger_that_names_unknown_spaces_fills_a_nodes_memory(rig: Rig) -> Seen:
    """On one connection, a key that is no member asks a node 3 million times how far a batch has come, each time in
    another space that does not exist. In the control it is always the same such space."""
    node = rig.start()[0]
    caller = Caller(node, Key(rig.enrol("stranger", role=None)))
    caller.seal_quickly()

    def question() -> bytes:
        return bytes([OFFER_PART]) + (bytes(32) if rig.is_control else os.urandom(32)) + bytes(33) + b"\2\2\0\0"

    caller.send(bytes([MARK]))
    caller.receive(ECHO)
    before, grown, sent, began = node.memory_mb(), 0, 0, now()
    # To hang up is a sound answer too.
    with contextlib.suppress(ConnectionError):
        caller.send(question())
        caller.receive(GATHERED, VERDICTS)
        caller.ignore_answers()
        while now() < began + 25 and sent < 3_000_000 and grown < 2500:
            caller.send(*(question() for _ in range(1000)))
            # Answers that wait to be read take memory too, which is not what this case is about.
            waited(lambda: caller.ignored_bytes >= (sent - 20_000) * 72, 5, 0.002)  # noqa: B023
            sent, grown = sent + 1000, max(grown, node.memory_mb() - before)
    need(sent >= 500_000 or not rig.is_control, "the node understands the frames")
    return grown > 400, f"the node gained {grown} MB from {sent} frames of 70 bytes in {now() - began:.0f} s"


@case(35)
def a_create_only_writer_stops_the_expiry_of_its_type(rig: Rig) -> Seen:
    """A sensor offers a named object of a type with retention, and says that it brings back what was saved before.

    In the control it does not say so."""
    nodes = rig.start()
    office, key = rig.device("office"), _sensor(rig)
    for kind in ("reading", "trace"):
        rig.instep("space", "retain", rig.space, "--type", kind, "--keep", "4s", "--yes", *rig.admin)
    office.sync()
    objects = {kind: office.save(kind, {"n": 1})["id"] for kind in ("reading", "trace")}
    caller = Caller(nodes[0], key)
    told = offer(caller, rig.space, [signed(key, rig.space, "reading")], bytes(4))
    need(told[:1] == OUTDATED, "the node tells the sensor its standing")
    standing = bytes([told[1] | (not rig.is_control)]) + told[2:]
    verdict = offer(caller, rig.space, [signed(key, rig.space, "reading", name=b"north")], standing)
    need(verdict[:1] != OUTDATED, "the node decides on the named object")
    runs = []

    def left() -> list[str]:
        runs.append(rig.attempt("cluster", "expire", rig.cluster, "--yes"))
        office.sync()
        return [kind for kind, object_id in objects.items() if office.has(object_id)]

    took = waited(lambda: not left(), 25, 1)
    seen = f"the named object was {'saved' if verdict == SAVED else 'not saved'}; others expired {after(took)}"
    return took == NEVER, f"{seen}; left: {left()}; `cluster expire` exits with {runs[-1].code}: {runs[-1].error}"


@case(10)
def a_cutoff_that_no_rule_allows_deletes_a_type_for_ever(rig: Rig) -> Seen:
    """A device with the admin role offers a cutoff at the end of time, for a type without retention, and says that it
    brings back what was saved before. In the control it does not say so."""
    nodes = rig.start()
    office, key = rig.device("office"), Key(rig.enrol("foreman", role="admin"))
    order = office.save("order", {"n": 1})["id"]
    tree = keyed_hash(ROOT, bytes.fromhex(rig.space) + Key(rig.cluster / "admin.key").public + bytes(16) + b"$members")
    caller = Caller(nodes[0], key)
    caller.send(bytes([SUBSCRIBE, 1]) + bytes.fromhex(rig.space) + bytes(13))
    caller.receive(STARTED)
    caller.send(bytes([LOOK_UP, 1, 1, 0]) + tree + bytes(3))
    head = Record("$members", tree, caller.receive(LOOKED_UP)[3:35], b"")
    told = offer(caller, rig.space, [signed(key, rig.space, "note")], bytes(4))
    need(told[:1] == OUTDATED, "the node tells the device its standing")
    cutoff = b"\0\2\5order" + varint(2**64 - 1) + b"\1" + varint(2**64 - 2)
    standing = bytes([told[1] | (not rig.is_control)]) + told[2:]
    verdict = offer(caller, rig.space, [signed(key, rig.space, "$members", cutoff, [head], form=3)], standing)
    need(verdict[:1] in (SAVED, REFUSED), "the node decides on the cutoff")
    office.sync()
    status, reply = office.call("POST", f"{office.base}/objects?type=order&wait=saved&timeout_ms=5000", {"n": 2})
    seen = f"the saved order gives {office.get(order).get('error')}; a new one gives {status} {reply.get('message')}"
    return not office.has(order) or status != 200, seen


@case(60)
def a_create_only_writer_uses_up_the_types_of_its_space(rig: Rig) -> Seen:
    """A sensor creates readings in 4,096 periods, though the type has no retention. An office then writes the space's
    first invoice. In the control there are 8 periods."""
    nodes = rig.start()
    office, key = rig.device("office"), _sensor(rig)
    ends = range(1 << 47, (1 << 47) + (8 if rig.is_control else 4096))
    records = [signed(key, rig.space, f"reading\x1f{end:012x}") for end in ends]
    caller = Caller(nodes[0], key)
    verdict = offer(caller, rig.space, records)
    status, reply = office.call("POST", f"{office.base}/objects?type=invoice&wait=saved&timeout_ms=20000", {"n": 1})
    seen = f"the readings were {'saved' if verdict == SAVED else 'not saved'}; the invoice got {status} {reply}"
    return not reply.get("saved"), seen


@case(15)
def payloads_that_a_writer_never_sends_stop_those_of_other_spaces(rig: Rig) -> Seen:
    """A sensor offers one node small batches whose payloads add up to the free disk, sends no byte of those, and
    connects again with them every 3 s. An office then writes a photo to another space. In the control it is 128 KiB."""
    nodes = rig.start()
    office, key = rig.device("office", spaces=[rig.new_space("depot")]), _sensor(rig)
    office.save("photo", os.urandom(1_000_000))
    sizes = [8 << 30] * (shutil.disk_usage(nodes[0].data).free >> 34) + [8 << 30 >> halvings for halvings in range(18)]
    batches = [
        b"\1\2" + b"".join(signed(key, rig.space, "reading", os.urandom(32), form=1, large=size).encoded for _ in "12")
        for size in (sizes[-1:] if rig.is_control else sizes)
    ]
    frames = [bytes([OFFER]) + bytes.fromhex(rig.space) + b"\0" + varint(len(batch)) + batch for batch in batches]
    callers: list[Caller] = []

    def offer() -> None:
        for caller in callers:
            with contextlib.suppress(ConnectionError):
                caller.send(b"")
        callers.append(Caller(nodes[0], key))
        callers[-1].send(*frames, bytes([MARK]))
        callers[-1].receive(ECHO)

    offer()
    with Repeating(3, offer):
        time.sleep(2)
        took = office.time_to_save("photo", os.urandom(1_000_000), 8)
    free = shutil.disk_usage(nodes[0].data).free >> 20
    seen = f"beside offers of {sum(map(len, frames))} bytes, with {free} MiB free, the photo was saved {after(took)}"
    return took == NEVER, f"{seen}; the problem: {office.status()['problem']}"


@case(10)
def a_revoked_device_is_told_which_objects_have_been_edited_since(rig: Rig) -> Seen:
    """A reader is revoked, and then one of two orders is edited. The reader asks for the verdicts on the heads that it
    holds. In the control neither is edited."""
    nodes = rig.start()
    office, reader = rig.device("office"), rig.device("reader", role="reader")
    orders = [office.save("order", {"n": 1})["id"] for _ in range(2)]
    reader.sync()
    heads = [reader.get(order)["heads"][0] for order in orders]
    reader.stop()
    rig.revoke(rig.space, reader)
    if not rig.is_control:
        office.edit(orders[0], {"n": 2})
    office.sync()
    until(lambda: nodes[0].digest(rig.space) == office.status()["digest"], "the node has all")
    caller, told = Caller(nodes[0], Key(reader)), []
    for order, head in zip(orders, heads, strict=True):
        caller.send(
            bytes([RECALL]) + bytes.fromhex(rig.space) + b"\1\1\5order\1" + bytes.fromhex(order[:16] + head[:16])
        )
        told.append(bytes.fromhex(head) in caller.receive(VERDICTS, RECALLED))
        if told[-1]:
            caller.receive(RECALLED)
    return told[0] != told[1], f"whether the node says that each is still a head: {told}"
