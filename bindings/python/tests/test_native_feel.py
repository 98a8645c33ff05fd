"""The package takes and gives what a Python programmer expects."""

from datetime import timedelta
from pathlib import Path

import pytest
from conftest import Site

import instep


def test_paths_work_wherever_a_file_is_named(site: Site, tmp_path: Path) -> None:
    folder, photo, copy = tmp_path / "Gleis 🚧", tmp_path / "photo.jpg", tmp_path / "copy.jpg"
    photo.write_bytes(b"pixels")
    instep.init_device(folder, site.cluster / "cluster.toml")
    with instep.Device(folder, offline=True) as device:
        space = device.join(device.space_id(site.name), None)
        written = space.create("photo", instep.Content.FILE(photo))
        space.payload(written.id, written.change).save_to(copy)
    assert (copy.read_bytes(), instep.verify_device(folder)) == (b"pixels", [])


def test_an_error_in_a_with_passes_and_unlocks_the_folder(site: Site) -> None:
    folder = site.enrol("tablet")
    with pytest.raises(KeyError), instep.Device(folder, offline=True) as device:
        raise KeyError
    with pytest.raises(instep.Closed):
        device.spaces()
    instep.Device(folder, offline=True).shutdown()


def test_values_show_their_fields_and_compare_with_anything(site: Site) -> None:
    space = site.join(site.enrol("tablet"), None, offline=True)
    written = space.create("note", instep.patch({}))
    assert repr(written) == f"Written(id={written.id!r}, change={written.change!r}, parents={written.parents!r})"
    assert repr(instep.patch({})) == "ContentJson(text='{}')"
    assert space.id() in repr(space)
    assert "tablet" in repr(site.devices[0])
    assert space.entry(written.id) in [None, written, space.entry(written.id)]
    assert written != space.create("note", instep.patch({}))


def test_a_list_has_the_same_entries_as_single_reads(site: Site) -> None:
    space = site.join(site.enrol("tablet"), None)
    types = ["note", "Prüfung", "drawing", "x" * 64, "a @b"] * 3
    written = space.batch([instep.Write.CREATE(name, instep.patch({})) for name in types])
    for side in ("left", "right"):
        space.change(written[0].id, instep.patch({"side": side}), [written[0].change])
    space.sync(timedelta(minutes=2))
    space.pin(written[2].id)
    space.select([name for name in types if name != "drawing"])
    listed = space.list_objects().items
    assert [repr(entry) for entry in listed] == [repr(space.entry(entry.id)) for entry in listed]
    shapes = {(len(entry.heads), len(entry.held_heads), entry.pinned) for entry in listed}
    assert (len(listed), shapes) == (15, {(1, 1, False), (2, 2, False), (1, 0, False), (1, 1, True)})
