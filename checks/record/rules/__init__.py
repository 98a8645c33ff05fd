"""Judges a record by the promises. It shares no code with instep, and reads nothing but the record."""

import json
from collections.abc import Sequence
from pathlib import Path
from types import ModuleType

import record
from record import Json
from rules import (
    aftermath,
    demands,
    followers,
    health,
    histories,
    holdings,
    operations,
    outcomes,
    privacy,
    reshaping,
    retention,
    rights,
    selections,
    sharing,
    sites,
    starts,
    strictness,
    values,
    views,
    writes,
)
from rules.facts import Facts
from rules.verdict import Verdict

PARTS: tuple[ModuleType, ...] = (
    histories,
    writes,
    outcomes,
    values,
    views,
    retention,
    rights,
    followers,
    selections,
    operations,
    health,
)
PARTS += (demands, strictness, holdings, starts, reshaping, aftermath, sites, privacy, sharing)


def judge(facts: Facts, parts: Sequence[ModuleType] = PARTS) -> Verdict:
    verdict = Verdict(facts.log.zero)
    for part in parts:
        part.check(facts, verdict)
    return verdict


def report(folder: Path, examples: int) -> int:
    facts = Facts(record.read(folder))
    verdict, log = judge(facts), facts.log
    commands = [entry for entry in log.entries if "is_cut" in entry]
    summary: Json = {
        "requests": sum("st" in entry for entry in log.entries),
        "changes": len(facts.wrote),
        "refused": len(facts.refusals),
        "faults": len(log.of("fault")),
        "disasters": len(log.of("disaster")),
        "commands": len(commands),
        "killed commands": sum(entry["code"] is None for entry in commands),
        "rules": len(verdict.checked),
    }
    print(f"== {folder}:", ", ".join(f"{count} {name}" for name, count in summary.items()))
    for line in demands.times_of_saves(log):
        print(line)
    for rule, cases in verdict.broken.items():
        print(f"BROKEN {rule}: {len(cases)} of {verdict.checked[rule]}")
        for case in cases[:examples]:
            print("     ", case[:700])
    for issue, count in verdict.known.items():
        print(f"known issue, {count} times: {issue}")
    summary |= {"checked": verdict.checked, "broken": {rule: len(cases) for rule, cases in verdict.broken.items()}}
    (folder / "summary.json").write_text(json.dumps(summary))
    return 1 if verdict.broken else 0
