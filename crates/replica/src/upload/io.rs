//! All that the uploader knows of the rest of the replica, besides the outbox.

use bytes::Bytes;
use instep_model::{NodeIndex, SpaceId};
use instep_wire::{ConnId, Now, SaveProof, Standing};

use crate::{Result, clock::Clock, links::Links, outage::Outage, outbox::Seq};

/// The clock, the links, and the records to send.
pub(crate) trait Io {
    fn space(&self) -> SpaceId;
    fn now(&self) -> Now;
    fn clock(&mut self) -> &mut Clock;
    /// Begins the next pause of a `outage`.
    fn pause(&mut self, outage: &mut Outage);

    fn links(&self) -> &Links;
    fn links_mut(&mut self) -> &mut Links;
    /// The owner that the subscription turns to, or the one `ahead` of it.
    fn owner(&self, ahead: usize) -> NodeIndex;
    /// The connection to `node`, which may still be dialling.
    fn dial(&mut self, node: NodeIndex) -> Option<ConnId>;
    /// Dials the first two owners, unless the subscription has tried them.
    fn dial_two_owners(&mut self);
    /// Keeps a connection open, and says whether it is up. `None` if it is gone.
    fn using(&mut self, conn: ConnId) -> Option<bool>;
    fn send(&mut self, conn: ConnId, frame: Bytes);

    /// A queued change's record, as it is offered.
    fn record(&self, seq: Seq) -> Result<Vec<u8>>;
    /// See [`read_proofs`](crate::outbox::read_proofs).
    fn proofs(&self, from: u64) -> impl Iterator<Item = Result<(u64, SaveProof)>>;
    /// This device's standing, by the membership that it holds.
    fn standing(&self) -> Standing;
}

/// How the subscription and the disk stand.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Facts {
    /// Whether the subscription has yet to reach a node.
    pub is_seeking_node: bool,
    /// Whether the feed has shown all that was saved when the subscription began.
    pub is_caught_up: bool,
    /// Whether the cluster has said that this device may not read the space.
    pub is_denied: bool,
    /// Whether the cluster is known to have all the membership held here. If not, a refusal may come of a lost grant.
    pub membership_agreed: bool,
    /// The last commit that is durable.
    pub durable: u64,
    pub is_disk_stuck: bool,
    /// Whether writes with large payloads wait, because of the pace.
    pub holds_uploads: bool,
}

impl Facts {
    /// Whether the feed has had its chance to show what was saved over earlier connections.
    pub(super) fn may_doubt(&self) -> bool {
        self.is_caught_up || self.is_denied
    }
}
