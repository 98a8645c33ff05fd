"""Upgrades: the present release beside the previous one, and on all that earlier ones have stored.

In the controls the earlier release plays both parts, so nothing is asked here that it did not do."""

import functools
import json
import os
import shutil
import threading
from collections.abc import Callable, Sequence
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from catalogue import Seen, Story, case
from processes import Device, Json, Node
from rig import Rig
from waits import NEVER, Repeating, need, say, until, waited

PREVIOUS = "0.10.0"
# Its files open, but its programs are refused.
TOO_OLD = "0.9.0"
NO_PHOTOS = ["order", "asset", "reading", "ping"]
ERASED, DELETED, ABSENT = "erased", "deleted", "absent"


class Broken(Exception):
    """A promise of the upgrade does not hold."""


def _check(holds: object, otherwise: str) -> None:
    if not holds:
        raise Broken(otherwise)


def _check_same(wanted: object, found: object, what: str) -> None:
    _check(found == wanted, f"{what} is {found!r:.200}, not {wanted!r:.200}")


def _check_kept(earlier: object, later: object, what: str) -> None:
    """Compares answers. A later release may add fields to them, but not to an object's value."""
    if isinstance(earlier, dict) and isinstance(later, dict) and not what.endswith(".value"):
        for field, part in earlier.items():
            _check_kept(part, later.get(field, ABSENT), f"{what}.{field}")
    elif isinstance(earlier, list) and isinstance(later, list):
        _check_same(len(earlier), len(later), f"the length of {what}")
        for at, part in enumerate(earlier):
            _check_kept(part, later[at], f"{what}[{at}]")
    else:
        _check_same(earlier, later, what)


def _ask(device: Device, method: str, path: str, body: object = None) -> Any:
    status, reply = device.call(method, path if path.startswith("/") else f"{device.base}/{path}", body)
    _check(status == 200, f"{device.name} answers {method} {path:.40} with {status}: {reply!r:.200}")
    return reply


def _sync(*devices: Device) -> None:
    for device in devices:
        _ask(device, "POST", "sync?timeout_ms=90000")


def _objects(device: Device) -> dict[str, Json]:
    """All that it keeps, with heads and values."""
    found, after = dict[str, Json](), ""
    while True:
        page = _ask(device, "GET", f"/v1/changed?with=value{after}")
        found |= {it["id"]: it for it in page["objects"]}
        if not page["more"]:
            return {key: it for key, it in found.items() if not it["gone"]}
        after = f"&after={page['next']}"


def _histories(device: Device, kind: str = "") -> list[Json]:
    """Each kept object with its value and changes. Conflicts are left out, since earlier releases overlook some."""
    ids = sorted(key for key, it in _objects(device).items() if kind in ("", it["type"]) and not it.get("erased"))
    objects = [_ask(device, "GET", f"objects/{it}") | _ask(device, "GET", f"objects/{it}/changes") for it in ids]
    return [it | {"conflicts": None} for it in objects]


