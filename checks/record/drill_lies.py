"""Ways to falsify what only a run of drills records. Each names the start of the rule that has to catch it."""

from lying import again, breaks, during, middle, of_fresh
from record import MISSING_CHANGE, SET_APART, Json
from rules.facts import Facts


def _seen(facts: Facts, kind: str) -> Json:
    return middle(facts.log.of(kind))


def _probes(facts: Facts) -> list[Json]:
    return [it for it in facts.log.ok("create") if it["q"].get("must") == "save"]


def _witness(facts: Facts, after: str) -> Json:
    return middle(it for it in facts.log.of("witness") if it["after"] == after and it["s"] == 0)


def _office_reads(facts: Facts) -> list[Json]:
    """Each is of an order that has never been edited, on a device whose selection never changes."""
    return [it for it in during(facts, "get") if it["d"] == "office"]


@breaks("the load has run")
def drill_stalls(facts: Facts) -> None:
    facts.log.entries.remove(facts.log.of("end")[0])


@breaks("no owner lacks")
def owner_finds_a_change_missing(facts: Facts) -> None:
    again(facts, facts.log.of("drill")[0], k="log", who="node0", line=MISSING_CHANGE)


@breaks("no owner lacks")
def unharmed_log_is_given_up(facts: Facts) -> None:
    again(facts, facts.log.of("drill")[0], k="log", who="unharmed", line=SET_APART)


@breaks("no crash")
def node_exits_by_itself(facts: Facts) -> None:
    again(facts, facts.log.of("drill")[0], k="died", who="node0")


@breaks("a store verifies")
def store_is_damaged(facts: Facts) -> None:
    middle(facts.log.of("store"))["code"] = 1


@breaks("a write is saved while")
def saving_stops(facts: Facts) -> None:
    middle(_probes(facts))["r"]["saved"] = False


@breaks("a write without the right")
def forbidden_write_is_taken(facts: Facts) -> None:
    middle(_probes(facts))["q"]["must"] = "be refused"


def _reshaped(facts: Facts, what: str) -> Json:
    return middle(it for it in facts.log.of("reshaped") if it["what"] == what)


@breaks("a change of map waits")
def change_begins_without_its_nodes(facts: Facts) -> None:
    middle(facts.log.of("unstarted"))["moving_to"] = 99


@breaks("without a zone")
def space_is_not_said_to_lack_a_copy(facts: Facts) -> None:
    _reshaped(facts, "zone")["lacking"] -= 1


@breaks("a repair never drops")
def repair_drops_a_zone(facts: Facts) -> None:
    _reshaped(facts, "zone")["repair"]["code"] = 0


@breaks("new nodes take", "only new nodes gain", "an abort", "a move", "a new address")
def spaces_go_astray(facts: Facts) -> None:
    middle(facts.log.of("reshaped"))
    for entry in facts.log.of("reshaped"):
        for owners in entry["after"]["owners"].values():
            owners[0] = 999


@breaks("nodes are added in one")
def growth_takes_two_maps(facts: Facts) -> None:
    _reshaped(facts, "growth")["after"]["version"] += 1


@breaks("a repair waits")
def repair_removes_a_node_at_once(facts: Facts) -> None:
    _reshaped(facts, "repair")["has_waited"] = False


@breaks("a rebalance")
def range_has_no_group(facts: Facts) -> None:
    del _reshaped(facts, "rebalance")["ranges"][0]["group"]


@breaks("the cluster file has")
def cluster_file_is_behind(facts: Facts) -> None:
    middle(facts.log.of("settled"))["filed"] -= 1


@breaks("a cluster with a dead node")
def cluster_is_healthy_beside_a_dead_node(facts: Facts) -> None:
    middle(facts.log.of("settled"))["dead"] = ["node0"]


@breaks("a device without its folder")
def write_needs_no_folder(facts: Facts) -> None:
    middle(it for it in _probes(facts) if "patch" in it["q"]["items"][0])["q"]["must"] = "fail"


@breaks("one node alone saves")
def one_node_says_saved(facts: Facts) -> None:
    outage = _seen(facts, "no quorum")
    alone = middle(
        it for it in facts.log.ok("create") if it["d"] == "prober" and outage["t0"] < it["t0"] < outage["t1"]
    )
    alone["r"]["saved"] = True


@breaks("one node alone saves")
def one_disk_is_enough(facts: Facts) -> None:
    probe = middle(_probes(facts))
    facts.log.entries.append({"k": "one disk", "s": probe["s"], "t0": probe["t0"] - 0.001, "t1": probe["t1"] + 0.001})


