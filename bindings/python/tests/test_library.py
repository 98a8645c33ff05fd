"""The installed wheel against a real cluster."""

import ctypes
import enum
import json
import mmap
import random
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
from decimal import Decimal
from pathlib import Path

import pytest
from conftest import Site

import instep
from instep import Content, State, Write

WAIT = timedelta(seconds=30)


def test_a_tablet_agrees_on_a_photo_that_it_skips_and_then_fetches_it(site: Site, tmp_path: Path) -> None:
    pixels = random.Random(1).randbytes(1_000_000)
    (tmp_path / "in.jpg").write_bytes(pixels)
    # Both are enrolled first, since a grant changes the digest too.
    office_folder, tablet_folder = site.enrol("office"), site.enrol("tablet")
    office = site.join(office_folder, None)
    photo = office.create("photo", Content.FILE(str(tmp_path / "in.jpg")))
    order = office.create("work_order", instep.patch({"title": "Weiche prüfen 🚧"}))
    office.sync(WAIT)

    tablet = site.join(tablet_folder, ["work_order"])
    tablet.sync(WAIT)
    status = tablet.status()
    assert (status.digest, status.present, status.skipped) == (office.status().digest, 1, 1)
    assert json.loads(tablet.get(order.id).json) == {"title": "Weiche prüfen 🚧"}
    assert [entry.heads for entry in tablet.list_objects(state=State.SKIPPED).items] == [[photo.change]]
    with pytest.raises(instep.NotHeld):
        tablet.payload(photo.id, photo.change)

    assert tablet.fetch(photo.id, WAIT).entry.state == State.PRESENT
    reader = tablet.open_bytes(photo.id)
    assert reader
    assert reader.size() == len(pixels)
    assert reader.read(999_990, 100) == pixels[999_990:]
    reader.save_to(str(tmp_path / "out.jpg"))
    assert (tmp_path / "out.jpg").read_bytes() == pixels


def test_writes_made_offline_are_saved_after_a_restart(site: Site) -> None:
    folder = site.enrol("tablet")
    space = site.join(folder, ["note"], offline=True)
    first, second = space.batch([Write.CREATE("note", instep.patch({"n": n})) for n in (1, 2)])
    gone = space.delete(second.id)
    with pytest.raises(instep.TimedOut):
        space.wait_saved(first, timedelta(0))
    with pytest.raises(instep.Locked):
        instep.Device(folder)
    site.devices[0].shutdown()
    assert instep.verify_device(folder) == []

    space = site.join(folder, ["note"])
    space.wait_saved(gone, WAIT)
    assert space.get(second.id).deleted
    assert [change.id for change in space.history(second.id).items] == [second.id, second.change, gone.change]


def test_a_reader_fails_once_its_device_is_shut_down(site: Site, tmp_path: Path) -> None:
    space = site.join(site.enrol("tablet"), ["note"], offline=True)
    written = space.create("note", instep.patch({"text": "x" * 50_000}))
    reader = space.payload(written.id, written.change)
    assert reader.read(0, 1) == b"{"
    site.devices[0].shutdown()
    with pytest.raises(instep.Closed):
        reader.read(0, 1)
    with pytest.raises(instep.Closed):
        reader.save_to(str(tmp_path / "copy"))


def test_saving_follows_links_keeps_permissions_and_spares_the_device(site: Site, tmp_path: Path) -> None:
    folder = site.enrol("tablet")
    space = site.join(folder, ["note"], offline=True)
    written = space.create("note", Content.BYTES(b"a scan"))
    reader = space.payload(written.id, written.change)
    link, scan, key = tmp_path / "link", tmp_path / "scan", Path(folder) / "device.key"
    link.symlink_to("scan")
    reader.save_to(str(link))
    assert (link.is_symlink(), scan.read_bytes(), scan.stat().st_mode & 0o777) == (True, b"a scan", 0o600)
    scan.chmod(0o640)
    reader.save_to(str(link))
    assert scan.stat().st_mode & 0o777 == 0o640

    secret = key.read_bytes()
    (tmp_path / "key").symlink_to(key)
    for path in (key, tmp_path / "key", Path(folder) / "store/../new"):
        with pytest.raises(instep.Invalid, match="own folder"):
            reader.save_to(str(path))
    assert key.read_bytes() == secret


