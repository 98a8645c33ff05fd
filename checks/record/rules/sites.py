"""What holds of a site's box. All other rules bear on it too, since the apps' devices use it."""

from record import Json
from rules.facts import Facts
from rules.verdict import Verdict


def _check_tunnel(facts: Facts, rule: Verdict, tunnel: Json) -> None:
    rule("a box serves what it has without its uplink", tunnel["has_served"], tunnel)
    for entry in facts.log.ok("sync", "status", "fetch", "create"):
        if entry["d"] == tunnel["d"] and tunnel["t0"] < entry["t0"] and entry["t1"] < tunnel["t1"]:
            reply = entry["r"]
            claims = {
                "sync": True,
                "status": reply.get("in_step"),
                "fetch": not reply.get("unchecked"),
                "create": reply.get("saved"),
            }
            rule("a box alone makes nothing saved or current", not claims[entry["k"]], entry, reply)


def check(facts: Facts, rule: Verdict) -> None:
    log = facts.log
    if "sites" not in log.parts:
        return
    is_used = any((entry["r"].get("site") or {}).get("is_in_use") for entry in log.ok("status"))
    rule("some device has been served by a box", is_used)
    for tunnel in log.of("tunnel"):
        _check_tunnel(facts, rule, tunnel)
    for entry in log.of("site caught up"):
        rule("a device gets in step whatever befalls its box", entry["has_all"], entry, entry["what"])
    for entry in log.of("shared"):
        rule("shared work is shown under its author", entry["shown"] == entry["written"], entry, entry)
        rule("only shared work is proposed, until it is saved", not entry["unasked"] + entry["left"], entry, entry)
        rule("a proposal is no part of ordinary reads", not entry["read"], entry, entry)
    for entry in log.of("box restarted"):
        rule("a restarted box keeps what it had", entry["fetched"] < entry["held"], entry, entry)
    for entry in log.of("box revoked"):
        rule(
            "a revoked box gets nothing later, and is left", not entry["files"] and not entry["is_in_use"], entry, entry
        )
    for entry in log.of("box at the end"):
        rule("every box ends in step", entry["answers"] and set(entry["conditions"]) <= {"in_step"}, entry, entry)
