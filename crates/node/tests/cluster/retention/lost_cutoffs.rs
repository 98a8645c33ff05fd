//! What a cutoff may delete when a device brings it back.

use instep_model::{Extension, Payload};
use instep_node::{AdminReply, AdminRequest};
use instep_rules::Safeguard;
use instep_wire::{Record, Verdict};

use super::{GIVE_IT_UP, Operator, expire, keep, photo};
use crate::{
    claims::edit_after,
    client::{child, writer},
    network::{admin, key, seconds},
};

/// A space with one due object, and a cutoff of it that only a device has.
struct Loss {
    operator: Operator,
    object: Record,
    cutoff: Record,
}

impl Loss {
    fn new() -> Self {
        let mut operator = Operator::new();
        operator.cluster.run(seconds(5));
        let object = operator.object(photo().in_period(250));
        assert_eq!([operator.offer(&keep(1000)), operator.offer_as(&writer(), &object)], [Verdict::Saved; 2]);
        operator.cluster.agree(operator.space);
        let cutoff = edit_after(&operator.last_edit, &expire(2000, Some(900)));
        Self { operator, object, cutoff }
    }

    /// With the cutoff's seal, which a later time has ended so that the period takes writes.
    fn with_seal() -> Self {
        let mut loss = Self::new();
        let digests = vec![(250, loss.operator.cluster.node(0).store().digest(loss.operator.space, &loss.object.ty))];
        for edit in [Extension::Seal { ty: photo(), now_ms: 1999, end_ms: 900, digests }, expire(3000, None)] {
            assert_eq!(loss.operator.offer(&edit), Verdict::Saved);
        }
        loss
    }

    fn edit(&self) -> Record {
        child(&writer(), &self.object, Payload::Inline("edited".into()))
    }

    /// The verdict on a second offer, since the first only has the periods frozen.
    fn bring_back(&mut self) -> Verdict {
        self.operator.offer_as(&writer(), &self.cutoff);
        self.operator.cluster.run(seconds(2));
        self.operator.offer_as(&writer(), &self.cutoff)
    }
}

#[test]
fn a_lost_cutoff_comes_back_at_a_restarted_owner_unless_a_period_differs_from_its_seal() {
    for is_edited in [false, true] {
        let mut loss = Loss::with_seal();
        if is_edited {
            assert_eq!(loss.operator.offer_as(&writer(), &loss.edit()), Verdict::Saved);
        }
        loss.operator.cluster.stop(0);
        loss.operator.cluster.start(0);
        loss.operator.cluster.until_ready();
        assert_eq!(loss.bring_back(), if is_edited { GIVE_IT_UP } else { Verdict::Saved });
        assert_eq!(loss.operator.cluster.agree(loss.operator.space), u64::from(is_edited));
    }
}

#[test]
fn without_a_seal_it_takes_sources_from_before_the_cutoff_and_no_write_since() {
    for (as_of_ms, is_edited, verdict) in
        [(1900, false, Verdict::Saved), (1900, true, GIVE_IT_UP), (2100, false, GIVE_IT_UP)]
    {
        let mut loss = Loss::new();
        let (space, cluster) = (loss.operator.space, &mut loss.operator.cluster);
        let close = AdminRequest::Restore { close: vec![space], lacking: Vec::new(), unconfirmed: Vec::new() };
        let conn = cluster.connect(0, admin().id());
        cluster.send(conn, instep_wire::encode(&instep_wire::ToNode::Admin(instep_wire::encode(&close))));
        cluster.until("it is closed", seconds(2), |it| (0..3).all(|node| it.status(node).closure.closes(&space)));
        let reply = cluster.ask(0, &admin(), &AdminRequest::RestoredAsOf([(space, as_of_ms)].into()));
        assert!(matches!(reply, AdminReply::Status(_)));
        cluster.open();
        if is_edited {
            assert_eq!(loss.operator.offer_as(&writer(), &loss.edit()), Verdict::Saved);
        }
        assert_eq!(loss.bring_back(), verdict);
    }
}

#[test]
fn a_lost_cutoff_waits_for_an_absent_owner_and_spares_the_edit_that_this_has() {
    let mut loss = Loss::with_seal();
    let (space, edit) = (loss.operator.space, loss.edit());
    loss.operator.cluster.crash_with(&writer(), 2, space, &edit);
    assert_eq!(loss.bring_back(), Verdict::Contested);
    loss.operator.cluster.start(2);
    loss.operator.cluster.until_ready();
    assert_eq!(loss.bring_back(), GIVE_IT_UP);
    assert!(loss.operator.cluster.shows(0, space, &edit));
}

#[test]
fn no_owner_logs_an_edit_of_an_old_object_while_another_judges_its_lost_cutoff() {
    let mut loss = Loss::with_seal();
    assert_eq!(loss.operator.offer_as(&writer(), &loss.cutoff), Verdict::Contested);
    loss.operator.cluster.run(seconds(1));
    loss.operator.node = 1;
    let young = loss.operator.object(photo().in_period(9000));
    assert_eq!(loss.operator.offer_as(&writer(), &young), Verdict::Saved);
    assert_eq!(loss.operator.offer_as(&writer(), &loss.edit()), Verdict::Contested);
    // The cutoff's device has gone away.
    loss.operator.cluster.run(seconds(62));
    assert_eq!(loss.operator.offer_as(&writer(), &loss.edit()), Verdict::Saved);
}

#[test]
fn a_revocation_behind_a_cutoff_that_waits_long_closes_the_space_and_is_not_given_up() {
    let mut loss = Loss::with_seal();
    let Loss { operator, cutoff, .. } = &mut loss;
    let space = operator.space;
    operator.cluster.stop_for_long(2);
    let revocation = operator.cluster.client.set_role(space, &key(9), None);
    let lost = [cutoff.clone(), child(&admin(), cutoff, revocation.change.payload.clone())];
    let conn = operator.connect(&writer());
    operator.cluster.offer_on(conn, space, &lost);
    operator.cluster.run(seconds(1));
    assert_eq!(operator.cluster.verdict(conn, &lost[1]), Some(Verdict::Contested));
    assert_eq!(operator.safeguards(), [Safeguard::Limit { device: key(9).id(), grant: None }]);
    assert_eq!(operator.offer_as(&admin(), &revocation), Verdict::Saved);
    operator.cluster.open();
    assert_eq!(operator.offer_as(&writer(), &lost[0]), Verdict::Contested);
}
