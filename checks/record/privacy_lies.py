"""Ways to falsify what is recorded of private types. Each names the start of the rule that has to catch it."""

from lying import breaks, middle
from record import PRIVATE_TYPE, Json
from rules.facts import Facts


def _last_list(facts: Facts, reads: bool) -> Json:
    """One from after the last grant."""
    lists = [it for it in facts.log.of("secrets listed") if it["t0"] > facts.log.final and it["has_synced"]]
    return middle(it for it in lists if bool(it["forbidden"]) != reads)


def _of_the_outsider(facts: Facts, kind: str) -> Json:
    """That tablet never may read the type."""
    return [it for it in facts.log.of(kind) if it["who"] == "payee0"][-1]


def _saved(facts: Facts) -> Json:
    return middle(it for it in facts.log.of("secret") if it["is_saved"])


@breaks("private content reaches only")
def drill_finds_a_leak(facts: Facts) -> None:
    middle(facts.log.of("private"))["leaked"] = 1


@breaks("private content reaches its")
def drill_finds_a_reader_without_it(facts: Facts) -> None:
    middle(facts.log.of("private"))["lacks"] = True


@breaks("private content reaches only")
def secret_is_in_a_wrong_folder(facts: Facts) -> None:
    _of_the_outsider(facts, "secrets found")["found"].append(_saved(facts)["n"])


@breaks("private content reaches only", "a private object is shown")
def former_reader_goes_on_getting_secrets(facts: Facts) -> None:
    who = _last_list(facts, reads=True)["who"]
    last_loss = [it for it in facts.log.of("readership") if it["who"] == who and not it["reads"]][-1]
    for grant in facts.log.of("readership"):
        if grant["who"] == who and grant["t0"] > last_loss["t0"]:
            grant["reads"] = False


@breaks("a private object is shown")
def outsider_reads_a_payload(facts: Facts) -> None:
    secret = _saved(facts)
    _of_the_outsider(facts, "secrets listed")["asked"].append({"o": secret["o"], "pin": 403, "bytes": secret["bytes"]})


@breaks("a private object reads back")
def secret_is_altered(facts: Facts) -> None:
    _last_list(facts, reads=True)["asked"][0]["bytes"] = "sha:0"


@breaks("after sync every member knows")
def stub_of_a_secret_is_missing(facts: Facts) -> None:
    del _last_list(facts, reads=False)["states"][_saved(facts)["o"]]


@breaks("after sync a reader has")
def reader_keeps_a_stub(facts: Facts) -> None:
    _last_list(facts, reads=True)["states"][_saved(facts)["o"]] = "skipped"


@breaks("after sync a reader has")
def reader_is_told_that_it_is_none(facts: Facts) -> None:
    _last_list(facts, reads=True)["forbidden"] = [PRIVATE_TYPE]


@breaks("after sync any other member")
def type_is_silently_withheld(facts: Facts) -> None:
    _last_list(facts, reads=False)["forbidden"] = []


@breaks("after sync any other member")
def pin_of_a_secret_is_taken(facts: Facts) -> None:
    _last_list(facts, reads=False)["asked"][0]["pin"] = 202


@breaks("no bundle has a private")
def secret_is_shared(facts: Facts) -> None:
    _saved(facts)["is_shared"] = True


@breaks("all members have one digest")
def outsider_has_another_digest(facts: Facts) -> None:
    middle(facts.log.of("payroll at the end"))["digests"].append("0")
