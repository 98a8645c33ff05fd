//! Which rules, cutoffs and periods an owner takes. Its clock starts at 1970 here.

mod lost_cutoffs;

use instep_model::{
    Change, Extension, Heads, Members, Payload, RetentionRule, Role, Root, SecretKey, SpaceId, TypeName,
    limits::TYPES_PER_SPACE,
};
use instep_node::{AdminReply, AdminRequest};
use instep_rules::Safeguard;
use instep_wire::{ConnId, Record, Refusal, Verdict};

use crate::{
    claims::edit_after,
    client::{child, first, first_put, writer},
    network::{Cluster, admin, key, seconds},
};

struct Operator {
    cluster: Cluster,
    space: SpaceId,
    last_edit: Record,
    /// The one that it offers to.
    node: usize,
}

fn photo() -> TypeName {
    "photo".parse().unwrap()
}

fn keep(keep_ms: u64) -> Extension {
    let rule = Some(RetentionRule { keep_ms, since_ms: 0, even_if_edited: false });
    Extension::Retain { ty: photo(), rule, replaces: Vec::new() }
}

fn expire(now_ms: u64, cutoff_ms: Option<u64>) -> Extension {
    Extension::Expire { ty: photo(), now_ms, cutoff_ms }
}

fn seal(now_ms: u64, end_ms: u64) -> Extension {
    Extension::Seal { ty: photo(), now_ms, end_ms, digests: Vec::new() }
}

impl Operator {
    fn new() -> Self {
        let mut cluster = Cluster::new(3);
        let space = cluster.create_space("depot");
        let last_edit = cluster.client.set_role(space, &key(9), Some(Role::Reader));
        cluster.save(0, space, std::slice::from_ref(&last_edit));
        Self { cluster, space, last_edit, node: 0 }
    }

    fn offer(&mut self, edit: &Extension) -> Verdict {
        self.offer_as(&admin(), &edit_after(&self.last_edit, edit))
    }

    fn connect(&mut self, sender: &SecretKey) -> ConnId {
        self.cluster.connect(self.node, sender.id())
    }

    fn offer_as(&mut self, sender: &SecretKey, record: &Record) -> Verdict {
        let conn = self.connect(sender);
        self.cluster.offer_on(conn, self.space, std::slice::from_ref(record));
        self.cluster.until("the verdict", seconds(5), |it| it.verdict(conn, record).is_some());
        self.cluster.verdict(conn, record).unwrap()
    }

    fn safeguards(&mut self) -> Vec<Safeguard> {
        let AdminReply::Safeguards(mut lacking) = self.cluster.ask(0, &admin(), &AdminRequest::Safeguards) else {
            panic!("no safeguards");
        };
        assert_eq!(self.cluster.status(0).closure.closes(&self.space), !lacking.is_empty());
        lacking.remove(&self.space).unwrap_or_default()
    }

    fn named(&self, name: &str) -> Record {
        first_put(self.space, "photo", name, "{}")
    }

    fn object(&self, ty: TypeName) -> Record {
        // One nonce in two periods would be the repeat of a keyed write.
        let nonce = u128::from(ty.period_end_ms()).to_be_bytes();
        let root = Root { space: self.space, ty, author: writer().id(), nonce };
        first(&writer(), &root, Payload::Inline("".into()))
    }
}

#[test]
fn a_cutoff_is_refused_if_its_signers_clock_is_ahead_or_the_rule_has_been_lengthened() {
    let mut operator = Operator::new();
    assert_eq!(operator.offer(&expire(2, Some(1))), Verdict::Refused(Refusal::NotDue));
    assert_eq!(operator.offer(&keep(1000)), Verdict::Saved);
    assert_eq!(operator.offer(&expire(50_000, Some(1000))), Verdict::Refused(Refusal::AheadOfClock));
    operator.cluster.run(seconds(5));
    assert_eq!(operator.offer(&expire(2000, Some(1000))), Verdict::Saved);
    assert_eq!(operator.offer(&keep(4000)), Verdict::Saved);
    assert_eq!(operator.offer(&expire(5000, Some(2000))), Verdict::Refused(Refusal::NotDue));
}