@breaks("one node alone ends")
def sync_ends_without_a_quorum(facts: Facts) -> None:
    outage = _seen(facts, "no quorum")
    again(facts, facts.log.ok("sync")[0], t0=outage["t0"] + 0.1, t1=outage["t0"] + 0.2)


@breaks("a sync ends on all")
def sync_ends_within_a_batch(facts: Facts) -> None:
    look = _seen(facts, "look")
    batch = middle(
        it
        for it in facts.log.ok("batch")
        if len(it["q"]["items"]) == 3 and "bytes" in it["q"]["items"][0] and it["s"] == look["s"]
    )
    first = batch["r"]["writes"][0]
    look["objects"] = [{"id": first["id"], "heads": [first["change"]]}]


@breaks("nothing is left of a deleted")
def file_keeps_a_deleted_space(facts: Facts) -> None:
    _seen(facts, "deleted space")["files"] = ["log"]


@breaks("the tablet of a deleted")
def deleted_space_takes_a_write(facts: Facts) -> None:
    _seen(facts, "deleted space")["codes"]["write"] = 0


@breaks("nothing is left of an erased")
def file_keeps_an_erased_object(facts: Facts) -> None:
    _seen(facts, "erased objects")["files"] = ["log"]


@breaks("an erasure takes")
def erasure_takes_another_object_along(facts: Facts) -> None:
    _seen(facts, "erased objects")["lost"] = 1


@breaks("waiting for room")
def upload_that_fits_nowhere_is_sent(facts: Facts) -> None:
    _seen(facts, "traffic")["bytes"] = 32 << 20


@breaks("bad input")
def bad_input_is_taken(facts: Facts) -> None:
    _seen(facts, "bad")["st"] = 200


@breaks("some fault has met")
def no_relay_ever_forms(facts: Facts) -> None:
    facts.log.entries[:] = [entry for entry in facts.log.entries if entry["k"] != "relays"]
    again(facts, _seen(facts, "drill"), k="relays", who=[])


@breaks("no number is")
def number_is_rounded(facts: Facts) -> None:
    entry = _seen(facts, "number")
    entry["shown"] = repr(float(entry["sent"]))


@breaks("each change is one")
def object_is_deleted_by_nobody(facts: Facts) -> None:
    _seen(facts, "drill")
    facts.log.entries[:] = [entry for entry in facts.log.entries if entry["k"] != "delete"]


@breaks("a change has its writer")
def write_is_saved_as_that_of_another(facts: Facts) -> None:
    middle(it for it in _probes(facts) if it["d"] != "d0")["d"] = "d0"


@breaks("each head that is shown")
def head_is_invented(facts: Facts) -> None:
    middle(_office_reads(facts))["r"]["heads"] = ["0" * 12]


@breaks("a sound write is not")
def sound_write_is_turned_down(facts: Facts) -> None:
    middle(_probes(facts)).update(st=400, r={"error": "invalid", "message": ""})


@breaks("only a device that stops")
def running_device_is_unavailable(facts: Facts) -> None:
    middle(_office_reads(facts)).update(st=503, r={"error": "stopping", "message": ""})


def _backlog(facts: Facts) -> Json:
    return middle(it for it in facts.log.ok("refused") if it["q"].get("will_be_retried"))


@breaks("only a revoked device")
def valid_work_is_refused(facts: Facts) -> None:
    author = _backlog(facts)["d"]
    for grant in facts.log.of("grant"):
        if grant["d"] == author:
            grant["role"] = "writer"


@breaks("the refused list is in")
def refused_list_is_backwards(facts: Facts) -> None:
    _backlog(facts)["r"]["changes"].reverse()


@breaks("the refused list describes")
def refused_change_has_no_type(facts: Facts) -> None:
    middle(_backlog(facts)["r"]["changes"])["type"] = None


@breaks("a retry saves")
def retry_gives_other_parents(facts: Facts) -> None:
    middle(_backlog(facts)["r"]["changes"])["parents"] = ["0" * 12]


@breaks("W13")
def retried_change_stays_listed(facts: Facts) -> None:
    backlog = _backlog(facts)
    middle(it for it in facts.log.ok("refused") if it["d"] == backlog["d"] and it["q"].get("last"))["r"] = backlog["r"]


@breaks("an unbroken stream names", "an unbroken stream tells")
def events_are_lost(facts: Facts) -> None:
    _seen(facts, "listen")
    facts.log.entries[:] = [it for it in facts.log.entries if (it["k"], it.get("d")) != ("events", "prober")]


