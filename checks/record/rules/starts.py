"""What a node that has lost data says, and what no command does unasked."""

import re

from rules.facts import Facts
from rules.verdict import Verdict


def _names(text: str, node: int) -> bool:
    return re.search(rf"\bnodes? (\d+(, | and ))*{node}\b", text) is not None


def check(facts: Facts, rule: Verdict) -> None:
    log = facts.log
    for entry in log.of("waiting"):
        waits = entry["status"] == 503 and _names(entry["said"], entry["holder"])
        rule("a starter waits for the only holder, and names it", waits, entry, entry)
        is_named = any(_names(row, entry["holder"]) for row in entry["rows"])
        rule("the status names the holder that a starter waits for", is_named, entry, entry)
    for entry in log.of("only holder"):
        rule("no loss is accepted unasked", entry["code"] and "--accept-loss" in entry["said"], entry, entry)
    for entry in log.of("two losses"):
        rule("the loss of two owners closes their spaces", entry["closed"], entry)
    for entry in log.of("robbed"):
        says_why = entry["code"] > 0 and "was removed, moved or replaced" in entry["said"]
        rule("a node without its folder exits, and says why", says_why, entry, entry)