#[test]
fn the_present_period_and_the_next_are_admitted_although_wrong_clocks_have_filled_the_limit_on_types() {
    const PERIOD_MS: u64 = 1_000_000;
    let mut operator = Operator::new();
    assert_eq!(operator.offer(&keep(4 * PERIOD_MS)), Verdict::Saved);
    let in_period = |number| operator.object(photo().in_period(number * PERIOD_MS));
    let (far, near) = (Vec::from_iter((10..).take(TYPES_PER_SPACE).map(in_period)), [1, 2, 3].map(in_period));
    operator.cluster.save(0, operator.space, &far);
    let verdicts = operator.cluster.decide(0, operator.space, &near);
    assert_eq!(verdicts, [Verdict::Saved, Verdict::Saved, Verdict::Refused(Refusal::TooManyTypes)]);
    assert_eq!(operator.offer_as(&writer(), &operator.object("invoice".parse().unwrap())), Verdict::Saved);
}

#[test]
fn a_type_with_named_objects_gets_no_retention_on_a_restarted_or_refilled_owner_either() {
    let mut operator = Operator::new();
    let record = operator.named("WO-1");
    operator.cluster.save(0, operator.space, &[record]);
    for harm in [Cluster::stop, Cluster::wipe] {
        operator.cluster.agree(operator.space);
        harm(&mut operator.cluster, 0);
        operator.cluster.start(0);
        operator.cluster.until_ready();
        assert_eq!(operator.offer(&keep(1000)), Verdict::Refused(Refusal::Named));
    }
}

const GIVE_IT_UP: Verdict = Verdict::Refused(Refusal::NotPermitted);

#[test]
fn a_device_brings_back_a_cutoff_only_once_it_deletes_nothing_more() {
    for period_end_ms in [0, 250] {
        let mut operator = Operator::new();
        operator.cluster.run(seconds(5));
        let object = operator.object(photo().in_period(period_end_ms));
        assert_eq!(operator.offer_as(&writer(), &object), Verdict::Saved);
        let [rule, cutoff] = [keep(1000), expire(2000, Some(1000))].map(|it| edit_after(&operator.last_edit, &it));
        assert_eq!(operator.offer_as(&writer(), &cutoff), GIVE_IT_UP);
        let lost_seal = edit_after(&operator.last_edit, &seal(1999, 1000));
        assert_eq!(operator.offer_as(&writer(), &lost_seal), Verdict::Saved, "a seal deletes nothing");
        assert_eq!(operator.offer_as(&writer(), &rule), Verdict::Saved);
        assert_eq!(operator.offer_as(&writer(), &cutoff), GIVE_IT_UP);
        assert_eq!(operator.cluster.agree(operator.space), 1);

        // It does no harm once it has been signed afresh, whatever the rule is.
        assert_eq!(operator.offer(&expire(3000, Some(1000))), Verdict::Saved);
        assert_eq!(operator.offer(&keep(9000)), Verdict::Saved);
        assert_eq!(operator.offer_as(&writer(), &cutoff), Verdict::Saved);
    }
}

#[test]
fn a_revocation_and_a_lift_behind_a_refused_cutoff_close_the_space_until_they_are_signed_afresh() {
    let mut operator = Operator::new();
    let space = operator.space;
    operator.cluster.run(seconds(5));
    assert_eq!(operator.offer(&keep(9000)), Verdict::Saved);
    let lift = Extension::Retain { ty: photo(), rule: None, replaces: Vec::new() };
    let revocation = operator.cluster.client.set_role(space, &key(9), None);
    let cutoff = edit_after(&operator.last_edit, &expire(2000, Some(1000)));
    let lost_lift = edit_after(&cutoff, &lift);
    let shown = [child(&admin(), &lost_lift, revocation.change.payload.clone()), lost_lift];
    let come_back = |operator: &mut Operator| {
        operator.cluster.offer_as(&writer(), 0, space, &shown);
        (operator.offer_as(&writer(), &cutoff), operator.safeguards())
    };

    let limit = Safeguard::Limit { device: key(9).id(), grant: None };
    let both = vec![limit.clone(), Safeguard::Keep { ty: photo(), rule: None }];
    assert_eq!(come_back(&mut operator), (Verdict::Unavailable, both));
    assert_eq!(operator.offer(&lift), Verdict::Saved);
    operator.cluster.open();
    assert_eq!(come_back(&mut operator), (Verdict::Unavailable, vec![limit]));
    assert_eq!(operator.offer_as(&admin(), &revocation), Verdict::Saved);
    operator.cluster.open();
    assert_eq!(come_back(&mut operator), (GIVE_IT_UP, Vec::new()));
}

