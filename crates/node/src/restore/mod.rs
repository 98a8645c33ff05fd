//! What happens once two owners of a space have lost data together, as in a restore from backups.
//!
//! The space may have forgotten a revocation, and only the operator can know of that. So `closure` keeps devices out
//! until the operator has opened it, and `watch` tells the peers and acts on what they tell. Backups may also be of
//! different maps, so `handover` brings the spaces of former owners to the present ones meanwhile, and
//! `former` has the links for those that have left the map. `returning` closes a space that turns up later.

mod birthmark;
mod closure;
mod former;
mod handover;
mod returning;
mod watch;

pub(crate) use birthmark::Birthmark;
pub use closure::{Closure, LossId};
pub(crate) use closure::{Losses, OwnLoss};
pub(crate) use former::{Former, Note};
pub(crate) use handover::{Answer, Handover, Parcel};
pub(crate) use watch::Heard;
