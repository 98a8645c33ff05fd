"""Ways to falsify the record of the apps. Each names the start of the rule that has to catch it."""

from lying import again, breaks, during, middle, of_fresh
from record import ARCHIVE, TYPES, Json
from rules.facts import Facts


def _reads(facts: Facts, kind: str = "get") -> list[Json]:
    lasting = [
        it for it in during(facts, kind) if not facts.may_be_gone(it["q"]["o"]) and it["r"]["state"] == "present"
    ]
    return [it for it in lasting if it["r"]["value"] and facts.replay(it["q"]["o"], it["r"]["heads"])]


def _edits(facts: Facts) -> list[Json]:
    sure = facts.kept - facts.shaky
    edits = [it for it in during(facts, "edit") if it["r"]["change"] in sure and "patch" in it["q"]["items"][0]]
    return [it for it in edits if not facts.may_be_gone(it["r"]["id"])]


def _keyed(facts: Facts) -> Json:
    keyed = [it for it in during(facts, "create") if "key" in it["q"] and not it["q"]["reuse"]]
    spoilt = {it["q"].get("key") for it in facts.log.of("create", "batch") if it["q"]["reuse"] and it["st"] < 400}
    return middle(it for it in keyed if it["q"]["type"] == "form" and it["q"]["key"] not in spoilt)


def _last_rows(facts: Facts) -> list[list[object]]:
    queries = [it for it in facts.log.ok("query") if it["t0"] > facts.log.final and it["q"]["t"] == "order"]
    rows: list[list[object]] = middle(it["r"]["rows"] for it in queries if it["r"]["rows"])
    return rows


def _expired_reads(facts: Facts) -> list[Json]:
    expired = {sight.object_id for sight in facts.absences}
    return [it for it in during(facts, "get") if it["q"]["o"] in expired]


def _forget(facts: Facts, change: str) -> None:
    for entry in of_fresh(facts, "hist"):
        entry["r"]["changes"] = [item for item in entry["r"]["changes"] if item["id"] != change]


def _rewind(facts: Facts, kind: str) -> None:
    busy = [it for it in _reads(facts, kind) if facts.saved_before(it["q"]["o"], facts.synced(it)).bit_count() > 20]
    item = middle(it["r"] for it in busy if not it["r"].get("unchecked"))
    item["heads"] = item["held_heads"] = [facts.changes.of[item["id"]][1]]


def _hide_some(facts: Facts, kind: str) -> None:
    for entry in facts.log.ok(kind):
        entry["r"]["objects"] = [item for item in entry["r"]["objects"] if not item["id"].startswith("a")]


@breaks("B1 S2 D8")
def saved_edit_is_lost(facts: Facts) -> None:
    _forget(facts, middle(it["r"]["change"] for it in _edits(facts) if it["r"]["saved"]))


@breaks("S1 S3")
def unsaved_edit_vanishes(facts: Facts) -> None:
    middle(it for it in _edits(facts) if not it["r"]["saved"] and it["d"] == ARCHIVE)["r"]["change"] = "e" * 12


@breaks("W1 a batch")
def half_a_batch_is_kept(facts: Facts) -> None:
    firsts = [it["r"]["writes"][0]["change"] for it in during(facts, "batch") if it["q"]["items"][0]["t"] == "pa"]
    _forget(facts, middle(it for it in firsts if it in facts.kept and it not in facts.shaky))


@breaks("W1 a sync")
def sync_ends_on_half_a_batch(facts: Facts) -> None:
    syncs = [] if facts.log.of("disaster") else during(facts, "sync")
    middle(it["r"]["by_type"] for it in syncs if "pa" in it["r"]["by_type"])["pa"]["skipped"] = 999


@breaks("W3")
def failed_edit_is_kept(facts: Facts) -> None:
    middle(_edits(facts)).update(st=409, r={"error": "not_held"})


@breaks("W4 W5 a repeat")
def repeat_makes_another_object(facts: Facts) -> None:
    again(facts, entry := _keyed(facts), r=entry["r"] | {"id": "d" * 12})


@breaks("W4 key_reused")
def repeat_is_called_a_reuse(facts: Facts) -> None:
    again(facts, _keyed(facts), st=409, r={"error": "key_reused"})


@breaks("W7")
def name_gets_another_id(facts: Facts) -> None:
    middle(it for it in during(facts, "put") if it["q"]["items"][0]["name"] == "c0")["r"]["id"] = "c" * 12


@breaks("W8")
def puts_drop_a_field(facts: Facts) -> None:
    for entry in during(facts, "put")[20:60]:
        entry["q"]["items"][0]["patch"]["z"] = 1