def test_json_with_a_byte_order_mark_reads_like_clean_text(site: Site) -> None:
    space = site.join(site.enrol("tablet"), ["note"], offline=True)
    written = space.create("note", Content.JSON('\ufeff{"n": 1}'), key="first")
    assert space.payload(written.id, written.change).read(0, 99) == b'{"n": 1}'
    assert space.create("note", Content.JSON('{"n": 1}'), key="first").id == written.id


def test_refused_writes_are_listed_in_order_and_a_retry_saves_them(site: Site) -> None:
    folder = site.enrol("tablet")
    space = site.join(folder, ["note"], offline=True)
    first = space.create("note", instep.patch({"n": 0}))
    edits = [space.change(first.id, instep.patch({"n": n})) for n in range(1, 9)]
    device = site.devices[0].id()
    site.devices[0].shutdown()
    site.admin("revoke", site.name, device)

    space = site.join(folder, ["note"])
    with pytest.raises(instep.Refused):
        space.wait_saved(edits[-1], WAIT)
    listed = [(refused.change, refused.type_name, refused.parents) for refused in space.refused().items]
    assert listed == [(written.change, "note", written.parents) for written in [first, *edits]]
    assert all(refused.in_doubt for refused in space.refused().items), "an earlier opening has made them"

    site.admin("grant", site.name, device, "--role=writer", "--reinstate")
    space.retry_refused()
    space.wait_saved(edits[-1], WAIT)
    assert space.refused().items == []
    assert (space.status().refused_after_restore, space.status().lost_objects) == (0, 0)


def test_a_thread_that_waits_for_events_sees_another_devices_change(site: Site) -> None:
    writer, watcher = (site.join(site.enrol(name), ["note"]) for name in ("writer", "watcher"))

    def first_changed(cursor: str) -> list[str]:
        while (page := watcher.events(cursor, WAIT)).cursor != cursor:
            cursor = page.cursor
            for event in page.events:
                if isinstance(event, instep.ChangedEvent):
                    return event.ids
        return []

    with ThreadPoolExecutor() as threads:
        changed = threads.submit(first_changed, watcher.event_cursor())
        note = writer.create("note", Content.BYTES(b"\x00\xff"))
        assert set(changed.result()) == {note.id}


def test_numbers_and_odd_names_read_back_exactly_until_the_object_is_deleted(site: Site) -> None:
    space = site.join(site.enrol("tablet"), ["note"], offline=True)
    value = {"sim": 89490200001234567890, "x": [Decimal("1234567890123456.78")], "$serde_json::private::Number": "1"}
    note = space.create("note", instep.patch(value))
    space.change(note.id, instep.patch({"done": True}))
    assert json.loads(space.get(note.id).json, parse_float=Decimal) == value | {"done": True}
    with pytest.raises(instep.Invalid):
        space.change(note.id, instep.patch({"x": Decimal("NaN")}))
    space.delete(note.id)
    with pytest.raises(instep.Deleted, match="is deleted"):
        space.change(note.id, instep.patch({}))


def test_an_argument_of_the_wrong_type_is_named_and_changes_nothing(site: Site) -> None:
    space = site.join(site.enrol("tablet"), ["note"], offline=True)
    with pytest.raises(TypeError, match="a list of strings"):
        space.select("photo")  # type: ignore[arg-type]
    with pytest.raises(TypeError, match="patch"):
        space.create("note", {"n": 1})  # type: ignore[arg-type]
    with pytest.raises(TypeError, match="timedelta"):
        space.sync(30)  # type: ignore[arg-type]
    with pytest.raises(TypeError, match="Write"):
        space.batch([instep.patch({})])  # type: ignore[list-item]
    with pytest.raises(TypeError, match="Written"):
        space.wait_saved("a change", timedelta(0))  # type: ignore[arg-type]
    with pytest.raises(TypeError, match="State"):
        space.list_objects(state="present")
    with pytest.raises(TypeError, match="a dict"):
        space.put_all_named("note", [("N-1", instep.patch({}))])  # type: ignore[arg-type]
    with pytest.raises(TypeError, match="Pace"):
        site.devices[0].set_pace("live")  # type: ignore[arg-type]
    with pytest.raises(instep.Invalid, match="surrogate"):
        space.create("note", instep.patch("\ud83d"))
    with pytest.raises(instep.Invalid):
        space.list_objects(limit=-1)
    with pytest.raises(instep.Invalid, match="negative"):
        space.sync(timedelta(microseconds=-1))
    with pytest.raises(TypeError, match="timedelta"):
        site.devices[0].changed(timeout=30)
    with pytest.raises(instep.TooLarge, match="FILE"), mmap.mmap(-1, 2**31) as untouched:
        space.create("note", Content.BYTES(untouched))
    assert (space.status().types, space.status().unsaved) == (["note"], 0)


