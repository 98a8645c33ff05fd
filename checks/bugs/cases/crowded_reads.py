"""Reads that hold up other calls, and calls that the bound on HTTP connections shuts out."""

import contextlib
import http.client
import json
import os
import socket
import time
from functools import partial

from catalogue import Seen, case
from processes import HOST
from rig import Rig
from waits import NEVER, Repeating, after, aside, need, timed, waited


@case(60, needs_room=True)
def a_list_of_conflicts_holds_up_writes_in_every_space(rig: Rig) -> Seen:
    """Two offices have imported the same rows, so each has a fork and none a conflict. The control has one importer."""
    rig.start()
    other = rig.new_space("other")
    office, laptop = rig.device("office", spaces=[rig.space, other]), rig.device("laptop")
    laptop.ok("PUT", "/v1/pace", {"pace": "paused"})
    for device in [office] if rig.is_control else [office, laptop]:
        for part in range(10):
            device.batch([{"type": "job", "name": f"{part}-{it}", "patch": {"km": it}} for it in range(10_000)])
    laptop.ok("PUT", "/v1/pace", {"pace": "live"})
    laptop.sync()
    office.sync()
    list_conflicts = partial(office.ok, "GET", f"{office.base}/conflicts?limit=20")
    alone = timed(list_conflicts)
    writes = [0.0]
    with Repeating(0.1, lambda: writes.append(timed(lambda: office.at(other).create("note", {})))):
        beside = timed(list_conflicts)
    seen = f"the list takes {alone:.1f} s alone, and {beside:.1f} s beside writes, one of which {max(writes):.2f} s"
    return max(writes) > max(0.3, alone / 3), seen


@case(30)
def the_feed_gives_no_page_while_the_same_objects_keep_changing(rig: Rig) -> Seen:
    """Batches edit 1,500 bins, which are fewer than a page. In the control they stop before the call."""
    rig.start()
    office = rig.device("office")
    bins = office.batch([{"type": "bin", "patch": {"at": 0}} for _ in range(1500)])

    def edit() -> None:
        office.batch([{"object": it["id"], "patch": {"at": time.time()}} for it in bins])

    with contextlib.ExitStack() as writer:
        writer.enter_context(Repeating(0.05, edit))
        time.sleep(3)
        if rig.is_control:
            writer.close()
        page = aside(office.ok, "GET", "/v1/changed?with=value&limit=5000&timeout_ms=1000")
        took = waited(page.done, 20)
    return took == NEVER, f"the page comes {after(took)}"


@case(10)
def an_answer_is_cut_off_to_make_room_for_idle_connections(rig: Rig) -> Seen:
    """A client reads a long answer steadily, under a limit of 1,024 files. The control has fewer idle connections."""
    rig.start()
    office = rig.enrol("office")
    office.prefix = ["prlimit", "--nofile=1024:1024"]
    office.start()
    office.select("all")
    office.ok("PUT", f"{office.base}/tables/job", {})
    office.batch([{"type": "job", "patch": {"text": os.urandom(500).hex()}} for _ in range(10_000)])
    with contextlib.ExitStack() as connections:
        reader = connections.enter_context(contextlib.closing(http.client.HTTPConnection(HOST, office.http_port)))
        headers = office.headers | {"Content-Type": "application/json"}
        reader.request("POST", f"{office.base}/query", json.dumps({"sql": "SELECT * FROM job"}), headers)
        answer = reader.getresponse()
        need(answer.status == 200, "the query is answered")
        for _ in range(600 if rig.is_control else 750):
            connections.enter_context(socket.create_connection((HOST, office.http_port)))
        size, read = int(answer.getheader("Content-Length", "0")), 0
        while piece := answer.read(100_000):
            read += len(piece)
            time.sleep(0.03)
    return read < size, f"{read} of {size} bytes have come"


@case(15)
def busy_pollers_shut_a_probe_out_of_the_status_port(rig: Rig) -> Seen:
    """24 clients keep their connections, and each asks 30 times a second. The control has 20."""
    node = rig.start()[0]

    def poll(connection: http.client.HTTPConnection) -> None:
        try:
            connection.request("GET", "/healthz")
            connection.getresponse().read()
        except ConnectionError:
            connection.close()

    with contextlib.ExitStack() as pollers:
        for _ in range(20 if rig.is_control else 24):
            connection = pollers.enter_context(contextlib.closing(http.client.HTTPConnection(HOST, node.http_port)))
            pollers.enter_context(Repeating(0.03, partial(poll, connection)))
        time.sleep(1)
        status, answer = node.ask("/readyz")
    return status != 200, f"/readyz gives {status}: {answer!r}"