@breaks("W12", "W13", "S2 W11")
def saved_edit_is_listed_as_refused(facts: Facts) -> None:
    told = [it for it in _edits(facts) if it["d"] == ARCHIVE and facts.told[ARCHIVE, it["r"]["change"]]]
    entry = middle(it for it in told if facts.era(it, it["t0"]) == facts.era(it, facts.log.final))
    item = {"id": entry["r"]["change"], "object": entry["r"]["id"], "in_doubt": False}
    again(facts, entry, k="refused", r={"changes": [item]})


def _list_after_a_put_back(facts: Facts, *others: tuple[str, float]) -> None:
    """An edit is listed as refused 5 s after its folder is put back. The other requests come so long after that."""
    entry = middle(it for it in _edits(facts) if it["d"] == ARCHIVE)
    item = {"id": entry["r"]["change"], "object": entry["r"]["id"], "in_doubt": False}
    end = facts.log.entries[-1]["t0"]
    for kind, seconds in (("put back", 0), ("refused", 5), *others):
        times = {"t0": entry["t0"], "t1": end} if seconds < 0 else dict.fromkeys(("t0", "t1"), end + 1 + seconds)
        again(facts, entry, k=kind, to=entry["t0"], r={"changes": [item]}, **times)


@breaks("W12")
def put_back_folder_lists_a_saved_edit_that_nobody_retried(facts: Facts) -> None:
    facts.log.entries[:] = [it for it in facts.log.entries if (it["k"], it.get("d")) != ("retry", ARCHIVE)]
    _list_after_a_put_back(facts)


@breaks("W12")
def put_back_folder_lists_a_retried_edit_after_a_sync(facts: Facts) -> None:
    _list_after_a_put_back(facts, ("retry", -1), ("sync", 2))


@breaks("B3 D41")
def history_lacks_its_root(facts: Facts) -> None:
    pages = [it["r"]["changes"] for it in during(facts, "hist") if "since" not in it["q"] and not it["q"]["page"]]
    middle(page for page in pages if len(page) > 4).pop(0)


@breaks("S14")
def payload_is_damaged(facts: Facts) -> None:
    earlier = {it["q"]["c"] for it in during(facts, "pay") if isinstance(it["r"], str)}
    middle(it for it in of_fresh(facts, "pay") if it["q"]["c"] in earlier)["r"] = "sha:0"


@breaks("D13")
def value_is_wrong(facts: Facts) -> None:
    middle(_reads(facts))["r"]["value"]["f1"] = "x"


@breaks("D15")
def conflict_of_a_first_put_is_hidden(facts: Facts) -> None:
    def has_one(item: Json) -> bool:
        sides = [side["change"] for conflict in item["conflicts"] for side in conflict["values"]]
        return {facts.changes.all[side].parents == (item["id"],) for side in sides} == {True, False}

    middle(it["r"] for it in _reads(facts) if it["r"]["type"] == "cust" and has_one(it["r"]))["conflicts"] = []


@breaks("D15")
def conflict_of_a_field_that_a_put_left_unwritten_is_hidden(facts: Facts) -> None:
    def has_one(item: Json) -> bool:
        sides = [(it["path"][1:], side["change"]) for it in item["conflicts"] for side in it["values"]]
        return any(field not in facts.changes.payload.get(side, {}) for field, side in sides)

    middle(it["r"] for it in _reads(facts) if it["r"]["type"] == "cust" and has_one(it["r"]))["conflicts"] = []


@breaks("D9", "D10 after sync a")
def heads_go_back(facts: Facts) -> None:
    _rewind(facts, "get")


@breaks("D33 fetch and")
def fetch_is_stale(facts: Facts) -> None:
    _rewind(facts, "fetch")


@breaks("D11 in step")
def in_step_with_unsaved_writes(facts: Facts) -> None:
    middle(during(facts, "status"))["r"].update(in_step=True, unsaved=1)


@breaks("D11 D1")
def in_step_with_another_digest(facts: Facts) -> None:
    state = facts.log.of("converged")[-1]["states"][-1]
    state["to"] += 20
    state["spaces"][0]["devices"]["b0"]["digest"] = "0" * 12


@breaks("D38")
def events_leave_out_a_type(facts: Facts) -> None:
    for entry in facts.log.of("events"):
        entry["r"] = [event for event in entry["r"] if event.get("type") != "form"]


@breaks("D39 changed")
def changed_leaves_objects_out(facts: Facts) -> None:
    _hide_some(facts, "changed")