@breaks("after sync the selected")
def sync_leaves_content_behind(facts: Facts) -> None:
    middle(_office_reads(facts))["r"]["held_heads"] = []


@breaks("a device shows its own")
def own_write_is_not_shown(facts: Facts) -> None:
    receipts = {it["r"]["id"] for it in _probes(facts) if it["d"] == "prober"}
    item = middle(it for it in during(facts, "get") if it["d"] == "prober" and it["q"]["o"] in receipts)["r"]
    item["heads"] = [item["id"]]


@breaks("an edit follows the live")
def deleted_object_is_edited(facts: Facts) -> None:
    _seen(facts, "drill")
    for entry in during(facts, "get"):
        entry["r"]["deleted"] = True


@breaks("what is not wanted")
def unwanted_object_is_present(facts: Facts) -> None:
    lists = [it for it in during(facts, "list") if it["d"] == "office"]
    middle(item for entry in lists for item in entry["r"]["objects"])["state"] = "present"


def _ask_after_a_read(facts: Facts, kind: str, **answer: object) -> None:
    """The office asks for what it has just shown as held, as the fresh device does at the end."""
    read = middle(_office_reads(facts))
    asked = middle(it for it in of_fresh(facts, kind) if it["q"]["o"] == read["q"]["o"])
    again(facts, asked, d="office", t0=read["t1"] + 0.001, t1=read["t1"] + 0.002, **answer)


@breaks("a held change can")
def held_payload_is_missing(facts: Facts) -> None:
    _ask_after_a_read(facts, "pay", st=409)


@breaks("a history reaches")
def history_stops_short(facts: Facts) -> None:
    _ask_after_a_read(facts, "hist", r={"changes": [], "next": None})


@breaks("R2 K6")
def revoked_device_lists_later_writes(facts: Facts) -> None:
    _seen(facts, "drill")
    middle(it for it in facts.log.of("grant") if (it["d"], it["s"]) == ("office", 1))["role"] = "none"
    facts.log.entries[:] = [it for it in facts.log.entries if (it["k"], it.get("d")) != ("get", "office")]


@breaks("a starter waits")
def starter_is_ready_without_the_holder(facts: Facts) -> None:
    _seen(facts, "waiting")["status"] = 200


@breaks("the status names")
def status_blames_another_node(facts: Facts) -> None:
    _seen(facts, "waiting")["holder"] = 99


@breaks("no loss is accepted")
def only_holder_is_retired(facts: Facts) -> None:
    _seen(facts, "only holder")["code"] = 0


@breaks("the loss of two")
def spaces_stay_open_after_two_losses(facts: Facts) -> None:
    _seen(facts, "two losses")["closed"] = 0


@breaks("a node without its folder")
def robbed_node_exits_as_if_all_were_well(facts: Facts) -> None:
    _seen(facts, "robbed")["code"] = 0


@breaks("two lost owners", "a device mends", "held content outlives", "a backup has all")
def witnesses_find_nothing(facts: Facts) -> None:
    _witness(facts, "rebuild")
    for entry in facts.log.of("witness"):
        entry["payloads"] = {}


@breaks("an accepted loss")
def accepted_loss_takes_more(facts: Facts) -> None:
    found = _witness(facts, "an accepted loss")["payloads"]
    del found[middle(found)]


@breaks("a backup has nothing")
def backup_invents_a_change(facts: Facts) -> None:
    _witness(facts, "rebuild")["payloads"]["0" * 12] = "sha:0"


@breaks("a rebuild undoes")
def revoked_device_is_a_member_again(facts: Facts) -> None:
    facts.log.of("members")[0]["listed"] = " ".join(device["id"] for device in facts.log.of("device"))


@breaks("a restored cluster lets")
def revoked_device_syncs_after_a_restore(facts: Facts) -> None:
    facts.log.of("knock")[0]["has_synced"] = True


@breaks("a restored cluster lets")
def lost_grant_comes_back(facts: Facts) -> None:
    facts.log.of("knock")[-1]["is_saved"] = True


@breaks("no space opens")
def unlisted_space_opens(facts: Facts) -> None:
    _seen(facts, "unlisted open")["code"] = 0


@breaks("a following backup")
def following_backup_is_three_seconds_behind(facts: Facts) -> None:
    entry = _seen(facts, "followed")
    del entry["found"][middle(it for it, time in entry["saved"].items() if time < entry["lost"] - 3)]
