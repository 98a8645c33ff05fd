//! The rule holds in every scope, and each flaw breaks it. `-- --nocapture` prints the counterexamples.

use std::{fmt::Debug, hash::Hash};

use stateright::{Checker, DiscoveryClassification, HasDiscoveries, Model};

use super::{
    Flaw, Rule, Scope,
    properties::barrier_finds_saved,
    steps::{Act::*, Step::*},
    world::{Disk, Id::*, World},
};
use crate::{Kept, Side};

/// The flaws that give no wrong answer, and leave sound owners waiting.
pub const STALLS: [Flaw; 2] = [Flaw::NobodyIsExcused, Flaw::NoSecondPledge];

fn explore(scope: Scope, flaw: Option<Flaw>) -> (impl Checker<Rule>, Option<String>) {
    first_failure(Rule { scope, flaw })
}

/// Visits every state, breadth first, or stops at the shortest way to break a property.
pub fn first_failure<M>(model: M) -> (impl Checker<M>, Option<String>)
where
    M: Model<State: Clone + PartialEq + Hash + Send + Sync, Action: Clone + PartialEq + Debug>
        + Debug
        + Send
        + Sync
        + 'static,
{
    let explored = model.checker().finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
    println!("{:?}: {} states", explored.model(), explored.unique_state_count());
    let is_failure = |name| matches!(explored.discovery_classification(name), DiscoveryClassification::Counterexample);
    let failure = explored.discoveries().into_iter().find(|(name, _)| is_failure(name));
    (explored, failure.map(|(name, path)| format!("not always \"{name}\": {:?}", path.into_actions())))
}

fn holds(scope: Scope) {
    let (explored, counterexample) = explore(scope, None);
    assert_eq!(counterexample, None);
    explored.assert_properties();
}

fn breaks(scope: Scope, flaw: Flaw) {
    println!("{flaw:?}: {}", explore(scope, Some(flaw)).1.expect("the flaw does no harm"));
}

/// This takes three rewinds and two different pledges, which no scope can afford. So its steps are written out.
#[test]
fn a_pledged_owner_firms_no_other_seal() {
    let unsealed = |pledge| Disk { kept: Kept { pledge, ..Kept::default() }, ..Disk::default() };
    let seal_that_is_taken_back = |partner, side, third| {
        let pledges = [Now(A, PledgesTo, partner), Now(partner, PledgesTo, A), Now(A, IsReadBy, partner)];
        let seal = [Advance(A), Now(A, Overtakes, third), Now(A, IsReadBy, third), Now(third, Overtakes, D)];
        let read_and_rewind = [Now(third, IsReadBy, D), Rewind(A, unsealed(Some(side))), Now(partner, IsReadBy, A)];
        [&pledges[..], &seal, &read_and_rewind].concat()
    };
    let rewind_of_c = [Rewind(C, unsealed(None)), Now(A, IsReadBy, C), Now(B, IsReadBy, C)];
    let release =
        [Now(C, IsReadBy, A), Now(C, IsReadBy, B), Now(A, Answers, B), Now(B, Answers, A), Now(A, Answers, B)];
    let (first, second) = (seal_that_is_taken_back(B, Side::First, C), seal_that_is_taken_back(C, Side::Second, B));
    let steps = [&first[..], &rewind_of_c, &release, &second, &[Now(B, Saves, D)]].concat();
    for flaw in [None, Some(Flaw::PledgedOwnerFirmsSeal)] {
        let rule = Rule { scope: Scope::NewOwner, flaw };
        let world = steps.iter().fold(World::default(), |world, step| rule.next_state(&world, *step).unwrap_or(world));
        assert_eq!(barrier_finds_saved(&rule, &world), flaw.is_none());
    }
}

macro_rules! tests {
    ($($name:ident: $check:expr,)*) => {$(
        #[test]
        fn $name() {
            $check
        }
    )*};
}