@breaks("D39 a cursor")
def one_damage_expires_two_cursors(facts: Facts) -> None:
    page = [it for it in facts.log.ok("changed") if it["d"] == ARCHIVE][-1]
    facts.log.entries[:] = [it for it in facts.log.entries if it.get("what") != "device rot"]
    again(facts, page, k="fault", what="device rot", who=[ARCHIVE], t0=facts.log.zero + 1, t1=facts.log.zero + 2)
    end = max(entry["t1"] for entry in facts.log.entries)
    for seconds in (1, 2):
        again(facts, page, st=410, r={"error": "cursor_expired"}, t0=end + seconds, t1=end + seconds)


@breaks("D40 the feed of")
def feed_of_all_spaces_leaves_objects_out(facts: Facts) -> None:
    _hide_some(facts, "all")


@breaks("Q1 Q2")
def table_lacks_a_row(facts: Facts) -> None:
    _last_rows(facts).pop()


@breaks("Q3 a row")
def row_is_wrong(facts: Facts) -> None:
    _last_rows(facts)[0][2] = "{}"


@breaks("Q5")
def search_misses_a_row(facts: Facts) -> None:
    _last_rows(facts)[0][6] = 0


@breaks("Q8 a live query ends")
def live_query_sleeps_through_a_new_row(facts: Facts) -> None:
    end = max(entry["t1"] for entry in facts.log.entries)
    status = middle(it for it in facts.log.ok("sync") if it["d"] == ARCHIVE)
    again(facts, status, t0=end + 1, t1=end + 1, r=status["r"] | {"on_demand": []})
    creation = middle(it for it in during(facts, "create") if it["q"]["type"] == "order" and it["r"]["saved"])
    again(facts, creation, d=ARCHIVE, s=status["s"], t0=end + 3, t1=end + 3)
    again(facts, facts.log.ok("watch")[0], d=ARCHIVE, s=status["s"], t0=end + 2, t1=end + 10)


@breaks("R2 R7 R8")
def own_admins_lesser_grant_is_ignored(facts: Facts) -> None:
    facts.grants[ARCHIVE, 0][0].update(write=[], create=TYPES, by_own_admin=True)


@breaks("R2 K6")
def own_admins_revocation_is_ignored(facts: Facts) -> None:
    facts.grants[ARCHIVE, 0][0].update(role="none", by_own_admin=True)


@breaks("R4")
def valid_edit_is_not_permitted(facts: Facts) -> None:
    again(facts, middle(it for it in _edits(facts) if it["d"] == ARCHIVE), st=403, r={"error": "not_permitted"})


@breaks("R9")
def two_puts_take_one_name(facts: Facts) -> None:
    page = middle(it["r"]["changes"] for it in of_fresh(facts, "hist") if facts.type[it["q"]["o"]] == "sign")
    page.append(page[1] | {"id": "f" * 12})


@breaks("E8 S21")
def erased_object_comes_back(facts: Facts) -> None:
    erased = {it["o"] for it in facts.log.of("erase") if facts.log.surely_holds(it)}
    again(facts, middle(it for it in during(facts, "get") if it["q"]["o"] in erased))


@breaks("E4")
def expired_object_comes_back(facts: Facts) -> None:
    again(facts, _expired_reads(facts)[0])


@breaks("E4")
def expired_object_is_called_erased_after_a_sync(facts: Facts) -> None:
    again(facts, _expired_reads(facts)[0], k="fetch", st=410, r={"error": "erased", "message": ""})


@breaks("E1 E2 E6")
def object_goes_before_expires_ms(facts: Facts) -> None:
    _expired_reads(facts)[0]["r"]["expires_ms"] = 3e12


@breaks("E1 E2 E6")
def lifted_rule_goes_on_deleting(facts: Facts) -> None:
    middle(facts.absences)
    first, *later = facts.log.of("retain")
    facts.log.entries.append(first | {"t0": first["t1"], "keep": None})
    for entry in later:
        entry["keep"] = None


@breaks("E3")
def object_expires_just_after_its_edit(facts: Facts) -> None:
    entry, object_id, _ = middle(facts.absences)
    for rule in facts.log.of("retain"):
        rule["even_if_edited"] = False
    for page in facts.log.ok("hist"):
        for item in page["r"]["changes"] if page["q"]["o"] == object_id else []:
            item["time_ms"] += int((entry["t0"] - facts.changes.made_at(item["id"])) * 1000)


@breaks("E2 what is due")
def expiry_succeeds_and_deletes_nothing(facts: Facts) -> None:
    report = f'[{{"space": "{facts.log.of("space")[0]["id"]}", "held_back": 0}}]'
    later = facts.log.final + 1000
    for rule in facts.log.of("retain"):
        rule["keep"] = rule["keep"] or 100
    again(facts, facts.log.of("expire")[-1], t0=later, t1=later, code=0, out=report)


