"""What an app needs to go on after it was cut off, and leaving."""

import json
from datetime import timedelta

import pytest
from conftest import Site

import instep


def test_a_keyed_write_is_made_once_and_keeps_the_space_until_it_is_saved(site: Site) -> None:
    folder = site.enrol("tablet")
    space = site.join(folder, None, offline=True)
    order = space.create("work_order", instep.patch({"n": 1}), key="form 7")
    assert space.create("work_order", instep.patch({"n": 1}), key="form 7") == order
    with pytest.raises(instep.KeyReused):
        space.create("work_order", instep.patch({"n": 2}), key="form 7")
    edit = space.change(order.id, instep.patch({"n": 3}))
    assert [change.id for change in space.changes_since(order.id, [order.change]).items] == [edit.change]
    assert [change.change for change in space.unsaved(space.unsaved(limit=1).next).items] == [edit.change]
    with pytest.raises(instep.UnsavedWrites):
        space.leave()
    site.devices[0].shutdown()

    space = site.join(folder, None)
    space.sync(timedelta(seconds=30))
    space.leave()
    assert site.devices[1].spaces() == []


def test_a_cursor_of_changed_objects_outlives_a_restart(site: Site) -> None:
    folder = site.enrol("tablet")
    space = site.join(folder, None, offline=True)
    orders = [space.create("work_order", instep.patch({})).id for _ in range(3)]
    page = space.changed()
    assert sorted(item.id for item in page.items) == sorted(orders)
    space.delete(orders[1])
    site.devices[0].shutdown()
    [item] = site.join(folder, None, offline=True).changed(page.next).items
    assert (item.id, item.deleted, item.gone) == (orders[1], True, False)


def test_a_row_that_is_put_again_undoes_no_edit(site: Site) -> None:
    space = site.join(site.enrol("tablet"), None, offline=True)
    order = space.put_named("work_order", "WO-7", instep.patch({"state": "open", "due": 1}))
    assert order.id == space.named_id("work_order", "WO-7")
    space.change(order.id, instep.patch({"state": "done"}))
    space.put_named("work_order", "WO-7", instep.patch({"state": "open", "due": 2}))
    assert json.loads(space.get(order.id).json) == {"state": "done", "due": 2}
    with pytest.raises(instep.Invalid):
        space.put_named("work_order", "WO-7", instep.Content.BYTES(b"{}"))


def test_a_put_names_the_fields_that_edits_override_and_can_overwrite_them(site: Site) -> None:
    space = site.join(site.enrol("tablet"), None, offline=True)
    row = instep.patch({"state": "open"})
    order = space.put_row("work_order", "WO-7", row).written
    space.change(order.id, instep.patch({"state": "done"}))
    assert space.put_row("work_order", "WO-7", row).overridden == ["/state"]
    assert space.put_all_named("work_order", {"WO-7": row}, overwrite=True)["WO-7"].overridden == []
    assert json.loads(space.get(order.id).json) == {"state": "open"}


def test_an_edit_of_what_was_shown_overwrites_nothing_that_has_arrived_since(site: Site) -> None:
    space = site.join(site.enrol("tablet"), None)
    order = space.create("work_order", instep.patch({"state": "open"}))
    shown = space.get(order.id)
    space.change(order.id, instep.patch({"state": "cancelled"}))
    space.edit(shown, instep.patch({"state": "done"}))
    assert [conflict.path for conflict in space.get(order.id).conflicts] == ["/state"]
    assert space.sync(timedelta(seconds=30)).refused == []
    with pytest.raises(TypeError, match="ObjectView"):
        space.edit(order.id, instep.patch({}))  # type: ignore[arg-type]
