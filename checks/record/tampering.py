"""Shows that the rules can fail: tells one lie at a time in a record, and expects the rule that it names to break."""

import multiprocessing
from pathlib import Path
from types import ModuleType

import drill_lies  # noqa: F401
import lies  # noqa: F401
import privacy_lies  # noqa: F401
import record
import rules
import sharing_lies  # noqa: F401
import site_lies  # noqa: F401
from lying import LIES
from rules.facts import Facts
from rules.verdict import Verdict

# Each lie is told in a fork, which inherits this.
_truth: tuple[Facts, dict[ModuleType, Verdict]]


def _breaches(verdict: Verdict, start: str) -> int:
    return sum(len(cases) for rule, cases in verdict.broken.items() if rule.startswith(start))


def _play(name: str) -> bool | None:
    """Whether the lie is caught, or None if the record has nothing to tell it about."""
    facts, verdicts = _truth
    start, lie = LIES[name]
    try:
        lie(facts)
    except (IndexError, StopIteration):
        return None
    parts = [part for part, it in verdicts.items() if any(rule.startswith(start) for rule in it.checked)]
    after = rules.judge(Facts(facts.log.entries), parts or rules.PARTS)
    return _breaches(after, start) > sum(_breaches(verdict, start) for verdict in verdicts.values())


def report(folders: list[Path]) -> int:
    """Each lie is told in the first record that allows it."""
    global _truth
    outcomes: dict[str, bool | None] = dict.fromkeys(LIES)
    for folder in folders:
        facts = Facts(record.read(folder))
        _truth = facts, {part: rules.judge(facts, [part]) for part in rules.PARTS}
        untold = [name for name, outcome in outcomes.items() if outcome is None]
        with multiprocessing.get_context("fork").Pool(2, maxtasksperchild=1) as pool:
            outcomes |= zip(untold, pool.map(_play, untold, 1), strict=True)
    for name, outcome in outcomes.items():
        print({True: "caught  ", False: "MISSED  ", None: "NOT TOLD"}[outcome], name)
    print(f"{sum(map(bool, outcomes.values()))} of {len(outcomes)} caught")
    return 0 if all(outcomes.values()) else 1