class Site:
    """A cluster that begins on an earlier release, with a record of all that has been confirmed there."""

    def __init__(self, rig: Rig, release: str) -> None:
        self.rig, self.old = rig, rig.program.with_name(f"instep-{release}")
        self.can_mix = release == PREVIOUS
        self.new = self.old if rig.is_control else rig.program
        # By object: its value, or ERASED, DELETED or ABSENT.
        self.values: dict[str, object] = {}
        # By the path that they are read from.
        self.photos: dict[str, bytes] = {}
        self.roles: dict[str, str | None] = {}
        self.spaces = {"yard"}
        self.keeps: dict[str, int] = {}
        self.backup = rig.folder / "backup"
        rig.program = self.old
        rig.start()
        self.retain("reading", 86_400)
        self.retain("ping", 2, "--even-if-edited")

    def run(self, *words: object) -> str:
        ran = self.rig.attempt(*words)
        said = (ran.error or ran.out)[-300:]
        _check(ran.code == 0, f"`{self.rig.program.name} {words[0]} {words[1]}` exits with {ran.code}: {said!r}")
        return ran.out

    def space(self, command: str, *words: object) -> str:
        return self.run("space", command, *words, *self.rig.admin)

    def cluster(self, command: str, *words: object) -> str:
        return self.run("cluster", command, self.rig.cluster, *words)

    def await_health(self) -> None:
        self.cluster("status", "--wait", 90)

    def join(self, name: str, types: str | Sequence[str] = "all") -> Device:
        device = self.rig.enrol(name, role=None)
        self.grant(device, "writer")
        device.start()
        device.select(types)
        _sync(device)
        return device

    def grant(self, device: Device, role: str) -> None:
        self.space("grant", "yard", device.id, "--role", role)
        self.roles[device.id] = role

    def revoke(self, device: Device) -> None:
        self.cluster("revoke", device.id)
        self.roles[device.id] = None

    def retain(self, kind: str, seconds: int, *more: str) -> None:
        self.space("retain", "yard", "--type", kind, "--keep", f"{seconds}s", "--yes", *more)
        self.keeps[kind] = seconds * 1000

    def save(self, device: Device, kind: str) -> str:
        value = {"text": os.urandom(8).hex()}
        made: str = _ask(device, "POST", f"objects?type={kind}&wait=saved&timeout_ms=90000", value)["id"]
        self.values[made] = value
        return made

    def erase(self, object_id: str) -> None:
        self.space("erase", "yard", object_id, "--yes")
        self.values[object_id] = ERASED

    def expire(self, device: Device, ping: str) -> None:
        def has_expired() -> bool:
            self.cluster("expire", "--yes")
            _sync(device)
            return device.get(ping).get("error") == "not_found"

        _check(waited(has_expired, 60, 0.5) < NEVER, f"{self.rig.program.name} does not expire what is due")
        self.values[ping] = ABSENT

    def create_space(self, name: str) -> None:
        self.space("create", name)
        self.spaces.add(name)

    def delete_space(self, name: str) -> None:
        self.space("delete", name, "--yes")
        self.spaces.remove(name)

    def upgrade(self, node: Node, meanwhile: Callable[[], object] = lambda: None) -> None:
        """Node 1 is killed, so that one folder is as a crash leaves it."""
        node.kill() if node.index == 1 else node.stop()
        meanwhile()
        node.program = self.rig.program = self.new
        self.run("verify", node.data)
        node.start()
        self.await_health()

    def upgrade_all(self) -> None:
        """All nodes stop before any starts again. Node 1 is killed."""
        nodes = self.rig.running()
        for node in nodes:
            node.kill() if node.index == 1 else node.stop()
        for node in nodes:
            node.program = self.rig.program = self.new
            self.run("verify", node.data)
            node.start()
        self.await_health()

    def rebuild(self, *sources: Path) -> None:
        """All nodes are lost, and the rig's release takes the steps of the earlier one's manual."""
        addresses = [node.address for node in self.rig.nodes[:3]]
        for node in self.rig.nodes:
            node.wipe()
        for source in sources:
            self.run("verify", source)
        self.cluster("rebuild", *addresses, "--yes")
        for _ in addresses:
            self.rig.new_node().start()
        self.rig.ready()
        self.cluster("restore", *sources, "--yes")
        self.cluster("status")
        self.cluster("open")
        self.await_health()

    def check_settings(self) -> None:
        members = json.loads(self.space("members", "yard", "--json"))["members"]
        roles = {it["device"]: it["role"] for it in members}
        for device, role in self.roles.items():
            _check_same(role, roles.get(device), f"the role of {device:.8}")
        _check_same(self.spaces, {it["name"] for it in json.loads(self.space("list", "--json"))}, "the list of spaces")
        rules = json.loads(self.space("retain", "yard", "--json"))
        _check_same(self.keeps, {it["type"]: it["keep_ms"] for it in rules}, "retention")
        listed = self.cluster("devices", "--json")
        _check(all(it in listed for it, role in self.roles.items() if role), "`cluster devices` lacks a member")

    def check_record(self, device: Device) -> None:
        """It has each confirmed write with its value, and no other object."""
        found = {
            key: ERASED if it.get("erased") else DELETED if it["deleted"] else it["value"]
            for key, it in _objects(device).items()
        }
        for key in self.values | found:
            _check_same(self.values.get(key, ABSENT), found.get(key, ABSENT), f"{key:.8} on {device.name}")
        for path, photo in self.photos.items():
            _check(_ask(device, "GET", path) == photo, f"a photo on {device.name} has other bytes")

    def check_digests(self, devices: Sequence[Device]) -> None:
        def digests() -> dict[str, str]:
            of_nodes = {node.name: str(node.digest(self.rig.space)) for node in self.rig.running()}
            return of_nodes | {device.name: device.status()["digest"] for device in devices}

        are_equal = waited(lambda: len(set(digests().values())) == 1, 60) < NEVER
        _check(are_equal, f"the digests differ: {[f'{name} {it:.8}' for name, it in digests().items()]}")

    def check_all(self, *tablets: Device) -> str:
        """Checks these tablets, and a further device of each release that the nodes talk to."""
        _sync(*tablets, *tablets)
        devices = list(tablets)
        for name, program in (("one-office", self.old if self.can_mix else self.new), ("new-office", self.new)):
            self.rig.program = program
            devices.append(self.join(name))
            self.check_settings()
        self.check_digests(devices)
        named = _histories(devices[-2], "asset")
        for device in devices:
            _check_same([], _ask(device, "GET", "refused")["changes"], f"the refused list of {device.name}")
            if device.status()["types"] == "all":
                self.check_record(device)
            _check_kept(named, _histories(device, "asset"), f"{device.name}'s named objects")
        return f"{len(self.values)} objects and {len(self.photos)} photos are as confirmed, under one digest"


