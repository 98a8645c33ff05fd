"""Once the faults end all agree, and nothing has crashed or hung."""

from record import MISSING_CHANGE, SET_APART, Json
from rules.facts import Facts
from rules.verdict import Verdict

# A fault, and the words of the errors that it explains in a log.
EXPLAINS = {"damage": "damage", "device rot": "damage", "full": "disk is full"}
# `in_step` speaks of a recent beat, so it may lag by a few.
IN_STEP_LAG_SECONDS = 10


def _check_lull(rule: Verdict, entry: Json, lag: float) -> None:
    took = entry["took"]
    rule("B2 one digest within 60 s", took is not None and took <= 60, entry, entry["states"][-1]["spaces"])
    wrong_since: dict[tuple[str, ...], float] = {}
    for state in entry["states"]:
        wrong = [
            (name, status["digest"], *sorted(set(space["nodes"].values())))
            for space in state["spaces"]
            for name, status in space["devices"].items()
            if status["in_step"] and space["nodes"] and status["digest"] not in space["nodes"].values()
        ]
        wrong_since = {it: wrong_since.get(it, state["from"]) for it in wrong}
        stuck = [it for it, since in wrong_since.items() if state["to"] > since + lag]
        rule("D11 D1 in step means the nodes' digest", not stuck, entry, stuck)


def check(facts: Facts, rule: Verdict) -> None:
    log = facts.log
    rule("the load has run to its end", log.has_ended and not log.of("harness"), None, log.of("harness"))
    for entry in log.of("converged"):
        _check_lull(rule, entry, 60 if log.is_drilled else IN_STEP_LAG_SECONDS)
    for entry in log.of("healthy"):
        rule("F2 O1 the cluster is healthy again", entry["ok"], entry, log.of("health")[-1]["out"][-700:])
    excuses = {EXPLAINS[fault["what"]] for fault in log.of("fault") if fault["what"] in EXPLAINS}
    harmed = {entry["who"] for entry in log.of("harm")}
    for entry in log.of("died", "stuck", "log"):
        line = entry.get("line", "")
        if MISSING_CHANGE in line or SET_APART in line:
            is_explained = not log.is_drilled or (SET_APART in line and entry["who"] in harmed)
            rule("no owner lacks a saved change, or gives up an unharmed log", is_explained, entry, entry)
            if " ERROR " not in line:
                continue
        # Most drills are meant to make a process log an error.
        is_meant = log.is_drilled and entry["k"] == "log" and "panicked" not in line
        is_explained = is_meant or any(words in line for words in excuses)
        rule("no crash, logged error or stuck map", is_explained, entry, entry)
    for entry in log.entries:
        if "st" in entry:
            has_failed = entry["st"] == 500 and "its result cannot be shown" not in entry["r"]["message"]
            has_failed = has_failed and entry["q"].get("must") != "fail"
            is_sound = not has_failed and entry["t1"] < entry["t0"] + (140 if log.is_drilled else 45)
            rule("no internal error or hung call", is_sound, entry, entry["st"], entry["r"])
