"""Who gets the content of a private type."""

from collections import defaultdict

from record import PRIVATE_TYPE, Json
from rules.facts import Facts
from rules.verdict import Verdict


class _Payroll:
    def __init__(self, facts: Facts) -> None:
        self._log, self._grants = facts.log, defaultdict(list)
        for grant in facts.log.of("readership"):
            self._grants[grant["who"]].append(grant)
        self.secrets = {secret["o"]: secret for secret in facts.log.of("secret")}

    def rights(self, entry: Json, since: float) -> set[bool]:
        """Whether the entry's member may read, by each grant that may have counted between then and the entry's end."""
        return {grant["reads"] for grant in self._log.in_force(self._grants[entry["who"]], since, entry["t1"])}

    def forbidden_of(self, entry: Json, secrets: list[Json]) -> list[int]:
        return [secret["n"] for secret in secrets if True not in self.rights(entry, secret["t0"])]


def _check_list(payroll: _Payroll, rule: Verdict, entry: Json) -> None:
    states, secrets, who = entry["states"], payroll.secrets, entry["who"]
    read = [it for it in entry["asked"] if it["bytes"]]
    held = [secrets[it] for it in states if states[it] == "present"] + [secrets[it["o"]] for it in read]
    leaked = payroll.forbidden_of(entry, held)
    rule("a private object is shown only to its readers", not leaked, entry, who, leaked)
    for it in read:
        rule("a private object reads back", it["bytes"] == secrets[it["o"]]["bytes"], entry, who, it)
    if not entry["has_synced"]:
        return
    due = [object_id for object_id, it in secrets.items() if it["is_saved"] and it["t1"] < entry["t0"]]
    shown, rights = {states.get(it) for it in due}, payroll.rights(entry, entry["t0"])
    about = (entry, who, shown, entry["forbidden"], entry["asked"])
    rule("after sync every member knows of each private object", None not in shown, *about)
    if rights == {True}:
        rule("after sync a reader has the private type", shown <= {"present"} and not entry["forbidden"], *about)
    elif rights == {False}:
        is_told = entry["forbidden"] == [PRIVATE_TYPE] * bool(states) and all(it["pin"] == 403 for it in entry["asked"])
        rule("after sync any other member has stubs, and is told so", shown <= {"skipped"} and is_told, *about)


def check(facts: Facts, rule: Verdict) -> None:
    log, payroll = facts.log, _Payroll(facts)
    for entry in log.of("private"):
        rule("private content reaches only its readers' folders", not entry["leaked"], entry, entry)
        rule("private content reaches its readers", not entry["lacks"], entry, entry)
    by_number = {secret["n"]: secret for secret in log.of("secret")}
    for entry in log.of("secrets found"):
        leaked = payroll.forbidden_of(entry, [by_number[number] for number in entry["found"]])
        rule("private content reaches only its readers' folders", not leaked, entry, entry["who"], leaked)
    for entry in log.of("secrets listed"):
        _check_list(payroll, rule, entry)
    for secret in log.of("secret"):
        rule("no bundle has a private type", not secret["is_shared"], secret)
    for entry in log.of("payroll at the end"):
        rule("all members have one digest, whatever they may read", len(entry["digests"]) == 1, entry, entry)
