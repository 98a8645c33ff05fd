//! The rule holds in every scope, and each flaw breaks it. `-- --nocapture` prints the counterexamples.

use instep_rules::{Flaw, Rule, Scope};
use stateright::{Checker, DiscoveryClassification};

fn holds(scope: Scope) {
    let explored = Rule { scope, flaw: None }.explore();
    println!("{scope:?}: {} states", explored.unique_state_count());
    assert_eq!(counterexample(&explored), None);
    explored.assert_properties();
}

fn breaks(scope: Scope, flaw: Flaw) {
    let found = counterexample(&Rule { scope, flaw: Some(flaw) }.explore());
    println!("{flaw:?}: {}", found.expect("the flaw does no harm"));
}

fn counterexample(explored: &impl Checker<Rule>) -> Option<String> {
    let is_failure = |name| matches!(explored.discovery_classification(name), DiscoveryClassification::Counterexample);
    let (name, path) = explored.discoveries().into_iter().find(|(name, _)| is_failure(name))?;
    Some(format!("not always \"{name}\": {:?}", path.into_actions()))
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
    the_rule_holds_whoever_pledges: holds(Scope::Pledges),
    the_rule_holds_with_late_messages: holds(Scope::LateMessages),
    the_rule_holds_with_a_payload: holds(Scope::Payload),
    the_rule_holds_through_a_change_of_owners: holds(Scope::NewOwner),
    restarts_go_on_beside_a_dead_owner: holds(Scope::DeadOwner),
    restarts_go_on_while_a_dead_owner_is_replaced: holds(Scope::DeadOwnerReplaced),

    one_peer_is_not_enough: breaks(Scope::Pledges, Flaw::OnePeerIsEnough),
    a_pledge_comes_before_the_exchange: breaks(Scope::LateMessages, Flaw::PledgeAfterExchange),
    only_a_whole_owner_pledges: breaks(Scope::LateMessages, Flaw::PledgeBeforeWhole),
    a_pledge_shuts_the_third_out: breaks(Scope::LateMessages, Flaw::PledgeDoesNotBind),
    a_starter_adopts_its_pledge: breaks(Scope::LateMessages, Flaw::PledgeNotAdopted),
    a_starter_asks_before_it_acknowledges: breaks(Scope::LateMessages, Flaw::AcknowledgesWhileAsking),
    a_rival_note_is_erased: breaks(Scope::LateMessages, Flaw::RivalNoteKept),
    a_starter_erases_unconfirmed_notes: breaks(Scope::LateMessages, Flaw::OwnNotesKept),
    a_release_erases_the_note_first: breaks(Scope::LateMessages, Flaw::PledgeErasedFirst),
    older_words_on_a_pledge_are_void: breaks(Scope::LateMessages, Flaw::OldMessagesCount),
    a_starter_waits_for_payloads: breaks(Scope::Payload, Flaw::WholeWithoutPayloads),
    a_note_needs_a_pledge_in_return: breaks(Scope::Payload, Flaw::NoteWithoutPledge),
    a_release_waits_for_the_thirds_payloads: breaks(Scope::Payload, Flaw::ReleaseWithoutPayloads),
    partners_are_released_together: breaks(Scope::Payload, Flaw::HolderReleasedFirst),
    a_pledged_owner_saves_nothing_without_its_payload: breaks(Scope::Payload, Flaw::RecordBeforePayload),
    a_pledged_owner_acknowledges_nothing_without_its_payload: breaks(Scope::Payload, Flaw::AcknowledgesWithoutPayload),
    a_starter_heeds_a_pledge_to_it: breaks(Scope::Payload, Flaw::PartnersPledgeIgnored),
    a_pledged_owner_does_not_seal_alone: breaks(Scope::NewOwner, Flaw::SealsAlone),
    a_note_covers_one_set_of_owners: breaks(Scope::NewOwner, Flaw::NoteOutlivesOwners),
    a_new_owner_reads_two_sealed_logs_first: breaks(Scope::NewOwner, Flaw::NewOwnerVotesAtOnce),
    a_pledged_owner_firms_no_other_seal: breaks(Scope::NewOwner, Flaw::PledgedOwnerFirmsSeal),
    one_seal_can_be_forgotten: breaks(Scope::NewOwner, Flaw::FirstSealCounts),
}
