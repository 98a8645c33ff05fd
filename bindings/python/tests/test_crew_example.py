"""The example app, typed at as a crew would."""

import json
import sqlite3
import subprocess
import sys
from contextlib import closing
from datetime import timedelta
from pathlib import Path

import pytest
from conftest import Site

import instep

APP = Path(__file__).parents[3] / "examples/crew/crew.py"
WAIT = timedelta(seconds=30)


def crew(site: Site, folder: str, lines: list[str], *options: str) -> str:
    command = [sys.executable, str(APP), folder, site.name, *options]
    typed = "\n".join(lines) + "\n"
    return subprocess.run(
        command, input=typed, stdout=subprocess.PIPE, text=True, cwd=site.scratch, check=True, timeout=120
    ).stdout


def test_a_crew_works_offline_and_fetches_one_photo_of_three(site: Site) -> None:
    office, tablet = site.enrol("office"), site.enrol("tablet")
    names = ["a.jpg", "b side.jpg", "c.jpg"]
    for name in names:
        (site.scratch / name).write_bytes(name.encode() * 20_000)
    crew(site, office, ["add Replace rail clip", *(f"attach 1 {name}" for name in names), "sync"], "--office")

    assert "[ ] Replace rail clip (3 photos, not on this tablet)" in crew(site, tablet, ["sync"])
    offline = crew(site, tablet, ["done 1", "done 9"], "--offline")
    assert "[x] Replace rail clip (3 photos, not on this tablet) *" in offline
    assert "offline, 1 unsaved" in offline
    assert "no order 9" in offline

    assert "(3 photos, 2 not on this tablet)" in crew(site, tablet, ["photo 1 2 out.jpg", "sync"])
    assert (site.scratch / "out.jpg").read_bytes() == (site.scratch / "b side.jpg").read_bytes()
    assert "[x] Replace rail clip (3 photos)" in crew(site, office, ["sync"], "--office")


def test_two_titles_show_as_a_conflict_until_one_is_chosen(site: Site) -> None:
    office, tablet = site.enrol("office"), site.enrol("tablet")
    crew(site, office, ["add Clip", "sync"])
    crew(site, tablet, ["sync"])
    crew(site, tablet, ["title 1 Left clip"], "--offline")
    crew(site, office, ["title 1 Right clip", "sync"])
    assert "conflict in /title" in crew(site, tablet, ["sync"])
    crew(site, tablet, ["title 1 Both clips", "sync"])
    assert "conflict" not in crew(site, tablet, [])


def test_an_order_with_odd_photos_is_listed(site: Site) -> None:
    tablet = site.enrol("tablet")
    space = site.join(tablet, None, offline=True)
    space.create("work_order", instep.patch({"title": "A list", "photos": ["a.jpg"]}))
    space.create("work_order", instep.patch({"title": "No ids", "photos": {"a": 1, "b": "b.jpg"}}))
    site.devices[0].shutdown()
    listed = crew(site, tablet, [], "--offline")
    assert "A list" in listed
    assert "No ids" in listed


def test_a_tablet_takes_a_photo_and_signs_off_for_good(site: Site) -> None:
    office, tablet = site.enrol("office"), str(site.scratch / "tablet")
    key = instep.init_device(tablet, site.cluster / "cluster.toml")
    site.admin("grant", site.name, key, "--role=writer", "--types=work_order,photo", "--create-only=sign_off")
    (site.scratch / "a.jpg").write_bytes(b"pixels" * 50_000)
    crew(site, tablet, ["sync", "add Clip", "attach 1 a.jpg", "sign 1 crew 7", "sync"])
    assert "Clip (1 photo), signed off by crew 7" in crew(site, office, ["sync", "photo 1 1 out.jpg"], "--office")
    assert (site.scratch / "out.jpg").read_bytes() == b"pixels" * 50_000
    space = site.join(tablet, ["sign_off"])
    with pytest.raises(instep.NotPermitted):
        space.delete(space.list_objects("sign_off").items[0].id)


def test_a_search_takes_whatever_is_typed(site: Site) -> None:
    tablet = site.enrol("tablet")
    crew(site, tablet, ["add Tamp ballast", 'add Réglage 5" clip'], "--offline")
    found = crew(site, tablet, ['find reglage 5" cl'], "--offline").split("-- offline")[1]
    assert ("clip" in found, "ballast" in found) == (True, False)