#[test]
fn a_label_and_stricter_rules_behind_a_refused_cutoff_close_the_space_until_they_are_signed_afresh() {
    let Extension::Retain { rule, .. } = keep(5000) else { unreachable!() };
    let first_rule = |ty: &str| Extension::Retain { ty: ty.parse().unwrap(), rule, replaces: Vec::new() };
    let label = Extension::Label(vec![(key(9).id(), "Van 3".into())]);
    // The type `order` has a named object, and so could not be given its rule.
    for (setting, closes) in [(label, true), (first_rule("note"), true), (first_rule("order"), false)] {
        let mut operator = Operator::new();
        let space = operator.space;
        operator.cluster.run(seconds(5));
        assert_eq!(operator.offer(&keep(9000)), Verdict::Saved);
        operator.cluster.save(0, space, &[first_put(space, "order", "WO-1", "{}")]);
        let cutoff = edit_after(&operator.last_edit, &expire(2000, Some(1000)));
        let lost = edit_after(&cutoff, &setting);
        let come_back = |operator: &mut Operator| {
            operator.cluster.offer_as(&writer(), 0, space, std::slice::from_ref(&lost));
            (operator.offer_as(&writer(), &cutoff), operator.safeguards())
        };
        if closes {
            let (verdict, safeguards) = come_back(&mut operator);
            assert_eq!(verdict, Verdict::Unavailable);
            assert!(safeguards.contains(&Safeguard::edit(&lost.change)));
            assert_eq!(operator.offer(&setting), Verdict::Saved);
            operator.cluster.open();
        }
        assert_eq!(come_back(&mut operator), (GIVE_IT_UP, Vec::new()));
    }
}

#[test]
fn a_lost_promotion_takes_effect_although_the_grant_before_it_was_copied_first() {
    for has_expired_again in [false, true] {
        let mut operator = Operator::new();
        let (space, crew) = (operator.space, key(20));
        operator.cluster.run(seconds(5));
        let cutoff = edit_after(&operator.last_edit, &expire(2000, Some(1000)));
        let [mut lost, mut copied] = [(); 2].map(|()| Members::new(space, admin().id()));
        let mut edits = vec![cutoff.clone()];
        for role in [Role::Reader, Role::Writer] {
            let edit = child(&admin(), &edits[edits.len() - 1], lost.edits(&[crew.id()], Some(role))[0].payload());
            lost.apply(&edit.change);
            edits.push(edit.clone());
            let (first_lacking, last_verdict) = if has_expired_again && role == Role::Writer {
                assert_eq!(
                    [operator.offer(&keep(1000)), operator.offer(&expire(3000, Some(1000)))],
                    [Verdict::Saved; 2]
                );
                operator.cluster.save(0, space, &edits[..2]);
                (&edit, Verdict::Saved)
            } else {
                operator.cluster.offer_as(&crew, 0, space, &edits[1..]);
                (&cutoff, GIVE_IT_UP)
            };
            assert_eq!(operator.offer_as(&crew, first_lacking), Verdict::Unavailable);

            let shown = Vec::from_iter(operator.safeguards().into_iter().filter_map(|safeguard| match safeguard {
                Safeguard::Edit(body) => copied.signed_edit(&body),
                _ => None,
            }));
            assert_eq!(Safeguard::to_copy(&copied, &Vec::from_iter(&shown)), [&edit.change]);
            for (kind, payload) in copied.copy(&edit.change) {
                let parents = Heads::one(operator.last_edit.change.id());
                let change = Change::sign(&admin(), copied.tree(), parents, 0, kind, payload).unwrap();
                copied.apply(&change);
                assert_eq!(operator.offer_as(&admin(), &Record { change, ..edit.clone() }), Verdict::Saved);
            }
            operator.cluster.open();
            assert_eq!(operator.offer_as(&crew, first_lacking), last_verdict);
            assert_eq!(copied.role(&crew.id()), Some(role));
        }
        let order = operator.cluster.client.create(&crew, space, 10);
        assert_eq!(operator.offer_as(&crew, &order), Verdict::Saved);
    }
}

