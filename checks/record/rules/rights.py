"""What grants and revocations allow, whichever admin has made them."""

from rules.facts import Facts
from rules.log import NEVER
from rules.verdict import Verdict


def _is_in_first_batch(facts: Facts, change_id: str) -> bool:
    change = facts.changes.all[change_id]
    root = (change.object_id,)
    if facts.saved_before(change.object_id, facts.changes.made_at(change_id)):
        return False
    if change.parents == root or len(change.parents) != 1:
        return change.parents == root
    parent, call = facts.changes.all.get(change.parents[0]), facts.wrote.get(change_id)
    is_of_one_call = facts.wrote.get(change.parents[0], call) is call
    return bool(parent and parent.parents == root and parent.author == change.author and is_of_one_call)


def check(facts: Facts, rule: Verdict) -> None:
    changes, log, saved = facts.changes, facts.log, facts.kept | facts.ever_saved.keys()
    for change_id in saved & changes.all.keys():
        change, made = changes.all[change_id], changes.made_at(change_id)
        if change.kind == "root" or not (kind := facts.type.get(change.object_id)):
            continue
        grants = facts.grants[change.author, facts.space[change.object_id]]
        grants = log.in_force(grants, made, facts.ever_saved.get(change_id, NEVER))
        is_allowed = any(
            kind in it["write"] or (kind in it["create"] and _is_in_first_batch(facts, change_id)) for it in grants
        )
        rule("R2 R7 R8 K6 nothing is saved beyond a grant", is_allowed, None, change_id, kind, change, made - log.zero)
    revoked = {grant["d"] for grant in log.of("grant") if grant["role"] == "none"}
    for entry, object_id, item in facts.sights:
        if not item or entry["d"] not in revoked:
            continue
        grants = log.in_force(facts.grants[entry["d"], entry["s"]], entry["t0"], entry["t1"])
        if grants and all(grant["role"] == "none" for grant in grants):
            others = [it for it in item.get("heads", ()) if it in changes.all and changes.all[it].author != entry["d"]]
            is_old = all(changes.made_at(head) <= grants[0]["t1"] for head in others)
            rule("R2 K6 a revoked device gets nothing later", is_old, entry, object_id)
    for object_id, ids in changes.of.items():
        if facts.type.get(object_id) == "sign":
            puts = [it for it in ids if it != object_id and it in saved]
            rule("R9 one put of a create-only name is saved", len(puts) <= 1, None, object_id, puts)
