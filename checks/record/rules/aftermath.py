"""What has to be left after each of the disasters that follow a run of drills."""

from record import Json
from rules.facts import Facts
from rules.verdict import Verdict

FOLLOWING_SECONDS = 2


def _lacked(found: Json, wanted: Json) -> list[str]:
    return [change for change, payload in wanted.items() if found.get(change) != payload]


def _check_witness(facts: Facts, rule: Verdict, entry: Json) -> None:
    changes, found, after = facts.changes, entry["payloads"], entry["after"]
    objects = {it: changes.all[it].object_id for it in facts.kept if changes.all[it].size and changes.all[it].parents}
    kept = {it: changes.payload.get(it) for it, object_id in objects.items() if facts.space[object_id] == entry["s"]}
    # The office holds these.
    orders = {it: payload for it, payload in kept.items() if facts.type[objects[it]] == "order"}

    def demand(name: str, wanted: Json) -> None:
        lacked = _lacked(found, wanted)
        rule(name, not lacked, entry, after, len(lacked), lacked[:3])

    if after in ("two losses", "damage"):
        demand("two lost owners or bad bytes lose nothing", kept)
    elif after == "a device's damage":
        demand("a device mends its bad bytes", orders)
    elif after == "restore":
        demand("held content outlives a restore", orders)
    elif after == "an accepted loss":
        (before,) = (it for it in facts.log.of("witness") if (it["after"], it["s"]) == ("restore", entry["s"]))
        demand("an accepted loss takes nothing else", before["payloads"])
    else:
        began = facts.log.of("last backup")[0]["t0"]
        saved = {it: payload for it, payload in kept.items() if facts.saved.get(it, began) < began}
        demand("a backup has all that was saved before it", saved)
        strange = _lacked(kept, found)
        rule("a backup has nothing that the cluster never had", not strange, entry, strange[:3])


def _check_members(facts: Facts, rule: Verdict, entry: Json) -> None:
    for device in facts.log.of("device"):
        if any(grant["role"] == "none" for grant in facts.grants[device["d"], entry["s"]][-1:]):
            rule("a rebuild undoes no revocation", device["id"] not in entry["listed"], entry, device["d"])


def check(facts: Facts, rule: Verdict) -> None:
    log = facts.log
    if not log.has_ended:
        return
    for entry in log.of("witness"):
        _check_witness(facts, rule, entry)
    for entry in log.of("members"):
        _check_members(facts, rule, entry)
    restored = {change for entry in log.of("witness") if entry["after"] == "restore" for change in entry["payloads"]}
    for entry in log.of("knock"):
        is_let_in = entry["is_saved"] or entry["has_synced"] or entry["change"] in restored
        rule("a restored cluster lets no revoked device in", not is_let_in, entry, entry)
    for entry in log.of("followed"):
        due = {change for change, time in entry["saved"].items() if time < entry["lost"] - FOLLOWING_SECONDS}
        lost = sorted(entry["lost"] - entry["saved"][change] for change in due - entry["found"].keys())
        rule("a following backup loses at most 2 s", due and not lost, entry, len(due), lost[-3:])
    for entry in log.of("unlisted open"):
        has_refused = entry["code"] and "had not been listed" in entry["said"]
        rule("no space opens before it has been listed", has_refused, entry, entry["said"])