def test_a_watched_list_shows_what_another_device_writes(site: Site) -> None:
    office = site.join(site.enrol("office"), None)
    command = ["timeout", "60", sys.executable, str(APP), site.enrol("tablet"), site.name]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as app:
        try:
            assert app.stdout
            print("watch", file=app.stdin, flush=True)
            for title in ["Clip", "Ballast"]:
                office.create("work_order", instep.patch({"title": title}))
                assert any(title in line for line in app.stdout)
        finally:
            app.terminate()


def back_office(site: Site, program: str, folder: str, file: str) -> subprocess.CompletedProcess[str]:
    command = [sys.executable, str(APP.with_name(program)), folder, site.name, file]
    return subprocess.run(command, capture_output=True, text=True, cwd=site.scratch, check=False, timeout=120)


def test_two_importers_make_each_order_once_and_undo_no_edit(site: Site) -> None:
    first, second, tablet = site.enrol("first"), site.enrol("second"), site.enrol("tablet")
    (site.scratch / "orders.csv").write_bytes(b"\xef\xbb\xbfNumber,Title\r\nA-1,Clip\r\nA-2,Ballast\r\n")
    back_office(site, "import_orders.py", first, "orders.csv").check_returncode()
    crew(site, tablet, ["sync", "title 2 Both clips", "sync"])
    for importer in [first, second]:
        back_office(site, "import_orders.py", importer, "orders.csv").check_returncode()
    crew(site, tablet, ["sync"])
    assert crew(site, tablet, [], "--offline").startswith("  1. [ ] Ballast\n  2. [ ] Both clips\n-- offline")

    (site.scratch / "orders.csv").write_text("number,title\nA-3,Points\n,No number\n")
    assert "line 3" in back_office(site, "import_orders.py", first, "orders.csv").stderr


def test_the_importer_takes_a_numbers_last_line_and_refuses_an_open_quote(site: Site) -> None:
    space, office = site.join(site.enrol("tablet"), None), site.enrol("office")
    others = "".join(f"B-{number},Inspect\n" for number in range(1100))
    (site.scratch / "orders.csv").write_text(f'number,title\nA-1,"Clip\n{others}')
    refused = back_office(site, "import_orders.py", office, "orders.csv")
    assert refused.returncode == 1
    assert "quotes from line 2" in refused.stderr

    (site.scratch / "orders.csv").write_text(f"number,title\nA-1,Clip\n{others}A-1,Both clips\n")
    back_office(site, "import_orders.py", office, "orders.csv").check_returncode()
    space.sync(WAIT)
    order = space.change(space.named_id("work_order", "A-1"), instep.patch({"title": "Cracked"})).id
    space.sync(WAIT)
    back_office(site, "import_orders.py", office, "orders.csv").check_returncode()
    space.sync(WAIT)
    assert json.loads(space.get(order).json) == {"title": "Cracked"}


def test_the_exporter_follows_edits_and_deletions(site: Site) -> None:
    space, exporter = site.join(site.enrol("tablet"), None), site.enrol("exporter")

    def exported() -> dict[str, object]:
        space.sync(WAIT)
        back_office(site, "export_orders.py", exporter, "orders.db").check_returncode()
        with closing(sqlite3.connect(site.scratch / "orders.db")) as database:
            return {order: json.loads(value) for order, value in database.execute("SELECT id, value FROM object")}

    kept, deleted = (space.create("work_order", instep.patch({"title": title})).id for title in "ab")
    assert exported() == {kept: {"title": "a"}, deleted: {"title": "b"}}
    space.change(kept, instep.patch({"done": True}))
    space.delete(deleted)
    assert exported() == {kept: {"title": "a", "done": True}}


def test_the_exporter_keeps_the_selection_and_fails_if_another_space_does_not_sync(site: Site) -> None:
    office = site.enrol("office")
    with instep.Device(site.scratch / office) as device:
        space_id, other_id = device.space_id(site.name), device.space_id("never granted")
        device.join(space_id, None)
        device.join(other_id, None)
    exported = back_office(site, "export_orders.py", office, "orders.db")
    assert exported.returncode == 1
    assert other_id in exported.stderr
    with instep.Device(site.scratch / office) as device:
        assert device.space(space_id).status().types is None
