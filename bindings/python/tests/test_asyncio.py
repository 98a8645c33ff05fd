"""The calls that suspend. Nothing here is timed: the waits that are cancelled would never end by themselves."""

import asyncio
import json
import subprocess
import sys

import pytest
from conftest import Site

import instep


def test_a_live_query_and_the_events_follow_another_device(site: Site) -> None:
    office, tablet = (site.join(site.enrol(name), None).asynchronous() for name in ("office", "tablet"))

    async def play() -> None:
        await tablet.keep_table("order")
        await tablet.sync()
        events, results = instep.watch_events(tablet), instep.watch(tablet, 'SELECT value->>? FROM "order"', "title")
        assert (await anext(results)).rows == []
        order = await office.create("order", instep.patch({"title": "clip"}))
        await office.wait_saved(order)
        while (await anext(results)).rows != [["clip"]]:
            pass
        while not isinstance(event := await anext(events), instep.ChangedEvent):
            pass
        assert event.ids == [order.id]
        assert json.loads((await tablet.fetch(order.id)).json) == {"title": "clip"}
        assert [item.id for item in (await site.devices[1].next_changed()).items] == [order.id]
        with pytest.raises(instep.Invalid):
            await tablet.get("no id")

    asyncio.run(asyncio.wait_for(play(), 300))


def test_waits_hold_up_no_write_and_end_when_cancelled_or_shut_down(site: Site) -> None:
    space = site.join(site.enrol("tablet"), None, offline=True).asynchronous()
    device = site.devices[0]

    async def play() -> None:
        await space.keep_table("order")
        note = await space.create("note", instep.patch({}))
        queries = [space.live_query('SELECT count(*) FROM "order"') for _ in range(200)]
        [empty] = {(await query.next()).next for query in queries}
        feed = device.changed(type_name="order").next

        def start_waits(after: str) -> list[asyncio.Future[object]]:
            waits = [space.sync(), space.wait_saved(note), *(device.next_changed(feed, "absent") for _ in range(100))]
            return [asyncio.ensure_future(wait) for wait in [*waits, *(query.next(after) for query in queries)]]

        waits = start_waits(empty)
        # The waits begin during the first of these.
        for _ in range(2):
            await space.create("note", instep.patch({}))
        assert all(wait.cancel() for wait in waits)
        await asyncio.wait(waits)

        await space.create("order", instep.patch({}))
        results = [await query.next(empty) for query in queries]
        assert {result.rows for result in results} == {"[[1]]"}
        waits = start_waits(results[0].next)
        await space.status()
        device.shutdown()
        assert {type(end) for end in await asyncio.gather(*waits, return_exceptions=True)} == {instep.Closed}

    asyncio.run(asyncio.wait_for(play(), 300))


def test_a_watch_goes_on_after_a_time_out(site: Site) -> None:
    space = site.join(site.enrol("tablet"), None, offline=True).asynchronous()

    async def play() -> None:
        await space.keep_table("note")
        results, events = instep.watch(space, "SELECT count(*) FROM note"), instep.watch_events(space)
        assert (await anext(results)).rows == [[0]]
        waits = [asyncio.ensure_future(anext(results)), asyncio.ensure_future(anext(events))]
        await asyncio.sleep(0)
        assert all(wait.cancel() for wait in waits)
        await asyncio.wait(waits)
        note = await space.create("note", instep.patch({}))
        assert (await anext(results)).rows == [[1]]
        while not isinstance(event := await anext(events), instep.ChangedEvent):
            pass
        assert event.ids == [note.id]

    asyncio.run(asyncio.wait_for(play(), 300))


LEAVES_CALLS_OPEN = """
import asyncio, sys, instep
device = instep.Device(sys.argv[1], offline=True)
space, loop = device.join(device.space_id("any"), None).asynchronous(), asyncio.new_event_loop()
count = "WITH RECURSIVE r(x) AS (SELECT 1 UNION ALL SELECT x + 1 FROM r LIMIT ?) SELECT count(*) FROM r"
calls = [loop.create_task(space.query(count, f"[{2**power}]")) for power in range(12, 22)]
calls.append(loop.create_task(space.sync()))
loop.run_until_complete(calls[0])
"""


def test_a_program_ends_cleanly_with_calls_under_way(site: Site) -> None:
    program = [sys.executable, "-c", LEAVES_CALLS_OPEN, site.enrol("tablet")]
    for _ in range(5):
        ended = subprocess.run(program, check=False, capture_output=True, text=True, timeout=300)
        assert ended.returncode == 0, ended.stderr
