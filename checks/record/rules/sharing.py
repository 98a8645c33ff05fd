"""What bundles bring, and what proposals and countersignatures say."""

import bisect
from collections import defaultdict

from record import Json
from rules.facts import Facts, by_member
from rules.sights import Sight
from rules.verdict import Verdict


class _Proposals:
    def __init__(self, facts: Facts, rule: Verdict) -> None:
        self._facts, self._rule = facts, rule
        self._names = {device["id"]: device["d"] for device in facts.log.of("device")}
        self._shares = by_member([it for it in facts.log.of("share") if it["st"] in (0, 200)])
        self._sights: dict[tuple[str, str], list[Sight]] = defaultdict(list)
        for sight in facts.sights:
            if sight.entry["k"] == "get":
                self._sights[sight.entry["d"], sight.object_id].append(sight)

    def check(self, entry: Json, proposal: Json) -> None:
        facts, rule = self._facts, self._rule
        object_id, kind, author = proposal["object"], proposal["type"], self._names.get(proposal["author"], "")
        known = [facts.changes.all[it] for it in proposal["changes"] if it in facts.changes.all]
        is_true = all((it.author, it.object_id) == (author, object_id) for it in known)
        rule(
            "a proposal has its true author, object and type",
            is_true and facts.type.get(object_id, kind) == kind,
            entry,
            proposal,
        )
        if write := facts.wrote.get(proposal["changes"][-1]):
            shares = (
                it for it in self._shares[author, entry["s"]] if it["t1"] > write["t0"] and it["t0"] < entry["t1"]
            )
            rule(
                "nothing is proposed unless its author shares it",
                any(kind in it["q"]["types"] for it in shares),
                entry,
                proposal,
            )
        if proposal["has_value"] and (state := facts.replay(object_id, proposal["changes"])):
            is_right = (proposal["value"], proposal["deleted"]) == (state.value, state.is_deleted)
            rule("a proposal's value is the replay of its changes", is_right, entry, proposal, state.value)
        # A restore can bring back an older grant, and an erased object.
        if "disaster" not in facts.log.parts:
            grants = facts.log.in_force(facts.grants[author, entry["s"]], facts.synced(entry), entry["t1"])
            is_allowed = any(kind in grant["write"] or kind in grant["create"] for grant in grants)
            rule("a proposal goes with its author's right", is_allowed, entry, proposal)
            self._check_end(entry, proposal)

    def _check_end(self, entry: Json, proposal: Json) -> None:
        """By what the device has said of the object just before and just after."""
        facts, sights = self._facts, self._sights[entry["d"], proposal["object"]]
        place = bisect.bisect(sights, entry["t0"], key=lambda sight: sight.entry["t0"])
        around = sights[max(0, place - 1) : place + 1]
        if len(around) < 2 or around[0].entry["t1"] > entry["t0"] or around[1].entry["t0"] < entry["t1"]:
            return
        first, last = (sight.entry for sight in around)
        if not facts.in_one_era(first, last) or facts.may_have_widened(last, first["t0"]):
            return
        bits = sum(facts.changes.bit.get(change, 0) for change in proposal["changes"])
        is_held = all((facts.changes.mask(sight.item.get("held_heads", ())) or 0) & bits for sight in around)
        is_erased = all(sight.item.get("erased") for sight in around)
        self._rule("a proposal goes once it is saved or erased", not is_held and not is_erased, entry, proposal)


def check(facts: Facts, rule: Verdict) -> None:
    log, proposals = facts.log, _Proposals(facts, rule)
    for entry in log.of("receive"):
        wrong = 200 if entry["q"]["is_spoilt"] else 400
        rule("a bundle is invalid just if it is spoilt", entry["st"] != wrong, entry, entry["q"], entry["r"])
    for entry in log.ok("proposals"):
        for proposal in entry["r"]["proposals"]:
            proposals.check(entry, proposal)
    for entry in log.ok("proposed"):
        if (payload := facts.changes.payload.get(entry["q"]["c"])) is not None:
            rule("a proposed payload is the one that was written", entry["r"] == payload, entry, entry["r"], payload)
    for entry in log.ok("countersigned") if log.has_ended else ():
        for it in entry["r"]["changes"]:
            if it["state"] == "saved" and not facts.may_be_gone(it["object"]):
                is_saved = it["change"] in facts.kept or it["change"] in facts.shaky
                rule("a countersigned change is called saved only if it is", is_saved, entry, it)