#[test]
fn a_grant_that_an_admin_has_only_shown_is_not_signed_afresh_once_that_is_revoked() {
    let mut operator = Operator::new();
    let space = operator.space;
    operator.cluster.run(seconds(5));
    let roles = [(9, Some(Role::Admin)), (9, None)];
    let [promotion, revocation] =
        roles.map(|(device, role)| operator.cluster.client.set_role(space, &key(device), role));
    let cutoff = edit_after(&promotion, &expire(2000, Some(1000)));
    assert_eq!(operator.offer_as(&admin(), &promotion), Verdict::Saved);
    let grant = Members::new(space, admin().id()).edits(&[key(20).id()], Some(Role::Writer));
    operator.offer_as(&key(9), &child(&key(9), &cutoff, grant[0].payload()));
    assert_eq!(operator.offer_as(&admin(), &revocation), Verdict::Saved);
    assert_eq!((operator.offer_as(&key(9), &cutoff), operator.safeguards()), (GIVE_IT_UP, Vec::new()));
}

#[test]
fn a_device_gives_up_no_edits_if_the_node_could_not_keep_all_that_it_has_shown() {
    let mut operator = Operator::new();
    let space = operator.space;
    operator.cluster.run(seconds(5));
    let cutoff = edit_after(&operator.last_edit, &expire(2000, Some(1000)));
    let revocation = operator.cluster.client.set_role(space, &key(9), None).change.payload.clone();
    let filler =
        (0..2100_u32).map(|number| Payload::Inline([[0xff; 4], number.to_be_bytes()].concat().repeat(500).into()));
    let conn = operator.cluster.connect(0, writer().id());
    for payload in filler.chain([revocation]) {
        operator.cluster.offer_on(conn, space, &[child(&admin(), &cutoff, payload)]);
    }
    for safeguards in [vec![Safeguard::Unread], Vec::new()] {
        operator.cluster.offer_on(conn, space, std::slice::from_ref(&cutoff));
        operator.cluster.run(seconds(2));
        assert_eq!(operator.cluster.verdict(conn, &cutoff), Some(Verdict::Unavailable));
        assert_eq!(operator.safeguards(), safeguards);
        operator.cluster.open();
    }
}

#[test]
fn neither_a_cutoff_nor_what_would_spare_its_objects_is_saved_while_an_absent_owner_may_hold_the_other() {
    let cutoff = expire(2000, Some(1000));
    for sparing in [keep(9000), expire(2001, None)] {
        for (hidden, later) in [(&cutoff, &sparing), (&sparing, &cutoff)] {
            let mut operator = Operator::new();
            operator.cluster.run(seconds(5));
            assert_eq!([operator.offer(&keep(1000)), operator.offer(&seal(2000, 1000))], [Verdict::Saved; 2]);
            operator.cluster.crash_with(&admin(), 0, operator.space, &edit_after(&operator.last_edit, hidden));
            for node in [1, 2] {
                operator.node = node;
                assert_eq!(operator.offer(later), Verdict::Contested);
            }
            assert_eq!(operator.offer_as(&writer(), &operator.object(photo().in_period(9000))), Verdict::Saved);
            let of_another_type = Extension::Retain { ty: "log".parse().unwrap(), rule: None, replaces: Vec::new() };
            assert_eq!(operator.offer(&of_another_type), Verdict::Saved);

            operator.cluster.start(0);
            operator.cluster.until_ready();
            operator.cluster.run(seconds(2));
            let verdict = if *later == cutoff { Verdict::Refused(Refusal::NotDue) } else { Verdict::Saved };
            assert_eq!(operator.offer(later), verdict);
        }
    }
}

