"""What a change of the cluster's map may and may not move."""

from record import Json
from rules.facts import Facts
from rules.verdict import Verdict


def _check_zone(rule: Verdict, entry: Json) -> None:
    before, repair, heirs = entry["before"]["owners"], entry["repair"], dict(entry["heirs"])
    rule("without a zone every space is said to lack a copy", entry["lacking"] == len(before), entry, entry["lacking"])
    rule("a repair never drops a whole zone", repair["code"] == 1 and "whole zone" in repair["err"], entry, repair)
    expected = {space: [heirs.get(node, node) for node in owners] for space, owners in before.items()}
    rule("new nodes take just the old ones' places", entry["after"]["owners"] == expected, entry, entry)


def _check_growth(rule: Verdict, entry: Json) -> None:
    before, after = entry["before"], entry["after"]
    rule("nodes are added in one map", after["version"] == before["version"] + 1, entry)
    gainers = {node for space, owners in after["owners"].items() for node in set(owners) - set(before["owners"][space])}
    rule("only new nodes gain spaces", gainers and gainers <= set(entry["new"]), entry, gainers, entry["new"])


def _check_change(rule: Verdict, entry: Json) -> None:
    before, after = entry["before"], entry["after"]
    match entry["what"]:
        case "zone":
            _check_zone(rule, entry)
        case "growth":
            _check_growth(rule, entry)
        case "abort":
            is_same = (after["nodes"], after["owners"]) == (before["nodes"], before["owners"])
            rule("an abort leaves the cluster as it was", is_same, entry, entry)
        case "repair":
            rule("a repair waits before it removes a node", entry["has_waited"], entry)
        case "move":
            moved = [space for space, owners in after["owners"].items() if set(owners) != set(before["owners"][space])]
            rule("a move takes only its space", moved == [entry["space"]], entry, moved)
        case "address":
            rule("a new address moves no space", after["owners"] == before["owners"], entry, entry)
        case "rebalance":
            is_whole = entry["ranges"][0]["from"] == 0 and all("group" in it for it in entry["ranges"])
            rule("a rebalance leaves every id in a group", is_whole, entry, entry["ranges"])


def check(facts: Facts, rule: Verdict) -> None:
    for entry in facts.log.of("reshaped"):
        _check_change(rule, entry)
    for entry in facts.log.of("unstarted"):
        has_waited = (entry["version"], entry["moving_to"]) == (entry["before"], None)
        rule("a change of map waits for its new nodes", has_waited, entry, entry)
    for entry in facts.log.of("settled"):
        rule("the cluster file has the map in force", entry["filed"] == entry["version"], entry, entry)
        rule("a cluster with a dead node is not healthy", not entry["dead"], entry, entry["dead"])