class Crew:
    """Makes each kind of write, on objects of its own, and records those that are confirmed."""

    def __init__(self, site: Site, name: str, tablet: Device | None = None) -> None:
        self.site, self.name, self.tablet, self.rounds = site, name, tablet or site.join(name), 0
        self.log = site.save(self.tablet, "order")
        self._turn = threading.Lock()
        # The writes that are safe to repeat, by path: the method, the body and the answer.
        self._repeatable: dict[str, tuple[str, Json, Json]] = {}

    def work(self) -> None:
        with self._turn:
            self.rounds += 1
            tablet, values, number = self.tablet, self.site.values, self.rounds
            row = {"by": tablet.name, "round": number, "place": {"km": 12.5, "town": "Zürich"}}

            plain = _ask(tablet, "POST", "objects?type=order", row)["id"]
            _ask(tablet, "POST", f"objects/{plain}/changes", {"place": {"km": None}})
            values[plain] = row | {"place": {"town": "Zürich"}}
            if number % 2:
                _ask(tablet, "DELETE", f"objects/{plain}")
                values[plain] = DELETED

            for kind in ("order", "reading"):
                values[self._write("POST", f"objects?type={kind}&key={self.name}-{number}", row)["id"]] = row

            named = row | {f"only in {number}": True}
            asset = self._write("PUT", f"named/asset/{self.name}-{number % 2}", named)["id"]
            _ask(tablet, "POST", f"objects/{asset}/changes", {"checked": number})
            values[asset] = named | {"checked": number}
            puts = [{"type": "asset", "name": f"{self.name} row {at}", "patch": named} for at in range(2)]
            values |= {it["id"]: named for it in _ask(tablet, "POST", "batch", {"writes": puts})["writes"]}

            writes = [{"object": self.log, "patch": {"text": number}}, {"type": "order", "patch": row}]
            last = self._write("POST", f"batch?key={self.name}-batch-{number}", {"writes": writes})["writes"][-1]
            values |= {self.log: {"text": number}, last["id"]: row}

            photo = os.urandom(150_000)
            taken = _ask(tablet, "POST", "objects?type=photo", photo)
            values[taken["id"]] = None
            self.site.photos[f"objects/{taken['id']}/changes/{taken['change']}"] = photo

    def _write(self, method: str, path: str, body: Json) -> Json:
        answer: Json = _ask(self.tablet, method, path, body)
        self._repeatable[path] = method, body, answer
        return answer

    def work_and_sync(self) -> None:
        self.work()
        _sync(self.tablet)

    def upgrade(self) -> None:
        with self._turn:
            self.tablet.kill()
            self.tablet.program = self.site.rig.program = self.site.new
            self.site.run("verify", self.tablet.data)
            self.tablet.start()

    def check_repeats(self) -> None:
        """Keys and names give the ids that they gave before, and write nothing."""
        before = _objects(self.tablet)
        for path, (method, body, first) in self._repeatable.items():
            again = _ask(self.tablet, method, path, body)
            for field in ("id", "change"):
                _check_same(first.get(field), again.get(field), f"the {field} from a repeat of {path}")
        _check(_objects(self.tablet) == before, f"repeats on {self.tablet.name} have written something")


