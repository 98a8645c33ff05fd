"""Faults of a site's box. The apps' devices are at the sites too, and a guest shows what each fault does."""

import contextlib
import time
from collections.abc import Iterator

from load.boxes import Box
from load.drills import wires
from load.drills.cluster import frozen
from load.drills.hand import JOURNAL
from load.drills.patience import SECONDS_TO_GO_WRONG, wait_for
from load.drills.stage import Stage
from waits import need, waited

OBJECT_BYTES = 10_000
# A device leaves a box that is of no use within this time, and the guarantees give it a minute to converge.
SECONDS_TO_LEAVE = 60


class _Site:
    """A guest that follows the first depot at a box, and an author elsewhere."""

    def __init__(self, stage: Stage, objects: int = 3) -> None:
        self.stage, self.box = stage, stage.dice.choice(stage.world.boxes)
        self.author, self.guest = (stage.guest(stage.depot, [JOURNAL]) for _ in range(2))
        self.go_to(self.box)
        self.write(objects)
        self.guest.catch_up()

    def go_to(self, box: Box | None) -> None:
        self.stage.world.whereabouts.move(self.guest.device, box)
        self.guest.device.wake()
        wait_for(f"the guest is served by {box.name if box else 'a node'}", lambda: self.server() == (box and box.id))

    def server(self) -> str | bool | None:
        """The key of the box at which the guest is in step, None for a node, or else False."""
        status = self.guest.state()
        site = status["site"] or {}
        return bool(status["in_step"]) and (site["device"] if site.get("is_in_use") else None)

    def write(self, objects: int) -> list[tuple[str, bytes]]:
        items = [self.author.item(JOURNAL, OBJECT_BYTES) for _ in range(objects)]
        ids = self.author.send_all(items)
        self.author.catch_up()
        return [(object_id, item["bytes"]) for object_id, item in zip(ids, items, strict=True)]

    def holds(self, objects: list[tuple[str, bytes]]) -> bool:
        return all(self.guest.get(object_id)[1].get("state") == "present" for object_id, _ in objects)

    def see_through(self, what: str, objects: list[tuple[str, bytes]]) -> None:
        """Notes whether they come with no `sync`."""
        took = waited(lambda: self.holds(objects), SECONDS_TO_LEAVE)
        self.stage.note("site caught up", what=what, has_all=took <= SECONDS_TO_LEAVE)
        self.guest.catch_up()
        self.guest.objects(JOURNAL)


@contextlib.contextmanager
def _site(stage: Stage, objects: int = 3) -> Iterator[_Site]:
    site = _Site(stage, objects)
    yield site
    for hand in (site.author, site.guest):
        stage.dismiss(hand)


def restart_box(stage: Stage) -> None:
    with _site(stage, 1000) as site:
        # It fsyncs each second.
        time.sleep(2)
        with stage.span("fault", what="box kill", who=[site.box.name]):
            stage.cluster.kill(site.box)
            missed = site.write(10)
            site.box.start()
        site.see_through("restart", missed)
        site.go_to(site.box)
        stage.note("box restarted", held=1000 * OBJECT_BYTES, fetched=site.box.status()["fetched_bytes"])


def _replace_disk(stage: Stage, copy: str) -> None:
    with _site(stage) as site:
        with frozen(site.box):
            site.box.copy_to("old")
        site.see_through("before", site.write(3))
        with stage.span("fault", what=f"box on the {copy} disk", who=[site.box.name]):
            stage.cluster.kill(site.box)
            site.box.put_back(copy)
            # At first it has only that disk to serve from.
            with stage.wires.without(wires.dials([site.box], stage.nodes)):
                site.box.start()
                stage.linger(3)
                site.guest.objects(JOURNAL)
        site.see_through(copy, site.write(3))


def wipe_box(stage: Stage) -> None:
    _replace_disk(stage, "empty")


def rewind_box(stage: Stage) -> None:
    _replace_disk(stage, "old")


def strand_box(stage: Stage) -> None:
    """It goes on serving an old state, while its tablets can reach the cluster."""
    with _site(stage) as site, stage.span("fault", what="box cut off", who=[site.box.name]):
        with stage.wires.without(wires.dials([site.box], stage.nodes)):
            later = site.write(3)
            site.guest.sync(1000)
            site.guest.objects(JOURNAL)
            site.see_through("stranded box", later)


