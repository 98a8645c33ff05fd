"""What the operator's commands have to do and to refuse."""

from record import ARCHIVE
from rules.facts import Facts
from rules.verdict import Verdict

REFUSED_AFTER_RESTORE = "after a restore, saved work that only devices hold can be refused"


def _check_commands(facts: Facts, rule: Verdict) -> None:
    for entry in facts.log.entries:
        if "is_cut" not in entry:
            continue
        has_ended = entry["code"] in range(9) or (entry["code"] is None and entry["is_cut"])
        rule("O18 a command ends, with a listed code", has_ended, entry, entry.get("what"), entry["code"], entry["err"])
        if abs(entry["skew"]) > 600:
            rule("E1 a command fails if its clock is far off", entry["code"] != 0, entry, entry["skew"])
    for entry in facts.log.of("timers"):
        errors = {name: facts.log.of(name)[-1]["err"] for name in entry["failed"]}
        rule("O9 K4 without faults the timers succeed, and the backup is sound", not errors, entry, errors)


def _check_disasters(facts: Facts, rule: Verdict) -> None:
    for disaster in facts.log.of("disaster"):
        rule("K12 a restored cluster opens", disaster["is_open"], disaster, disaster["how"])
        backups = [it for it in facts.log.of("backup") if disaster["backup"] <= it["t0"] < disaster["t0"]]
        if disaster["how"] != "copies" and all(backup["code"] == 0 for backup in backups):
            rule("K5 a restore from a finished backup succeeds", disaster["is_restored"], disaster, disaster["how"])
        for change, entry in facts.wrote.items():
            if disaster["lost"] < entry["t0"] < disaster["opening"] and change in facts.ever_saved:
                rule("K11 a closed space saves nothing", facts.ever_saved[change] > disaster["opening"], entry, change)


def _check_brought_back(facts: Facts, rule: Verdict) -> None:
    pages = [entry["r"]["changes"] for entry in facts.log.ok("hist") if entry["d"] == ARCHIVE]
    held = {item["id"] for page in pages for item in page if item["saved"] and item["kind"] != "root"}
    for entry, _, item in facts.sights:
        if entry["d"] == ARCHIVE and item.get("state") == "present":
            held.update(item["heads"])
    for change_id in held & facts.shaky & facts.ever_saved.keys() & facts.changes.all.keys():
        change = facts.changes.all[change_id]
        if not facts.may_be_gone(change.object_id):
            is_listed = any(entry["d"] == ARCHIVE for entry, _ in facts.refusals.get(change_id, []))
            known = REFUSED_AFTER_RESTORE if is_listed else ""
            rule(
                "S22 K14 what a device holds comes back", change_id in facts.kept, None, change_id, change, known=known
            )


def check(facts: Facts, rule: Verdict) -> None:
    _check_commands(facts, rule)
    _check_disasters(facts, rule)
    if facts.log.has_ended:
        _check_brought_back(facts, rule)