def _put_apart(site: Site, name: str, one: Device, other: Device) -> None:
    """Two tablets start, put and edit a name unseen by each other. All must later read it as the first does now."""
    _sync(one, other)
    for step in range(2):
        for tablet in (one, other):
            _ask(tablet, "PUT", "/v1/pace", {"pace": "paused"})
        for tablet, puts in ((one, 1), (other, 3)):
            for put in range(puts):
                row = {"step": step, "put": put, "by": tablet.name, f"{tablet.name} {step}": True}
                asset = _ask(tablet, "PUT", f"named/asset/{name}", row)["id"]
            _ask(tablet, "POST", f"objects/{asset}/changes", {"note": f"{tablet.name} {step}"})
        for tablet in (one, other):
            _ask(tablet, "PUT", "/v1/pace", {"pace": "live"})
        _sync(one, other, one)
    site.values[asset] = _ask(one, "GET", f"objects/{asset}")["value"]


def _at_a_site(story: Callable[[Site], str], release: str = PREVIOUS) -> Story:
    @functools.wraps(story)
    def play(rig: Rig) -> Seen:
        try:
            return False, story(Site(rig, release))
        except Broken as broken:
            return True, str(broken)

    return play


def _from_each_release(seconds: int) -> Callable[[Callable[[Site], str]], None]:
    """Makes a case for each of them."""

    def register(story: Callable[[Site], str]) -> None:
        for release in (TOO_OLD, PREVIOUS):
            play = _at_a_site(story, release)
            play.__name__ += f"_from_{release.replace('.', '_')}"
            case(seconds)(play)

    return register


