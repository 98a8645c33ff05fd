"""On-demand types, the pace, and the feed of all spaces."""

import os
from datetime import timedelta

import pytest
from conftest import Site

import instep

WAIT = timedelta(seconds=60)


def test_a_thrifty_tablet_takes_a_photo_and_the_office_hears_of_it_after_a_sync(site: Site) -> None:
    site.join(site.enrol("office"), None)
    space = site.join(site.enrol("tablet"), [])
    office, tablet = site.devices
    space.select(["work_order"], on_demand=["photo"])
    tablet.set_pace(instep.Pace.THRIFTY)
    assert (tablet.pace(), space.status().on_demand) == (instep.Pace.THRIFTY, ["photo"])

    photo = space.create("photo", instep.Content.BYTES(os.urandom(100_000)))
    space.change(photo.id, instep.patch({"km": 12}))
    order = space.create("work_order", instep.patch({}))
    page = office.changed(values=True, timeout=WAIT)
    assert [(item.space, item.id) for item in page.items] == [(space.id(), order.id)]

    space.sync(WAIT)
    assert space.entry(photo.id).state == instep.State.SKIPPED
    with pytest.raises(instep.TypeNotSelected):
        space.change(photo.id, instep.patch({}))
    while [item.json for item in page.items] != ['{"km":12}']:
        page = office.changed(page.next, "photo", values=True, timeout=WAIT)
        assert page.items
