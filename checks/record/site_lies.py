"""Ways to falsify what only a run with sites records. Each names the start of the rule that has to catch it."""

from lying import breaks, middle
from record import Json
from rules.facts import Facts


def _in_tunnel(facts: Facts, kind: str) -> Json:
    tunnel = middle(facts.log.of("tunnel"))
    own = [it for it in facts.log.of(kind) if it["d"] == tunnel["d"]]
    return [it for it in own if tunnel["t0"] < it["t0"] and it["t1"] < tunnel["t1"]][-1]


@breaks("a box alone makes")
def sync_ends_in_a_tunnel(facts: Facts) -> None:
    _in_tunnel(facts, "sync").update(st=200, r=_in_tunnel(facts, "status")["r"])


@breaks("a box alone makes")
def device_is_in_step_in_a_tunnel(facts: Facts) -> None:
    _in_tunnel(facts, "status")["r"]["in_step"] = True


@breaks("a box alone makes")
def fetch_is_checked_in_a_tunnel(facts: Facts) -> None:
    del _in_tunnel(facts, "fetch")["r"]["unchecked"]


@breaks("a box alone makes")
def write_is_saved_in_a_tunnel(facts: Facts) -> None:
    _in_tunnel(facts, "create")["r"]["saved"] = True


@breaks("a box serves what")
def box_serves_nothing_in_a_tunnel(facts: Facts) -> None:
    middle(facts.log.of("tunnel"))["has_served"] = False


@breaks("a device gets in step whatever")
def device_stays_at_a_useless_box(facts: Facts) -> None:
    middle(facts.log.of("site caught up"))["has_all"] = False


@breaks("shared work is shown")
def proposal_has_another_author(facts: Facts) -> None:
    middle(facts.log.of("shared"))["shown"][0][0] = "0" * 64


@breaks("only shared work")
def saved_work_stays_proposed(facts: Facts) -> None:
    entry = middle(facts.log.of("shared"))
    entry["left"] = entry["shown"]


@breaks("a proposal is no part")
def proposal_is_read_as_an_object(facts: Facts) -> None:
    entry = middle(facts.log.of("shared"))
    entry["read"] = [entry["shown"][0][1]]


@breaks("a restarted box")
def box_fetches_all_again(facts: Facts) -> None:
    entry = middle(facts.log.of("box restarted"))
    entry["fetched"] += entry["held"]


@breaks("a revoked box")
def revoked_box_is_fed(facts: Facts) -> None:
    middle(facts.log.of("box revoked"))["files"] = ["served"]


@breaks("a revoked box")
def revoked_box_is_used(facts: Facts) -> None:
    middle(facts.log.of("box revoked"))["is_in_use"] = True


@breaks("every box ends")
def box_stays_behind(facts: Facts) -> None:
    middle(facts.log.of("box at the end"))["conditions"].append("behind")


@breaks("some device has been served")
def no_box_is_found(facts: Facts) -> None:
    middle(facts.log.of("box at the end"))
    for entry in facts.log.ok("status"):
        entry["r"]["site"] = None