def cut_uplink(stage: Stage) -> None:
    """A van's box restarts in a tunnel, and a tablet that was switched off comes back there."""
    with _site(stage) as site:
        guest, box = site.guest, site.box
        stage.cluster.stop(guest.device)
        witness = stage.guest(stage.depot, [JOURNAL])
        stage.world.whereabouts.move(witness.device, box)
        witness.device.wake()
        before = site.write(3)
        wait_for("the box serves a witness", lambda: (witness.state()["site"] or {}).get("is_in_use"))
        witness.catch_up()
        with stage.wires.without(wires.dials([box, guest.device], stage.nodes)):
            began = time.time()
            stage.cluster.kill(box)
            box.start()
            later = site.write(1)
            guest.device.start()
            site_has_served = waited(lambda: site.holds(before), SECONDS_TO_LEAVE) <= SECONDS_TO_LEAVE
            guest.send(guest.item(JOURNAL), 1000)
            guest.sync(SECONDS_TO_GO_WRONG * 500)
            guest.call("fetch", "POST", f"/objects/{before[0][0]}/fetch", q={"o": before[0][0]}, timeout_ms=1000)
            guest.state()
            stage.note("tunnel", t0=began, d=guest.device.name, has_served=site_has_served)
        guest.device.wake()
        site.see_through("tunnel", later)
        stage.dismiss(witness)


def share_in_a_tunnel(stage: Stage) -> None:
    """One of two tablets at a box with no uplink shares its unsaved work."""
    with _site(stage) as site:
        author, colleague = site.guest, stage.guest(stage.depot, [JOURNAL])
        stage.world.whereabouts.move(colleague.device, site.box)
        colleague.device.wake()
        wait_for("the box serves a colleague", lambda: (colleague.state()["site"] or {}).get("is_in_use"))
        colleague.catch_up()

        def proposed() -> list[list[str]]:
            proposals = colleague.exchange("GET", f"{colleague.base}/proposals")[1]["proposals"]
            return [[it["author"], it["object"], *it["changes"]] for it in proposals]

        with stage.wires.without(wires.dials([site.box, author.device, colleague.device], stage.nodes)):
            replies = [author.send(author.item(JOURNAL, size)) for size in (0, 300_000)]
            stage.linger(1)
            unasked = proposed()
            need(author.command("share", "--types", JOURNAL, "-").returncode == 0, "the author shares its work")
            waited(lambda: len(proposed()) == len(replies), SECONDS_TO_LEAVE)
            shown = proposed()
            read = [it["id"] for it in replies if colleague.get(it["id"])[0] == 200]
        for hand in (author, colleague):
            hand.device.wake()
            hand.catch_up()
        written = [[author.device.id, it["id"], it["change"]] for it in replies]
        stage.note("shared", written=written, unasked=unasked, shown=shown, read=read, left=proposed())
        stage.dismiss(colleague)


def move_between_sites(stage: Stage) -> None:
    with _site(stage) as site:
        for box in [*(it for it in stage.world.boxes if it is not site.box), None, site.box]:
            for device in stage.dice.sample(stage.world.devices, 2):
                stage.world.whereabouts.move(device, box)
                device.wake()
            later = site.write(2)
            site.go_to(box)
            site.see_through("move", later)


def revoke_box(stage: Stage) -> None:
    with _site(stage) as site:
        stage.cluster.in_space("revoke", stage.world.all_spaces[stage.depot], site.box.id)
        later = site.write(3)
        site.see_through("revoked box", later)
        stage.linger(SECONDS_TO_GO_WRONG)
        with frozen(site.box):
            files = [path for path in site.box.data.rglob("*") if path.is_file()]
            having = [str(path) for path in files if any(data[:32] in path.read_bytes() for _, data in later)]
        stage.note("box revoked", files=having, is_in_use=site.server() == site.box.id)
        stage.world.admit(site.box)


DRILLS = (restart_box, wipe_box, rewind_box, strand_box, cut_uplink, share_in_a_tunnel, move_between_sites, revoke_box)