def _operate(site: Site, name: str) -> None:
    """An operator's day, with the rig's release. Both releases share the cluster's folder, but not a backup."""
    say(name)
    visitor = site.join(name, NO_PHOTOS)
    ping = site.save(visitor, "ping")
    site.erase(site.save(visitor, "order"))
    site.retain("reading", site.keeps["reading"] // 1000 + 86_400)
    site.create_space(name)
    site.create_space(f"{name}-scratch")
    site.delete_space(f"{name}-scratch")
    site.grant(visitor, "reader")
    site.cluster("repair", "--after", "10m")
    backup = site.backup.with_name(f"backup-{site.rig.program.name}")
    site.cluster("backup", backup)
    site.run("verify", backup)
    site.check_settings()
    site.expire(visitor, ping)
    site.revoke(visitor)
    visitor.wipe()
    site.await_health()


@case(70)
@_at_a_site
def a_rolling_upgrade_loses_a_write_or_fails_a_command(site: Site) -> str:
    """Both releases' tablets write throughout, and their commands run at each stage. One tablet is upgraded half way.

    Each tablet also saves while each node is down, so an old and a new node have to save together."""
    rig = site.rig
    old, upgraded, old_narrow = Crew(site, "old"), Crew(site, "upgraded"), site.join("old-narrow", NO_PHOTOS)
    rig.program = site.new
    new, new_narrow = Crew(site, "new"), site.join("new-narrow", NO_PHOTOS)
    crews = [old, upgraded, new]

    def stage(number: int) -> None:
        for name, program in (("old", site.old), ("new", site.new)):
            rig.program = program
            _operate(site, f"{name}-at-stage{number}")
        _put_apart(site, f"contested-{number}", old.tablet, new.tablet)

    def all_save() -> None:
        for crew in crews:
            crew.work_and_sync()

    with ExitStack() as load:
        for crew in crews:
            load.enter_context(Repeating(0.25, crew.work))
        stage(0)
        for node in rig.nodes:
            site.upgrade(node, all_save)
            if node.index == 1:
                upgraded.upgrade()
            stage(node.index + 1)
    tablets = [crew.tablet for crew in crews]
    _sync(*tablets, *tablets)
    for crew in crews:
        crew.check_repeats()
    return site.check_all(*tablets, old_narrow, new_narrow)


def _all_that_it_shows(tablet: Device, cursor: str) -> Json:
    status, refused = tablet.status(), _ask(tablet, "GET", "refused")["changes"]
    queries = [f'SELECT id, name, value, held_heads, unsaved FROM "{it}" ORDER BY id' for it in ("order", "asset")]
    queries.append("SELECT count(*) FROM order_search WHERE order_search MATCH 'tablet'")
    return {
        "pace": _ask(tablet, "GET", "/v1/pace"),
        "unsaved": _ask(tablet, "GET", "unsaved")["changes"],
        "refused": refused,
        "refused payloads": [_ask(tablet, "GET", f"objects/{it['object']}/changes/{it['id']}") for it in refused],
        "objects": _histories(tablet),
        "rows": [_ask(tablet, "POST", "query", {"sql": sql})["rows"] for sql in queries],
        "changed": sorted({it["id"] for it in _ask(tablet, "GET", f"changed?after={cursor}")["objects"]}),
        "status": {field: status[field] for field in ("digest", "types", "by_type", "index_complete")},
    }


@_from_each_release(20)
def folders_do_not_open_whole(site: Site) -> str:
    """All nodes are upgraded at once. So is a tablet with tables, a cursor, and saved, refused and unsaved writes."""
    rig, crew, mate = site.rig, Crew(site, "tablet"), Crew(site, "mate")
    tablet, later = crew.tablet, Crew(site, "later", crew.tablet)
    for kind in ("order", "asset"):
        tablet.ok("PUT", f"{tablet.base}/tables/{kind}", {"indexes": [["round"]], "search": ["by"]})
    for _ in range(5):
        mate.work()
        crew.work()
    _put_apart(site, "contested", tablet, mate.tablet)
    mate.tablet.wipe()
    site.erase(site.save(tablet, "order"))
    site.expire(tablet, site.save(tablet, "ping"))

    _ask(tablet, "PUT", "/v1/pace", {"pace": "paused"})
    crew.work()
    site.grant(tablet, "reader")
    _ask(tablet, "PUT", "/v1/pace", {"pace": "live"})
    until(lambda: tablet.is_saved() and tablet.status()["refused"], "a round of writes is refused")
    site.grant(tablet, "writer")
    _sync(tablet)
    _ask(tablet, "PUT", "/v1/pace", {"pace": "paused"})
    cursor = _ask(tablet, "GET", "changed")["next"]
    later.work()
    later.work()
    shown = _all_that_it_shows(tablet, cursor)
    need(all(shown.values()) and all(shown["rows"]), "the tablet has some of everything")

    site.await_health()
    until(lambda: len({node.digest(rig.space) for node in rig.nodes}) == 1, "the nodes agree")
    digest = rig.nodes[0].digest(rig.space)
    site.upgrade_all()
    for node in rig.nodes:
        _check_same(digest, node.digest(rig.space), f"the digest of {node.name}")

    crew.upgrade()
    _check_kept(shown, _all_that_it_shows(tablet, cursor), "tablet")
    later.check_repeats()
    _ask(tablet, "PUT", "/v1/pace", {"pace": "live"})
    _ask(tablet, "POST", "refused/retry")
    _sync(tablet)
    crew.check_repeats()
    return site.check_all(tablet)


def _back_up_thrice(site: Site) -> Crew:
    """Each run has new writes, and an erasure and an expiry of what the run before it took."""
    crew, mate = Crew(site, "tablet"), Crew(site, "mate")
    for run in range(3):
        crew.work()
        mate.work()
        _put_apart(site, f"contested-{run}", crew.tablet, mate.tablet)
        order, ping = site.save(crew.tablet, "order"), site.save(crew.tablet, "ping")
        site.create_space(f"depot{run}")
        site.cluster("backup", site.backup)
        site.erase(order)
        site.expire(crew.tablet, ping)
    mate.tablet.wipe()
    # Only the journal has these, and the last erasure and expiry.
    site.revoke(mate.tablet)
    site.grant(crew.tablet, "reader")
    site.delete_space("depot0")
    site.retain("reading", 30 * 86_400)
    _sync(crew.tablet)
    return crew


def _check_restored(site: Site, tablet: Device, *sources: Path) -> None:
    """The tablet is switched off, so that it brings nothing back."""
    before = _histories(tablet)
    tablet.stop()
    site.rig.program = site.new
    site.rebuild(*sources)
    site.check_settings()
    reader = site.join("reader")
    site.check_record(reader)
    _check_kept(before, _histories(reader), "the restored objects")


@_from_each_release(30)
def a_backup_and_a_journal_are_not_restored_whole(site: Site) -> str:
    """Afterwards the tablet finds the new cluster, and goes on working."""
    crew = _back_up_thrice(site)
    _check_restored(site, crew.tablet, site.backup)
    crew.tablet.program = site.old if site.can_mix else site.new
    crew.tablet.start()
    # It brings back its demotion, which would outrank a grant that had not seen it.
    _sync(crew.tablet)
    site.check_digests([crew.tablet])
    site.grant(crew.tablet, "writer")
    _sync(crew.tablet)
    crew.work_and_sync()
    return site.check_all(crew.tablet)


@_from_each_release(40)
def a_backup_is_not_restored_whole_after_further_runs(site: Site) -> str:
    """The present release adds a run at each stage of the upgrade. The last takes out all that was deleted."""
    crew = _back_up_thrice(site)
    site.rig.program = site.new
    if not site.can_mix:
        site.upgrade_all()
        crew.upgrade()
    site.cluster("backup", site.backup)
    site.grant(crew.tablet, "writer")
    _sync(crew.tablet)
    for node in site.rig.nodes:
        site.upgrade(node, crew.work_and_sync)
        site.cluster("backup", site.backup)
    site.cluster("backup", site.backup, "--undo-days", 0)
    _check_restored(site, crew.tablet, site.backup)
    site.cluster("backup", site.backup)
    site.run("verify", site.backup)
    crew.upgrade()
    return site.check_all(crew.tablet)


@_from_each_release(30)
def a_nodes_folder_is_not_restored_whole(site: Site) -> str:
    """It is named beside the backup, and has later writes."""
    crew = _back_up_thrice(site)
    site.grant(crew.tablet, "writer")
    _sync(crew.tablet)
    crew.work_and_sync()
    site.check_digests([crew.tablet])
    node, survivor = site.rig.nodes[0], site.rig.folder / "survivor"
    node.stop()
    shutil.move(node.data, survivor)
    _check_restored(site, crew.tablet, site.backup, survivor)
    return site.check_all()


@_from_each_release(10)
def a_table_hides_a_conflict_that_its_object_lists(site: Site) -> str:
    """The office starts and edits a name. A tablet that has seen neither puts its own first row."""
    office, tablet = site.join("office"), site.join("tablet")
    _ask(tablet, "PUT", "/v1/pace", {"pace": "paused"})
    asset = _ask(office, "PUT", "named/asset/pump", {"state": "new"})["id"]
    office.edit(asset, {"state": "worn"})
    _ask(tablet, "PUT", "named/asset/pump", {"state": "broken"})
    _ask(tablet, "PUT", "/v1/pace", {"pace": "live"})
    _sync(office, tablet)
    tablet.ok("PUT", f"{tablet.base}/tables/asset", {})

    def check_row() -> bool:
        is_conflicted = bool(tablet.get(asset)["conflicts"])
        rows = _ask(tablet, "POST", "query", {"sql": "SELECT conflicted FROM asset"})["rows"]
        _check_same([[int(is_conflicted)]], rows, "`conflicted` in the table")
        return is_conflicted

    check_row()
    tablet.program = site.new
    tablet.restart()
    return f"the row and the object agree on whether there is a conflict: {check_row()}"


@case(40)
@_at_a_site
def a_half_upgraded_cluster_loses_a_write_as_its_nodes_change(site: Site) -> str:
    """A node of each release is wiped. Then each release's command adds a node of the other, and removes one."""
    rig, old = site.rig, Crew(site, "old")
    site.upgrade(rig.nodes[0], old.work_and_sync)
    new = Crew(site, "new")
    site.erase(site.save(new.tablet, "order"))
    site.expire(new.tablet, site.save(new.tablet, "ping"))
    with Repeating(0.25, old.work), Repeating(0.25, new.work):
        for node in rig.nodes[:2]:
            node.wipe()
            node.start()
            site.await_health()
        for leaving, command, joining in ((rig.nodes[0], site.old, site.new), (rig.nodes[1], site.new, site.old)):
            rig.program, added = command, rig.new_node()
            site.cluster("add-node", added.address, "--no-wait")
            added.program = joining
            added.start()
            site.await_health()
            site.cluster("remove-node", leaving.index)
            leaving.wipe()
            site.await_health()
    return site.check_all(old.tablet, new.tablet)


@case(15)
@_at_a_site
def commands_fail_on_a_device_that_the_other_release_serves(site: Site) -> str:
    """The program is replaced while `device run` goes on, or a script still has the old one."""
    rig, tablets = site.rig, []
    for name, host, command in (("old", site.old, site.new), ("new", site.new, site.old)):
        rig.program = host
        tablets.append(site.join(name))
        rig.program, where, rows = command, ("--device", tablets[-1].data), rig.folder / f"{name}.json"
        for step in range(2):
            row = {"name": name, "step": step}
            rows.write_text(json.dumps(row))
            site.run("import", "--records", rows, "--type", "asset", "--name-field", "name", "--wait", *where)
            site.values[_ask(tablets[-1], "GET", f"named/asset/{name}")["id"]] = row
            site.values[site.run("put", rows, "--type", "order", "--key", step, "--wait", *where)] = row
        for word in ("sync", "status", "ls", "changed", "conflicts", "unsaved", "refused"):
            site.run(word, *where)
        site.run("refused", "--retry", *where)
        site.run("table", "asset", *where)
        _check(name in site.run("query", "SELECT name FROM asset", *where).split(), "a query lacks a row")
        _check(name in site.run("export", "--records", "-", "--type", "asset", *where), "an export lacks a row")
    return site.check_all(*tablets)


@case(10)
@_at_a_site
def an_offline_put_fails_while_a_photo_waits(site: Site) -> str:
    """A thrifty tablet holds all puts of a name, and lacks only the photo that the office has added."""
    site.rig.program = site.new
    office, tablet = site.join("office"), site.join("tablet")
    asset = _ask(office, "PUT", "named/asset/pump", {"state": "new"})["id"]
    _sync(office, tablet)
    _ask(tablet, "PUT", "/v1/pace", {"pace": "thrifty"})
    office.edit(asset, os.urandom(50_000))
    until(lambda: tablet.get(asset)["state"] == "pending", "the tablet hears of the photo")
    site.rig.offline(tablet)
    _ask(tablet, "PUT", "named/asset/pump", {"state": "broken"})
    site.rig.online(tablet)
    _sync(tablet, office)
    _check_same({"state": "broken"}, office.get(asset)["value"], "the row")
    return "the put is taken offline, and counts"


@_from_each_release(15)
def the_upgrade_demotes_a_writer_that_was_enrolled_anew_after_a_restore(site: Site) -> str:
    """A tablet is enrolled and made a reader after the backup. The earlier release restores, and enrols it anew.

    That is a first grant, so the journal's last word on the tablet stays the lost limit."""
    site.cluster("backup", site.backup)
    tablet = site.rig.enrol("tablet")
    site.grant(tablet, "reader")
    site.rebuild(site.backup)
    site.grant(tablet, "writer")
    tablet.start()
    tablet.select("all")
    site.save(tablet, "order")

    site.rig.program = site.new
    if not site.can_mix:
        site.upgrade_all()
        tablet.program = site.new
        tablet.restart()
    site.cluster("repair", "--after", "10m")
    site.check_settings()
    for node in site.rig.running():
        site.upgrade(node)
    site.save(tablet, "order")
    return site.check_all(tablet)


@case(20)
def a_release_that_is_too_old_is_served_or_not_told_apart(rig: Rig) -> Seen:
    """Two nodes are upgraded, and one node and a tablet are not. The tablet saves once it is upgraded too."""
    site = Site(rig, PREVIOUS if rig.is_control else TOO_OLD)
    tablet, (*upgraded, last) = site.join("tablet"), rig.nodes
    for node in upgraded:
        node.stop()
    for node in upgraded:
        node.program = rig.program = site.new
        node.start()
    if rig.is_control:
        return tablet.time_to_save("order", {}, 30) == NEVER, "the previous release saves"
    is_saved = tablet.time_to_save("order", {}, 8) < NEVER
    status = rig.attempt("cluster", "status", rig.cluster)
    is_named = "too old" in status.out + status.error and all(node.has_logged("too old") for node in upgraded)
    last.program = tablet.program = site.new
    last.restart()
    tablet.restart()
    until(tablet.is_saved, "the upgraded tablet saves", 60)
    return is_saved or not is_named, f"the old tablet has saved: {is_saved}; the status and logs say why: {is_named}"