tests! {
    the_rule_holds_with_rival_pledges: holds(Scope::Rivals),
    the_rule_holds_however_partners_restart: holds(Scope::Partners),
    the_rule_holds_with_late_messages: holds(Scope::LateMessages),
    the_rule_holds_with_a_payload: holds(Scope::Payload),
    the_rule_holds_beside_a_full_disk: holds(Scope::FullDisk),
    the_rule_holds_through_a_change_of_owners: holds(Scope::NewOwner),
    the_rule_holds_while_a_dead_owner_is_replaced: holds(Scope::DeadOwnerReplaced),

    one_peer_is_not_enough: breaks(Scope::Partners, Flaw::OnePeerIsEnough),
    a_starter_answers_no_device: breaks(Scope::Payload, Flaw::AnswersWhileStarting),
    a_note_comes_after_a_read: breaks(Scope::Partners, Flaw::NoteWithoutReading),
    only_a_whole_owner_earns_a_note: breaks(Scope::Partners, Flaw::StarterEarnsNote),
    a_pledge_shuts_the_third_out: breaks(Scope::Partners, Flaw::PledgeDoesNotBind),
    a_starter_adopts_its_pledge: breaks(Scope::Partners, Flaw::PledgeNotAdopted),
    a_starter_asks_before_it_acknowledges: breaks(Scope::Partners, Flaw::AcknowledgesWhileAsking),
    a_rival_note_counts_for_nothing: breaks(Scope::Rivals, Flaw::RivalNoteCounts),
    a_starter_erases_unconfirmed_notes: breaks(Scope::Partners, Flaw::OwnNotesKept),
    a_release_erases_the_note_first: breaks(Scope::Partners, Flaw::PledgeErasedFirst),
    only_an_answer_erases_anything: breaks(Scope::LateMessages, Flaw::AnyWordAnswers),
    a_starter_waits_for_payloads: breaks(Scope::Payload, Flaw::WholeWithoutPayloads),
    a_note_needs_a_pledge_in_return: breaks(Scope::Payload, Flaw::NoteWithoutPledge),
    a_release_waits_for_the_thirds_payloads: breaks(Scope::Payload, Flaw::ReleaseWithoutPayloads),
    a_partners_read_alone_excuses_nobody: breaks(Scope::FullDisk, Flaw::ReleaseOnPartnersWord),
    the_thirds_word_alone_excuses_nobody: breaks(Scope::FullDisk, Flaw::ReleaseOnThirdsWord),
    an_answer_about_an_earlier_boot_excuses_nobody: breaks(Scope::FullDisk, Flaw::EarlierAnswerExcuses),
    the_third_answers_only_once_no_earlier_boot_can_reach_it: breaks(Scope::FullDisk, Flaw::EarlierBootIsHeard),
    partners_are_released_together: breaks(Scope::Payload, Flaw::HolderReleasedFirst),
    a_pledged_owner_saves_nothing_without_its_payload: breaks(Scope::Payload, Flaw::RecordBeforePayload),
    a_pledged_owner_acknowledges_nothing_without_its_payload: breaks(Scope::Payload, Flaw::AcknowledgesWithoutPayload),
    a_starter_heeds_a_pledge_to_it: breaks(Scope::Payload, Flaw::PartnersPledgeIgnored),
    a_full_disk_is_excused_from_reading: breaks(Scope::FullDisk, Flaw::NobodyIsExcused),
    a_withdrawn_pledge_can_be_given_again: breaks(Scope::Partners, Flaw::NoSecondPledge),
    a_pledged_owner_does_not_seal_alone: breaks(Scope::NewOwner, Flaw::SealsAlone),
    a_note_covers_one_set_of_owners: breaks(Scope::DeadOwnerReplaced, Flaw::NoteOutlivesOwners),
    a_new_owner_reads_two_sealed_logs_first: breaks(Scope::NewOwner, Flaw::NewOwnerVotesAtOnce),
    one_seal_can_be_forgotten: breaks(Scope::NewOwner, Flaw::FirstSealCounts),
}