def test_what_is_given_is_what_is_stored(site: Site) -> None:
    class Field(str, enum.Enum):
        COST = "cost"

    space = site.join(site.enrol("tablet"), ["note"], offline=True)
    note = space.create("note", instep.patch({Field.COST: Decimal("1.50"), True: 1, None: 2, 0.5: 3}))
    assert space.get(note.id).json == '{"0.5":3,"cost":1.50,"null":2,"true":1}'
    for data in ((ctypes.c_uint32 * 1000)(*range(1000)), bytearray(b"axle"), memoryview(b"a-x-l-e")[::2]):
        reader = space.open_bytes(space.create("note", Content.BYTES(data)).id)
        assert reader is not None
        assert reader.read(0, 2**32 - 1) == bytes(data)


def test_bad_input_names_its_cause_and_changes_nothing(site: Site) -> None:
    space = site.join(site.enrol("tablet"), ["note"], offline=True)
    with pytest.raises(instep.TypeNotSelected, match="photo"):
        space.batch([Write.CREATE("note", instep.patch({})), Write.CREATE("photo", Content.BYTES(b""))])
    with pytest.raises(instep.Invalid, match="JSON"):
        space.create("note", Content.JSON("{"))
    with pytest.raises(instep.Invalid, match="hex"):
        space.get("work order 7")
    with pytest.raises(instep.Io, match="missing-file"):
        space.create("note", Content.FILE("missing-file"))
    assert space.status().unsaved == 0


def test_a_conflict_shows_each_side_until_the_field_is_written(site: Site) -> None:
    space = site.join(site.enrol("tablet"), None, offline=True)
    order = space.create("work_order", instep.patch({"state": "open"}))
    sides = {space.change(order.id, instep.patch({"state": state}), [order.change]).change: state for state in "ab"}
    [found] = space.conflicted("work_order").items
    [conflict] = found.conflicts
    assert conflict.path == "/state"
    assert {side.change: json.loads(side.json) for side in conflict.values} == sides
    space.change(order.id, instep.patch({"state": "b"}), found.entry.held_heads)
    assert space.get(order.id).conflicts == []


def test_a_query_sees_unsaved_writes_and_takes_python_values(site: Site) -> None:
    space = site.join(site.enrol("tablet"), ["job"], offline=True)
    space.keep_table("job", [["crew", "due"]], search=["title"])
    sql = "SELECT name, value->>'due', unsaved FROM job WHERE value->>'crew' = ? AND value->>'due' > ?"
    empty = instep.query(space, sql, "O'Hare", 1)
    space.put_named("job", "J-1", instep.patch({"crew": "O'Hare", "due": 1.5}))
    assert (empty.rows, instep.query(space, sql, "O'Hare", 1, after=empty.next).rows) == ([], [["J-1", 1.5, 1]])
    with pytest.raises(TypeError, match="not in a tuple"):
        instep.query(space, "SELECT id FROM job WHERE name = ?", ("J-1",))
    assert instep.query(space, "SELECT value FROM json_each(?)", [7, 8]).rows == [[7], [8]]
    with pytest.raises(TypeError, match="a list of strings"):
        space.keep_table("job", ["crew"])
    space.drop_table("job")
    with pytest.raises(instep.Invalid, match="no such table"):
        instep.query(space, sql, "O'Hare", 1)