@breaks("E1 a command")
def expiry_goes_by_a_wrong_clock(facts: Facts) -> None:
    middle(facts.log.of("expire")).update(code=0, skew=3600)


@breaks("O18")
def command_panics(facts: Facts) -> None:
    middle(facts.log.of("repair"))["code"] = 101


@breaks("O9")
def timer_fails_for_good(facts: Facts) -> None:
    facts.log.of("timers")[0]["failed"] = ["backup"]


@breaks("K5", "K12")
def restore_fails(facts: Facts) -> None:
    middle(it for it in facts.log.of("disaster") if it["how"] != "copies").update(is_restored=False, is_open=False)
    for backup in facts.log.of("backup"):
        backup["code"] = 0


@breaks("K11")
def closed_space_saves(facts: Facts) -> None:
    facts.log.of("disaster")[0]["opening"] += 20


@breaks("S22")
def held_change_does_not_come_back(facts: Facts) -> None:
    heads = [it["r"]["heads"][0] for it in _reads(facts) if it["d"] == ARCHIVE]
    _forget(facts, middle(it for it in heads if it in facts.shaky and it in facts.ever_saved))


@breaks("B2 one")
def agreement_is_late(facts: Facts) -> None:
    facts.log.of("converged")[-1]["took"] = 61


@breaks("B2 B3")
def device_ends_without_an_object(facts: Facts) -> None:
    middle(it["r"]["objects"] for it in facts.log.ok("list") if it["q"].get("last") and it["r"]["objects"]).pop()


@breaks("S1 a write reads back", "R11")
def payload_is_not_what_was_sent(facts: Facts) -> None:
    middle(_edits(facts))["q"]["items"][0]["patch"]["w"] = "another"


@breaks("S2 every payload")
def payload_is_missing_at_the_end(facts: Facts) -> None:
    middle(of_fresh(facts, "pay"))["st"] = 409


@breaks("B9")
def change_has_another_author(facts: Facts) -> None:
    pages = [it["r"]["changes"] for it in during(facts, "hist") if it["q"]["o"] in facts.end]
    middle(item for page in pages for item in page if item["parents"] and item["id"] in facts.kept)["author"] = "0" * 12


@breaks("B5 an object has")
def object_has_another_type(facts: Facts) -> None:
    middle(it for it in _reads(facts) if it["r"]["type"] == "order")["r"]["type"] = "memo"


@breaks("B3 a present", "B3 heads cover")
def heads_do_not_cover_what_is_held(facts: Facts) -> None:
    item = middle(_reads(facts))["r"]
    item["heads"] = [item["id"]]


@breaks("B4 D4", "D7 D35")
def wanted_objects_are_skipped(facts: Facts) -> None:
    for entry in facts.log.ok("list"):
        for item in entry["r"]["objects"]:
            item["state"] = "skipped"


@breaks("B5 writes to")
def unselected_type_is_written(facts: Facts) -> None:
    for entry in facts.log.of("select"):
        entry["q"] = {"types": []}


@breaks("D31")
def selected_type_is_called_unselected(facts: Facts) -> None:
    for entry in _edits(facts):
        entry.update(st=403, r={"error": "type_not_selected", "message": ""})


@breaks("D16 named")
def named_parents_are_ignored(facts: Facts) -> None:
    entry = middle(it for it in _edits(facts) if "parents" in it["q"]["items"][0])
    entry["q"]["items"][0]["parents"] = [entry["r"]["id"]]


@breaks("W11 E5")
def refused_payload_is_unreadable(facts: Facts) -> None:
    asked = [it for it in facts.log.ok("pay") if it["q"]["refused"] and it["q"]["c"] not in facts.ever_saved]
    middle(it for it in asked if not facts.may_be_erased(it["q"]["o"]))["st"] = 404


@breaks("no internal error")
def device_fails_a_read(facts: Facts) -> None:
    middle(during(facts, "status")).update(st=500, r={"error": "internal", "message": ""})


@breaks("a digest differs only")
def bystanders_digest_differs_for_no_cause(facts: Facts) -> None:
    facts.log.of("converged")[-1]["states"][-1]["spaces"][0]["devices"]["b0"]["digest_mismatches"] = 1


@breaks("a digest differs only")
def digest_differs_for_no_cause(facts: Facts) -> None:
    facts.log.ok("status")[0]["r"]["digest_mismatches"] = 1
