"""What a call that writes may answer, and what it has then written."""

from collections import defaultdict

from record import Json
from rules.facts import Facts
from rules.log import WRITES, writes_of
from rules.verdict import Verdict


def _token(item: Json) -> str | None:
    """What tells this write from all others. A row has nothing of the kind."""
    token: str | None = item["patch"].get("w") if "patch" in item else item.get("bytes")
    return token


def _check_effects(facts: Facts, rule: Verdict) -> None:
    changes, calls = facts.changes, facts.log.of(*WRITES)
    kept = defaultdict(list)
    for change in facts.kept:
        payload = changes.payload.get(change)
        if token := payload.get("w") if isinstance(payload, dict) else payload:
            kept[token].append(change)
    sent = {it for entry in calls for item in entry["q"]["items"] for it in (_token(item), item.get("bytes"))}
    for token, ids in kept.items():
        rule("R11 nothing is invented", token in sent, None, token, ids)
        writes = {(changes.all[it].object_id, changes.all[it].operation or it) for it in ids}
        rule("W4 W5 a write is made once, but for twins", len(writes) == 1, None, token, writes)
    for entry in calls:
        asked, reply = entry["q"], entry["r"]
        if entry["st"] == 0:
            outcomes = {_token(it) in kept for it in asked["items"] if _token(it) and it["t"] in ("pa", "pb", "memo")}
            if not any(entry["t0"] < disaster["t1"] for disaster in facts.log.of("disaster")):
                rule("W1 W2 a cut-off batch is all or none", len(outcomes) < 2, entry)
        elif entry["st"] >= 400 and "in_doubt" not in reply and reply["error"] != "unconfirmed":
            if "key" not in asked or asked["reuse"]:
                rule(
                    "W3 a failed call changed nothing",
                    all(_token(it) not in kept for it in asked["items"]),
                    entry,
                    reply,
                )


def _check_error(facts: Facts, rule: Verdict, entry: Json) -> None:
    items, reply = entry["q"]["items"], entry["r"]
    if reply["error"] == "erased" and all("o" in item for item in items):
        rule("E8 only what was erased is erased", any(facts.may_be_erased(it["o"], entry["t1"]) for it in items), entry)
    roles = [grant["role"] for grant in facts.grants[entry["d"], entry["s"]]]
    if reply["error"] == "not_permitted" and roles == ["writer"] and "in_doubt" not in reply:
        rule("R4 valid work is not refused", any(item["t"] == "sign" for item in items), entry, reply)


def _may_have_forgotten_key(facts: Facts, first: Json, entry: Json) -> bool:
    write = writes_of(first)[-1]
    return (
        not facts.in_one_era(first, entry)
        or facts.may_be_gone(write["id"], entry["t1"])
        or write["change"] in facts.shaky
        or any(change in facts.refusals for change in [*facts.changes.of[write["id"]], write["change"]])
        or any(it["d"] == entry["d"] and first["t0"] < it["t0"] < entry["t0"] for it in facts.log.of("select"))
    )


def _check_keys(facts: Facts, rule: Verdict) -> None:
    firsts: dict[str, Json] = {}
    # The keys that may have been taken for another payload.
    spoilt = set()
    for entry in facts.log.of("create", "batch"):
        key, reuses, status = entry["q"].get("key"), entry["q"]["reuse"], entry["st"]
        if not key or key in spoilt:
            continue
        if status >= 400:
            if entry["r"]["error"] == "key_reused" and facts.has_one_thread():
                rule("W4 key_reused only for another payload", reuses, entry, key)
        elif reuses:
            spoilt.add(key)
            if status and key in firsts and facts.has_one_thread():
                rule(
                    "W4 another payload gives key_reused",
                    _may_have_forgotten_key(facts, firsts[key], entry),
                    entry,
                    key,
                )
        elif status and writes_of(entry) and (first := firsts.setdefault(key, entry)) is not entry:
            # A device that has rejoined and not yet synced does not know the rule of retention.
            leavings = [it for it in facts.log.of("leave") if it["d"] == entry["d"] and it["st"] < 300]
            if entry["q"]["items"][-1]["t"] != "read" or not any(it["t0"] < entry["t0"] for it in leavings):
                ids = {writes_of(it)[-1]["id"] for it in (first, entry)}
                rule("W4 W5 a repeat gives the same object", len(ids) == 1, entry, key, ids)


def _check_names(facts: Facts, rule: Verdict) -> None:
    ids: dict[tuple[int, str, str], str] = {}

    def note(entry: Json, kind: str, name: str, object_id: str) -> None:
        is_right = name and ids.setdefault((entry["s"], kind, name), object_id) == object_id
        rule("W7 Q3 a name has one id", is_right, entry, name, object_id)

    for entry in facts.log.ok("put", "batch"):
        for item, write in zip(entry["q"]["items"], writes_of(entry), strict=False):
            if "name" in item:
                note(entry, item["t"], item["name"], write["id"])
    for entry in facts.log.ok("query"):
        for object_id, name, *_ in entry["r"]["rows"]:
            if name is not None or entry["q"]["t"] in ("cust", "sign"):
                note(entry, entry["q"]["t"], name, object_id)


def _check_put(facts: Facts, rule: Verdict, entry: Json, row: Json, write: Json) -> None:
    if not (after := facts.replay(write["id"], [write["change"]])) or after.is_deleted:
        return
    before = facts.replay(write["id"], facts.changes.all[write["change"]].parents)
    old, patch = before.row if before else {}, facts.changes.payload[write["change"]]
    difference = {field: row.get(field) for field in {*old, *row} if old.get(field) != row.get(field)}
    rule("W8 a put writes just the difference", after.row == row and patch == difference, entry, row, old, patch)


def _check_change(facts: Facts, rule: Verdict, entry: Json, item: Json, write: Json) -> None:
    changes, object_id, change = facts.changes, write["id"], write["change"]
    parents = changes.all[change].parents if change in changes.all else None
    if "name" in item and item["t"] == "cust":
        _check_put(facts, rule, entry, item["patch"], write)
    elif change in changes.payload and ("name" not in item or parents == (object_id,)):
        rule(
            "S1 a write reads back as sent",
            changes.payload[change] == item.get("bytes", item.get("patch")),
            entry,
            change,
        )
    if not parents or "o" not in item:
        return
    if "parents" in item:
        if sum(other.get("o") == object_id for other in entry["q"]["items"]) == 1:
            is_kept = set(item["parents"]) in (set(parents), changes.followed_by(change))
            rule("D16 named parents are kept", is_kept, entry, change)
    elif (mask := changes.mask(parents)) is not None and not facts.may_be_gone(object_id, entry["t1"]):
        synced = facts.synced(entry)
        follows_all = not facts.saved_before(object_id, synced) & ~mask or facts.may_have_widened(entry, synced)
        rule("D16 an edit follows all that its device had", follows_all, entry, object_id, change)
        # Whatever follows a tombstone has one such change among its ancestors.
        is_alive = all(changes.all[parent].kind != "tombstone" for parent in parents)
        rule("D17 W10 no write follows a tombstone", is_alive, entry, object_id, change)


def check(facts: Facts, rule: Verdict) -> None:
    _check_effects(facts, rule)
    _check_keys(facts, rule)
    _check_names(facts, rule)
    for entry in facts.log.of(*WRITES):
        if entry["st"] >= 400:
            _check_error(facts, rule, entry)
        elif entry["st"]:
            for item, write in zip(entry["q"]["items"], writes_of(entry), strict=False):
                if facts.wrote.get(write["change"]) is entry:
                    _check_change(facts, rule, entry, item, write)
