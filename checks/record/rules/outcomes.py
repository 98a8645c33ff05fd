"""What has become of each write in the end: it is kept, or it is refused, and never both."""

from record import Json
from rules.facts import Facts
from rules.log import NEVER, WRITES, overlaps, writes_of
from rules.verdict import Verdict


def _is_last(facts: Facts, entry: Json) -> bool:
    """A guest of a drill leaves before the end."""
    return bool(entry["t0"] > facts.log.final or entry["q"].get("last"))


def _check_written(facts: Facts, rule: Verdict) -> None:
    log = facts.log
    last_lists = [entry for entry in log.ok("refused") if _is_last(facts, entry)]
    given_up = {item["id"] for entry in last_lists for item in entry["r"]["changes"]}
    given_up |= {entry["q"]["c"] for entry in log.of("discard")}
    for entry in log.ok(*WRITES):
        lasting = [it["change"] for it in writes_of(entry) if not facts.may_be_gone(it["id"])]
        lasting = [it for it in lasting if facts.wrote.get(it) is entry and it not in facts.shaky]
        if len(lasting) > 1:
            rule(
                "W1 a batch is saved whole or not at all",
                len({it in facts.kept for it in lasting}) == 1,
                entry,
                lasting[:8],
            )
        if not any(it["d"] == entry["d"] and it["to"] - 1 <= entry["t1"] <= it["t1"] for it in log.of("put back")):
            for change in lasting:
                rule(
                    "S1 S3 a write is saved or listed as refused",
                    change in facts.kept or change in given_up,
                    entry,
                    change,
                )
    for event in log.events:
        if event["event"] == "dropped":
            is_erased = facts.may_be_erased(event["object"], event["t1"])
            rule("S3 only writes to erased objects are dropped", is_erased, event, event["object"])


def _check_saved(facts: Facts, rule: Verdict) -> None:
    objects = {write["change"]: write["id"] for entry in facts.log.ok(*WRITES) for write in writes_of(entry)}
    objects |= {event["change"]: event["object"] for event in facts.log.events if "change" in event}
    objects |= {change_id: change.object_id for change_id, change in facts.changes.all.items()}
    for change, time in facts.saved.items():
        object_id = objects.get(change, "")
        is_there = object_id in facts.end and not facts.end[object_id].get("erased")
        if is_there or (object_id in facts.type and not facts.may_be_gone(object_id)):
            about = (object_id, facts.type[object_id], change, time - facts.log.zero)
            rule("B1 S2 D8 K1 what was saved or shown is kept", change in facts.kept, None, *about)


def _has_forgotten_its_retry(facts: Facts, change: str, entry: Json) -> bool:
    """A folder that is put back knows of no retry since its copy, until it has synced."""
    if change not in facts.changes.all or facts.synced(entry):
        return False
    return any(
        facts.changes.made_at(change) < retry["t1"]
        and retry["t0"] < facts.ever_saved.get(change, NEVER)
        and overlaps(retry, back["to"], back["t0"])
        for back in facts.log.of("put back")
        if back["d"] == entry["d"] and back["t0"] < entry["t0"] and facts.changes.made_at(change) < back["to"] + 1
        for retry in facts.log.of("retry")
        if (retry["d"], retry["s"]) == (entry["d"], entry["s"])
    )


def _check_refusal(facts: Facts, rule: Verdict, change: str, entry: Json, item: Json, last_retry: float) -> None:
    # An event may be read long after it has happened. Early releases have no mark, and all that they list is in doubt.
    lag = 600 if facts.log.is_drilled else 30
    if not item.get("in_doubt", True) and last_retry < entry["t0"] - (lag if entry["k"] == "event" else 0):
        is_sound = change not in facts.kept or change in facts.shaky or _has_forgotten_its_retry(facts, change, entry)
        rule("W12 a final refusal is never saved", is_sound, entry, item)
    if entry["k"] == "event":
        return
    told = [it for it in facts.told[entry["d"], change] if it["t1"] < entry["t0"] and facts.in_one_era(it, entry)]
    rule("S2 W11 what was called saved is not refused later", not told, entry, item)
    is_a_member = all(it["role"] != "none" for it in facts.grants[entry["d"], entry["s"]][-1:])
    if entry["t0"] > facts.log.final or (_is_last(facts, entry) and is_a_member):
        rule("W13 a saved change leaves the refused list", change not in facts.kept, entry, item)
        is_erased = facts.end.get(item["object"], {}).get("erased")
        rule("E8 writes to an erased object leave the refused list", not is_erased, entry, item)


def _check_refused(facts: Facts, rule: Verdict) -> None:
    last_retries = {entry["d"]: entry["t1"] for entry in facts.log.of("retry", "put back")}
    for change, tellings in facts.refusals.items():
        for entry, item in tellings:
            _check_refusal(facts, rule, change, entry, item, last_retries.get(entry["d"], 0))
    for entry in facts.log.of("saved"):
        object_id, change = entry["q"]["o"], entry["q"]["c"]
        is_its_own = (
            change in facts.wrote and change not in facts.shaky and facts.in_one_era(facts.wrote[change], entry)
        )
        if entry["st"] in (403, 404) and is_its_own and not facts.may_be_gone(object_id, entry["t1"]):
            rule("W16 a wait fails only for a refused write", change in facts.refusals, entry, entry["q"], entry["r"])
    for entry in facts.log.of("pay") if facts.has_one_thread() else []:
        asked = entry["q"]
        if asked["refused"] and entry["st"] and asked["c"] not in facts.ever_saved:
            is_readable = entry["st"] == 200 or facts.may_be_erased(asked["o"], entry["t1"])
            rule("W11 E5 a refused payload is readable", is_readable, entry, asked, entry["r"])


def check(facts: Facts, rule: Verdict) -> None:
    if facts.log.has_ended:
        _check_written(facts, rule)
        _check_saved(facts, rule)
        _check_refused(facts, rule)
