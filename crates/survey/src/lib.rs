//! Asks a cluster's nodes how they are, and adds their answers up.
//!
//! A node knows only its own spaces and co-owners, so whoever wants the whole cluster asks every node. The operator's commands
//! do that with the admin key, and a node does it with its own key for its status page.

mod asking;
mod clock;
mod condition;
mod devices;
mod health;
mod losses;
mod sightings;
mod sites;
mod survey;

pub use asking::{ask, ask_each, tell};
pub use clock::{ClockError, ClusterClock};
pub use condition::condition;
pub use devices::{DeviceSummary, Devices, Membership, Reported, Seen, Types, rosters_of, seen_in};
pub use health::{Health, NodeRow, ZoneRow};
pub use losses::ReportedLoss;
pub use sites::SiteRow;
pub use survey::{Answer, Depth, NoNodeAnswers, SpaceSummary, Survey, Unanswered};
