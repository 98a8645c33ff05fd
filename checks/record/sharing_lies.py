"""Ways to falsify what is recorded of bundles. Each names the start of the rule that has to catch it."""

from lying import again, breaks, middle, of_fresh
from record import Json
from rules.facts import Facts


def _proposed(facts: Facts) -> tuple[Json, Json]:
    """A list, and one of its proposals of which the record has all the facts."""
    listed = [(entry, it) for entry in facts.log.ok("proposals") for it in entry["r"]["proposals"] if it["value"]]
    known = [(entry, it) for entry, it in listed if it["changes"][-1] in facts.wrote.keys() & facts.kept]
    return middle((entry, it) for entry, it in known if facts.replay(it["object"], it["changes"]))


def _received(facts: Facts, is_spoilt: bool) -> Json:
    return middle(it for it in facts.log.of("receive") if it["q"]["is_spoilt"] == is_spoilt)


def _propose_again(facts: Facts, **answer: object) -> None:
    """At the end, between two reads of its object."""
    entry, proposal = _proposed(facts)
    read = middle(it for it in of_fresh(facts, "get") if it["q"]["o"] == proposal["object"])
    again(facts, read, d=entry["d"], **answer)
    for repeated, fields in ((entry, {"r": {"proposals": [proposal]}}), (read, answer)):
        time = facts.log.entries[-1]["t0"] + 1
        again(facts, repeated, d=entry["d"], t0=time, t1=time, **fields)


@breaks("a bundle is invalid just")
def spoilt_bundle_is_taken(facts: Facts) -> None:
    _received(facts, is_spoilt=True)["st"] = 200


@breaks("a bundle is invalid just")
def sound_bundle_is_refused(facts: Facts) -> None:
    _received(facts, is_spoilt=False)["st"] = 400


@breaks("a proposal has its true")
def proposal_is_under_its_reader(facts: Facts) -> None:
    entry, proposal = _proposed(facts)
    proposal["author"] = next(it["id"] for it in facts.log.of("device") if it["d"] == entry["d"])


@breaks("nothing is proposed unless")
def unshared_type_is_proposed(facts: Facts) -> None:
    kind = _proposed(facts)[1]["type"]
    for entry in facts.log.of("share"):
        entry["q"]["types"] = [it for it in entry["q"]["types"] if it != kind]


@breaks("a proposal's value")
def proposal_lacks_a_field(facts: Facts) -> None:
    _proposed(facts)[1]["value"].popitem()


@breaks("a proposal goes with")
def reader_proposes(facts: Facts) -> None:
    entry, proposal = _proposed(facts)
    for grant in facts.grants[facts.wrote[proposal["changes"][-1]]["d"], entry["s"]]:
        grant.update(write=[], create=[])


@breaks("a proposal goes once")
def saved_change_is_proposed(facts: Facts) -> None:
    _propose_again(facts)


@breaks("a proposal goes once")
def erased_object_is_proposed(facts: Facts) -> None:
    _propose_again(facts, st=410, r={"error": "erased", "message": ""})


@breaks("a proposed payload")
def proposed_payload_is_altered(facts: Facts) -> None:
    middle(it for it in facts.log.ok("proposed") if it["q"]["c"] in facts.changes.payload)["r"] = "sha:0"


@breaks("a countersigned change")
def lost_change_is_approved(facts: Facts) -> None:
    named = [it for entry in facts.log.ok("countersigned") for it in entry["r"]["changes"]]
    middle(it for it in named if not facts.may_be_gone(it["object"])).update(change="0" * 12, state="saved")
