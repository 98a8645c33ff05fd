//! A third small world, around [`OpenOffers`]: one change, its device, and nodes that know nothing of each other.
//!
//! Any node may log or turn down any offer at any time, which covers every order of grants, pauses and lost disks.

use stateright::{Checker, Model, Property};

use super::{explore::first_failure, steps::only_if};
use crate::OpenOffers;

/// How many offers and verdicts can be under way.
const MOST: u8 = 3;

/// One part of the rule, left out.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Flaw {
    /// The verdict on one offer speaks for all.
    OneRefusalIsEnough,
    /// `Unavailable` counts as turning an offer down.
    UnavailableCounts,
    /// The end of a connection does.
    LossCounts,
    /// A new process counts from nothing.
    RestartForgets,
    /// A batch in parts counts as one offer, although each question about it has the node decide again.
    PartsCountOnce,
    /// A retry counts from nothing, although the change was in doubt.
    RetryForgets,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
struct World {
    open: OpenOffers,
    /// Whether the change is on the refused list, and if so whether that is final.
    listed: Option<bool>,
    /// Offers that no node has decided yet.
    offers: u8,
    /// Whether a node has gathered the change from parts.
    is_gathered: bool,
    /// Verdicts on their way.
    refusals: u8,
    unavailables: u8,
    is_logged: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Step {
    Offer,
    OfferInParts,
    /// A node decides on an offer, or again on what it has gathered. One that has logged it may then lose its quorum.
    Decide {
        is_gathered: bool,
        logs: bool,
    },
    HearRefusal,
    HearUnavailable,
    /// A connection ends. The node may have read the offer, or may yet.
    LoseConnection,
    /// The device lists the change, for a verdict or because it follows another that is listed.
    List,
    Retry,
    Restart,
}

#[derive(Debug, Clone, Copy)]
struct Rule(Option<Flaw>);

impl Rule {
    fn has(&self, flaw: Flaw) -> bool {
        self.0 == Some(flaw)
    }

    fn take(&self, world: &mut World, step: Step) -> Option<()> {
        let may_offer = world.listed.is_none() && !world.is_counting_past(MOST);
        match step {
            Step::Offer => {
                only_if(may_offer && world.offers < MOST)?;
                world.offers += 1;
                world.open.note_offer();
            }
            Step::OfferInParts => {
                only_if(may_offer)?;
                world.is_gathered = true;
                if self.has(Flaw::PartsCountOnce) {
                    world.open.note_offer();
                } else {
                    world.open = OpenOffers::UNKNOWN;
                }
            }
            Step::Decide { is_gathered, logs } => {
                only_if(world.refusals + world.unavailables < MOST && (world.is_gathered || !is_gathered))?;
                world.offers = world.offers.checked_sub(u8::from(!is_gathered))?;
                world.is_logged |= logs;
                world.unavailables += u8::from(logs);
                world.refusals += u8::from(!logs);
            }
            Step::HearRefusal => {
                world.refusals = world.refusals.checked_sub(1)?;
                world.open.note_turned_down();
                if self.has(Flaw::OneRefusalIsEnough) {
                    world.open = OpenOffers::NONE;
                }
            }
            Step::HearUnavailable => {
                world.unavailables = world.unavailables.checked_sub(1)?;
                if self.has(Flaw::UnavailableCounts) {
                    world.open.note_turned_down();
                }
            }
            Step::LoseConnection => {
                world.refusals = 0;
                world.unavailables = 0;
                if self.has(Flaw::LossCounts) {
                    world.open.note_turned_down();
                }
            }
            Step::List => {
                only_if(world.listed.is_none())?;
                world.listed = Some(world.open.is_refusal_final());
            }
            Step::Retry => {
                world.listed.take()?;
                if !world.open.is_refusal_final() {
                    world.open = if self.has(Flaw::RetryForgets) { OpenOffers::NONE } else { OpenOffers::UNKNOWN };
                }
            }
            Step::Restart => {
                world.open = if self.has(Flaw::RestartForgets) { OpenOffers::NONE } else { OpenOffers::UNKNOWN };
            }
        }
        Some(())
    }
}

impl World {
    fn is_counting_past(&self, most: u8) -> bool {
        let mut limit = OpenOffers::NONE;
        for _ in 0..most {
            limit.note_offer();
        }
        self.open == limit
    }
}

impl Model for Rule {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        let open = OpenOffers::NONE;
        vec![World {
            open,
            listed: None,
            offers: 0,
            is_gathered: false,
            refusals: 0,
            unavailables: 0,
            is_logged: false,
        }]
    }

    fn actions(&self, _: &World, steps: &mut Vec<Step>) {
        use Step::*;
        steps.extend([Offer, OfferInParts, HearRefusal, HearUnavailable, LoseConnection, List, Retry, Restart]);
        for is_gathered in [false, true] {
            steps.extend([false, true].map(|logs| Decide { is_gathered, logs }));
        }
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut next = *world;
        self.take(&mut next, step)?;
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("no node has a change whose refusal is final", |_, world: &World| {
                world.listed != Some(true) || !world.is_logged
            }),
            Property::sometimes("a refusal is final", |_, world: &World| world.listed == Some(true)),
            Property::sometimes("a change in doubt is logged", |_, world: &World| {
                world.listed == Some(false) && world.is_logged
            }),
        ]
    }
}

#[test]
fn no_node_has_a_change_whose_refusal_is_final() {
    let (explored, counterexample) = first_failure(Rule(None));
    assert_eq!(counterexample, None);
    explored.assert_properties();
}

#[test]
fn each_part_of_the_rule_for_refusals_is_needed() {
    use Flaw::*;
    for flaw in [OneRefusalIsEnough, UnavailableCounts, LossCounts, RestartForgets, PartsCountOnce, RetryForgets] {
        println!("{flaw:?}: {}", first_failure(Rule(Some(flaw))).1.unwrap_or_else(|| panic!("{flaw:?} does no harm")));
    }
}
