//! Which rules, cutoffs and periods an owner takes. Its clock starts at 1970 here.

use instep_model::{
    Change, Extension, Heads, Kind, Mark, Payload, RetentionRule, Role, Root, SpaceId, TypeName, Unsigned,
    limits::TYPES_PER_SPACE,
};
use instep_wire::{Record, Refusal, Verdict};

use crate::{
    client::{first, writer},
    network::{Cluster, admin, key, seconds},
};

struct Operator {
    cluster: Cluster,
    space: SpaceId,
    last_edit: Record,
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

impl Operator {
    fn new() -> Self {
        let mut cluster = Cluster::new(3);
        let space = cluster.create_space("depot");
        let last_edit = cluster.client.set_role(space, &key(9), Some(Role::Reader));
        cluster.save(0, space, std::slice::from_ref(&last_edit));
        Self { cluster, space, last_edit }
    }

    fn offer(&mut self, edit: &Extension) -> Verdict {
        let (tree, parents) = (self.last_edit.change.tree(), Heads::one(self.last_edit.change.id()));
        let change = Change::sign(&admin(), tree, parents, 0, Kind::Extension, edit.payload()).unwrap();
        let record = Record { ty: TypeName::members(), nonce: None, change };
        let conn = self.cluster.offer_as(&admin(), 0, self.space, std::slice::from_ref(&record));
        self.cluster.until("the verdict", seconds(5), |it| it.verdict(conn, &record).is_some());
        self.cluster.verdict(conn, &record).unwrap()
    }

    fn object(&self, ty: TypeName) -> Record {
        let root = Root { space: self.space, ty, author: writer().id(), nonce: [0; 16] };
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
}

#[test]
fn a_type_with_named_objects_gets_no_retention_on_a_restarted_or_refilled_owner_either() {
    let mut operator = Operator::new();
    let name = "WO-1".parse().unwrap();
    let root = Root::named(operator.space, photo(), &name);
    let (tree, mark, payload) = (root.id(), Some(Mark::Name(name)), Payload::Inline("{}".into()));
    let put = Unsigned { tree, parents: Heads::one(tree.as_change()), time_ms: 0, kind: Kind::Patch, mark, payload };
    let record = Record { ty: photo(), nonce: Some(root.nonce), change: put.sign(&writer()).unwrap() };
    operator.cluster.save(0, operator.space, &[record]);
    for harm in [Cluster::stop, Cluster::wipe] {
        operator.cluster.agree(operator.space);
        harm(&mut operator.cluster, 0);
        operator.cluster.start(0);
        operator.cluster.until_ready();
        assert_eq!(operator.offer(&keep(1000)), Verdict::Refused(Refusal::Named));
    }
}