#[test]
fn no_device_brings_back_a_time_that_is_ahead_and_only_a_full_writer_a_name_beside_a_rule() {
    let mut operator = Operator::new();
    assert_eq!(operator.offer(&keep(1000)), Verdict::Saved);
    let (far, named) = (edit_after(&operator.last_edit, &expire(u64::MAX, None)), operator.named("WO-1"));
    assert_eq!(operator.offer_as(&writer(), &far), Verdict::Unavailable);
    assert_eq!(operator.offer_as(&key(9), &named), Verdict::Refused(Refusal::Named));
    let promotion = operator.cluster.client.set_role(operator.space, &key(9), Some(Role::Writer));
    assert_eq!(operator.offer_as(&admin(), &promotion), Verdict::Saved);
    assert_eq!(operator.offer_as(&key(9), &named), Verdict::Saved);
}

#[test]
fn a_write_to_a_sealed_period_waits_and_once_it_is_saved_the_cutoff_of_that_seal_is_refused() {
    for ending in [expire(2001, None), keep(1500)] {
        let mut operator = Operator::new();
        operator.cluster.run(seconds(5));
        let [old, young] = [1000, 1250].map(|end_ms| operator.object(photo().in_period(end_ms)));
        assert_eq!(operator.offer(&keep(1000)), Verdict::Saved);
        assert_eq!(operator.offer(&seal(2000, 1250)), Verdict::Refused(Refusal::NotDue));
        assert_eq!(operator.offer(&seal(2000, 1000)), Verdict::Saved);
        assert_eq!(operator.offer_as(&writer(), &old), Verdict::Contested);
        assert_eq!(operator.offer_as(&writer(), &young), Verdict::Saved);

        assert_eq!(operator.offer(&ending), Verdict::Saved);
        assert_eq!(operator.offer_as(&writer(), &old), Verdict::Saved);
        assert_eq!(operator.offer(&expire(2001, Some(1000))), Verdict::Refused(Refusal::NotDue));

        assert_eq!(operator.offer(&seal(3000, 1000)), Verdict::Saved);
        assert_eq!(operator.offer(&expire(3001, Some(1000))), Verdict::Saved);
        assert_eq!(operator.cluster.agree(operator.space), 1);
    }
}

#[test]
fn a_lifted_type_takes_names_only_if_no_absent_owner_can_hold_a_cutoff() {
    for (lifted_ms, verdict) in [(999, Verdict::Saved), (1000, Verdict::Refused(Refusal::Named))] {
        let mut operator = Operator::new();
        operator.cluster.run(seconds(2));
        let lift = Extension::Retain { ty: photo(), rule: None, replaces: Vec::new() };
        for edit in [keep(1000), expire(lifted_ms, None), lift] {
            assert_eq!(operator.offer(&edit), Verdict::Saved);
        }
        assert_eq!(operator.offer_as(&writer(), &operator.named("WO-1")), verdict);
    }
}

#[test]
fn a_type_expires_once_the_named_object_beside_its_rule_is_erased() {
    let mut operator = Operator::new();
    operator.cluster.run(seconds(5));
    assert_eq!(operator.offer(&keep(1000)), Verdict::Saved);
    let named = operator.named("WO-1");
    let change = Change::purge(&admin(), &named.root(operator.space).unwrap()).unwrap();
    assert_eq!(operator.offer_as(&admin(), &named), Verdict::Saved);
    assert_eq!(operator.offer(&expire(2000, Some(1000))), Verdict::Refused(Refusal::Named));
    assert_eq!(operator.offer_as(&admin(), &Record { ty: photo(), nonce: None, change }), Verdict::Saved);
    assert_eq!(operator.offer(&expire(2000, Some(1000))), Verdict::Saved, "the type expires");
}
