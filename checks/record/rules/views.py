"""How new a device's heads have to be, and what its status may say."""

from collections import defaultdict, deque
from typing import NamedTuple

from record import Json
from rules.facts import Facts
from rules.log import NEVER
from rules.sights import Sight
from rules.verdict import Verdict


class Shown(NamedTuple):
    entry: Json
    # None if the object was shown as erased.
    mask: int | None


def has_asked_a_node(facts: Facts, sight: Sight) -> bool:
    entry, _, item = sight
    if facts.runs(entry, "0.8.0"):
        return False
    return bool((entry["k"] == "fetch" and not item.get("unchecked")) or (entry["k"] == "pin" and not item))


def current_as_of(facts: Facts, sight: Sight) -> float:
    """The sight has to show all that was saved before this time."""
    return float(sight.entry["t0"]) if has_asked_a_node(facts, sight) else facts.synced(sight.entry)


def _last_before(facts: Facts, earlier: deque[Shown], entry: Json) -> Shown | None:
    last = next((shown for shown in reversed(earlier) if shown.entry["t1"] < entry["t0"]), None)
    for cut in facts.log.of("power"):
        was_just_before = last and cut["t0"] - 1.5 < last.entry["t1"] and last.entry["t0"] < cut["t1"] < entry["t1"]
        if was_just_before and cut["d"] == entry["d"]:
            return None
    return last


def _check_freshness(facts: Facts, rule: Verdict, sight: Sight, mask: int, since: float) -> None:
    (entry, object_id, item), changes = sight, facts.changes
    if len(heads := item.get("heads", ())) > 1:
        follows = any(changes.past[one] & changes.bit[other] for one in heads for other in heads if one != other)
        rule("B3 no head follows another", not follows, entry, object_id, heads, item.get("state"))
    if since:
        name = "D33 fetch and pin have" if has_asked_a_node(facts, sight) else "D10 after sync a device has"
        lacked = changes.ids(object_id, facts.saved_before(object_id, since) & ~mask)
        about = (entry, object_id, facts.type.get(object_id), item.get("state"), lacked[:3], since - facts.log.zero)
        rule(f"{name} all that was saved before", not lacked, *about)


def _check_progress(facts: Facts, rule: Verdict, sight: Sight, lost_mask: int, before: Json) -> None:
    entry, object_id, item = sight

    def was_saved(change: str) -> bool:
        was_told = any(it["t1"] < entry["t0"] and facts.in_one_era(it, entry) for it in facts.told[entry["d"], change])
        return was_told or facts.changes.all[change].author != entry["d"]

    lost = [it for it in facts.changes.ids(object_id, lost_mask) if it != object_id and it not in facts.shaky]
    about = (entry, object_id, facts.type.get(object_id), item.get("state"), lost[:3], before["t0"] - facts.log.zero)
    has_gone_back = any(map(was_saved, lost))
    rule("D9 heads never go back", not has_gone_back, *about)
    is_explained = has_gone_back or all(it in facts.refusals for it in lost) or facts.may_be_gone(object_id)
    rule("S1 an own write stays until refused", is_explained, *about)


def _check_sights(facts: Facts, rule: Verdict) -> None:
    erased_at = {it["o"]: it["t1"] for it in reversed(facts.log.of("erase")) if facts.log.surely_holds(it)}
    shown: dict[tuple[str, str, int], deque[Shown]] = defaultdict(lambda: deque(maxlen=4))
    for sight in sorted(facts.sights + facts.absences, key=lambda sight: sight.entry["t0"]):
        entry, object_id, item = sight
        if (era := facts.era(entry, entry["t0"])) != facts.era(entry, entry["t1"]):
            continue
        earlier, since = shown[entry["d"], object_id, era], current_as_of(facts, sight)
        last = _last_before(facts, earlier, entry)
        if item.get("erased"):
            rule("E8 only what was erased is erased", facts.may_be_erased(object_id, entry["t1"]), entry, object_id)
            earlier.append(Shown(entry, None))
            continue
        if item and object_id in erased_at:
            has_heard = erased_at[object_id] <= since or (last and last.mask is None)
            rule("E8 S21 K6 an erased object stays erased", not has_heard, entry, object_id, item)
        mask = facts.changes.mask(item.get("heads", ()))
        if mask is None or (not item and facts.may_have_expired(object_id, entry["t1"])):
            continue
        _check_freshness(facts, rule, sight, mask, since)
        if last and last.mask is not None:
            _check_progress(facts, rule, sight, last.mask & ~mask, last.entry)
        earlier.append(Shown(entry, mask))


def _check_mismatches(facts: Facts, rule: Verdict, entry: Json, device: str, status: Json) -> None:
    has_cause = any(it["d"] == device and it["t0"] < entry["t1"] for it in facts.log.of("rot"))
    rule("a digest differs only after damage", has_cause or not status.get("digest_mismatches"), entry, device, status)


def _check_statuses(facts: Facts, rule: Verdict) -> None:
    for entry in facts.log.ok("sync"):
        status = entry["r"]
        if not facts.log.of("disaster"):
            halves = [sum(status["by_type"].get(kind, {}).values()) for kind in ("pa", "pb")]
            rule("W1 a sync ends on whole batches", halves[0] == halves[1], entry, halves)
        is_whole = status["index_complete"] and (not status["pending"] or facts.may_have_widened(entry, entry["t0"]))
        rule("D10 a sync ends with nothing pending", is_whole, entry, status["pending"], status["index_complete"])
    for entry in facts.log.ok("sync", "status", "select"):
        _check_mismatches(facts, rule, entry, entry["d"], entry["r"])
        if (status := entry["r"])["in_step"]:
            is_done = status["connected"] and not status["pending"] and not status["unsaved"]
            rule("D11 in step means connected and nothing open", is_done, entry, status)


def _check_lulls(facts: Facts, rule: Verdict) -> None:
    """Only these show the statuses of the bystanders."""
    for entry in facts.log.of("converged"):
        for space in entry["states"][-1]["spaces"]:
            for device, status in space["devices"].items():
                _check_mismatches(facts, rule, entry, device, status)


def _check_outboxes(facts: Facts, rule: Verdict) -> None:
    for entry in facts.log.ok("unsaved"):
        ids = [item["id"] for item in entry["r"]["changes"]]
        # After a disaster, a device offers whole histories again.
        lost_at = max((it["t1"] for it in facts.log.of("disaster") if it["t0"] < entry["t1"]), default=0)
        ids = [it for it in ids if it in facts.wrote and it not in facts.refusals and facts.wrote[it]["t0"] > lost_at]
        times = [facts.wrote[it]["t1"] for it in ids]
        rule(
            "D10 after sync earlier writes are decided",
            min(times, default=NEVER) >= facts.synced(entry),
            entry,
            ids[:3],
        )
        if facts.has_one_thread():
            rule("W17 unsaved lists in order", times == sorted(times), entry)


def check(facts: Facts, rule: Verdict) -> None:
    _check_sights(facts, rule)
    _check_statuses(facts, rule)
    _check_lulls(facts, rule)
    _check_outboxes(facts, rule)
