//! When a node may vote beside two co-owners: the start rule, and the pledges that let it start while one of them is dead.
//!
//! A [`Pact`] has no clock, no links and no disk, and knows nothing of what is fast. It is told what has happened, asks
//! [`Facts`] about the log, and says whom the node may work with. `cargo test` has a model checker explore this very
//! code, in `model`. `docs/internals/starting.md` explains the rule.
//!
//! [`Agreement`] chooses the next map, and [`Change`] moves spaces to other owners.
//! [`OpenOffers`] is a device's rule: when it may call a refusal final.
//! [`Deletions`] says what is dead, and when its records may go. [`PeriodWatch`] says when a period may expire,
//! and [`Cutoff`] when an owner may log that.
//! [`Contest`] lets at most one first put of a name be logged, and [`intake::decide`] says what an owner does with an offer.

mod agreement;
mod claims;
mod cutoffs;
mod deletions;
mod expiry;
mod holding;
pub mod intake;
#[cfg(test)]
mod model;
mod moving;
mod pact;
mod pledging;
mod purges;
mod refusal;
mod release;
mod renewal;
mod safeguards;
mod settings;
mod sides;
mod voting;

pub use agreement::{Agreement, Step, Tally, Told, Witness};
pub use claims::{Claimer, Contest};
pub use cutoffs::{Cutoff, PeriodState};
pub use deletions::{Cause, Deletions, Departure, Listing, Reliance, Subject};
pub use expiry::{Expiry, PeriodWatch};
pub use holding::{Finding, Holders, Holding, Search};
pub use moving::{Change, Move, Outcome, Party, Proof, Stage};
pub use pact::{Facts, Kept, Pact, Pledged, Word};
pub use purges::Purges;
pub use refusal::OpenOffers;
pub use release::Boot;
pub use renewal::NewObject;
pub use safeguards::Safeguard;
pub use settings::LostSettings;
pub use sides::{Side, Sides};
pub use voting::Vote;
