"""The example app, typed at as a crew would."""

import subprocess
import sys
from pathlib import Path

from conftest import Site

import instep

APP = Path(__file__).parents[3] / "examples/crew/crew.py"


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
    offline = crew(site, tablet, ["done 1", "done 9", "attach 1 a.jpg"], "--offline")
    assert "[x] Replace rail clip (3 photos, not on this tablet) *" in offline
    assert "offline, 1 unsaved" in offline
    assert "no order 9" in offline
    assert "not selected" in offline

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
