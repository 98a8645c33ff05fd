//! The spaces that devices follow: their histories and cuts, and the jobs that find where a device's cursors lie in those.

mod cuts;
mod followed;
mod log;
mod placing;
mod spaces;
mod sum;

pub(crate) use cuts::{FLUSH, Mark};
pub(crate) use followed::{Layout, MEMBERS, Space};
pub(crate) use log::{LogId, SourceLog, locate};
pub(crate) use placing::Placing;
pub(crate) use spaces::Spaces;
