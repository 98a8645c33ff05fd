//! A node's small durable record of itself: its boots, its place in each peer's log, what it owes, and the map.
//!
//! It only ever describes the fsynced part of the log, so it can be written at any time, and mostly lazily.

mod boots;
mod claims;
mod closing;
mod deposits;
mod earlier;
mod file;
mod floors;
mod former;
mod history;
pub(crate) mod losses;
mod payloads;
mod pledges;
mod restore_mark;
mod sections;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use boots::BOOTS;
pub(crate) use boots::Boots;
pub(crate) use claims::{Claim, ClaimId};
pub(crate) use deposits::{Deposit, DepositId, Moment};
use earlier::Relics;
pub use file::COPIES;
pub(crate) use file::{LedgerFile, newest_of};
pub(crate) use floors::Floors;
use former::FormerSpaces;
pub use history::LogHistory;
use instep_model::{DeviceId, NodeIndex, SpaceId};
use instep_store::Offset;
use instep_wire::{BootId, Position};
pub use losses::{Closure, LossId};
pub(crate) use losses::{Losses, OwnLoss};
use payloads::PayloadState;
pub(crate) use pledges::Pledges;
pub use restore_mark::RestoreMark;

use crate::{
    backup_keys::BackupKeys,
    map::{Ending, Lane, Layout, LazyTopology, MapAgreement, Placement, Placements, Topology},
};

/// How many of a peer's boots a cursor covers, so that it is still of use after that peer is rewound.
const CURSOR_BOOTS: usize = 4;

/// [`sections`] says how each field is stored.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) struct Ledger {
    pub id: DeviceId,
    pub index: NodeIndex,
    pub layout: Layout,
    /// The highest number in this layout or an earlier one. No new node may get one up to that.
    pub highest_node: NodeIndex,
    /// These two are not stored. Whoever changes the layout empties them.
    pub places: Placements,
    pub topology: LazyTopology,
    /// False while the layout is only a guess from a cluster file, which does not tell the phase.
    pub confirmed: bool,
    pub agreement: MapAgreement,
    pub ending: Ending,
    pub boots: Boots,
    /// How many of the last starts have met no peer.
    pub unmet_boots: usize,
    /// How much of the log was durable. A shorter log has lost data.
    pub synced: Offset,
    /// Every record before this is saved.
    pub saved: Offset,
    /// How far each peer's log is in this one, newest boot first.
    pub cursors: BTreeMap<(NodeIndex, Lane), Vec<Position>>,
    /// How much of its log each peer has said is durable.
    pub witnessed: BTreeMap<NodeIndex, Position>,
    /// The peers that have been awaited since data was seen to be lost. Every start awaits them all, whatever this says.
    pub owed: BTreeSet<NodeIndex>,
    /// Whether data was lost and has not all been read back. After a seal it cannot be, for spaces that the node is
    /// leaving, so it then stays set until the change of map is over.
    pub lossy: bool,
    /// Own boots that this disk may lack all or part of, and that `owed` has already been raised for. Newest last.
    pub lost_boots: Vec<BootId>,
    /// For each node copied from, how far the copy covers the logs of the old owners.
    pub copied: BTreeMap<NodeIndex, Vec<Position>>,
    /// The log's length at the seal. Earlier records of gained spaces are copies of saved ones.
    pub sealed_at: Offset,
    /// Whether this disk holds all that was saved under the sealed map.
    pub settled: bool,
    pub payloads: PayloadState,
    pub former: FormerSpaces,
    pub relics: Relics,
    pub pledges: Pledges,
    pub losses: Losses,
    /// The spaces of which a log that was set apart has changes whose parents the owners lack, each with the number of such
    /// trees. A device or a later backup may bring those parents, so that log is kept.
    pub stranded: BTreeMap<SpaceId, u64>,
    /// Where each space begins on the lanes that are not yet read to the end.
    pub floors: BTreeMap<(NodeIndex, Lane), Floors>,
    /// The claims to names whose puts may be in another log, and not in the fsynced part of this one.
    pub claims: BTreeMap<ClaimId, Arc<Claim>>,
    /// The large payloads whose records may be in another log, and not in the fsynced part of this one.
    pub deposits: BTreeMap<DepositId, Deposit>,
    /// Where the log ended when the node last found that it had missed stages of the map.
    pub slept_to: Option<Position>,
    /// The spaces that are closed, or in which the work that devices bring back still has its head start.
    pub head_start: Closure,
    /// What `cluster backup` has told of its runs.
    pub backups: Option<instep_wire::BackupRuns>,
    pub backup_keys: BackupKeys,
}

impl Ledger {
    pub fn new(id: DeviceId, index: NodeIndex, layout: Layout) -> Self {
        Self {
            id,
            index,
            confirmed: layout.map.version == 1,
            highest_node: layout.nodes().map(|node| node.index).fold(index, Ord::max),
            layout,
            places: Placements::default(),
            topology: LazyTopology::default(),
            agreement: MapAgreement::default(),
            ending: Ending::default(),
            boots: Boots::default(),
            unmet_boots: 0,
            synced: 0,
            saved: 0,
            cursors: BTreeMap::new(),
            witnessed: BTreeMap::new(),
            owed: BTreeSet::new(),
            lossy: false,
            lost_boots: Vec::new(),
            copied: BTreeMap::new(),
            sealed_at: 0,
            settled: false,
            payloads: PayloadState::default(),
            former: FormerSpaces::default(),
            relics: Relics::default(),
            pledges: Pledges::default(),
            losses: Losses::default(),
            stranded: BTreeMap::new(),
            floors: BTreeMap::new(),
            claims: BTreeMap::new(),
            deposits: BTreeMap::new(),
            slept_to: None,
            head_start: Closure::default(),
            backups: None,
            backup_keys: BackupKeys::default(),
        }
    }

    pub fn me(&self) -> NodeIndex {
        self.index
    }

    pub fn boot(&self) -> BootId {
        self.boots.current()
    }

    /// An offset in the own log, as other nodes and devices name it.
    pub fn position(&self, offset: Offset) -> Position {
        Position { node: self.index, boot: self.boot(), offset }
    }

    /// The offset in the log as it is now that a position of any boot stands for.
    pub fn resolve(&self, position: &Position, log_end: Offset) -> Option<Offset> {
        self.boots.resolve(position, log_end).filter(|_| position.node == self.index)
    }

    pub fn moment(&self, at: instep_wire::Now) -> Moment {
        Moment { node: self.index, boot: self.boot(), at }
    }

    pub fn place(&self, space: SpaceId) -> Placement {
        self.places.of(&self.layout, space)
    }

    pub fn topology(&self) -> &Topology {
        self.topology.of(&self.layout, self.index)
    }

    /// The nodes that this one follows and ships to.
    pub fn peers(&self) -> impl Iterator<Item = NodeIndex> {
        self.topology().peers.iter().copied()
    }

    /// All other nodes of the layout.
    pub fn other_nodes(&self) -> impl Iterator<Item = NodeIndex> {
        self.layout.nodes().map(|node| node.index).filter(|index| *index != self.index)
    }

    /// Which of those has this key. A node that has left knows none.
    pub fn peer_with_id(&self, id: &DeviceId) -> Option<NodeIndex> {
        self.layout.index_of(id).filter(|index| *index != self.index && !self.is_removed())
    }

    /// Notes that a loss is made up for, if it is.
    pub fn review_loss(&mut self) {
        self.lossy &= !self.owed.is_empty() || self.is_handing_over();
    }

    /// Whether the node is a party to a change that is sealed.
    pub fn is_handing_over(&self) -> bool {
        self.layout.is_sealed() && self.topology().is_party()
    }

    /// Whether a change of map that leaves out this peer is under way or proposed, or may be waiting behind a proposal.
    pub fn may_be_given_up(&self, peer: NodeIndex) -> bool {
        let may_leave = self.layout.target().node(peer).is_none() || !self.agreement.proposals.is_empty();
        peer != self.index && self.layout.has_node(peer) && may_leave
    }

    pub fn is_removed(&self) -> bool {
        self.layout.index_of(&self.id).is_none()
    }

    /// Whether a record of `space` that ends at `end` has been given up.
    pub fn is_dropped(&self, space: SpaceId, end: Offset) -> bool {
        self.former.dropped.get(&space).is_some_and(|dropped| end <= *dropped)
    }

    /// Whether such a record is one that the node keeps.
    pub fn is_live(&self, space: SpaceId, end: Offset) -> bool {
        self.place(space).is_holder(self.index) && !self.is_dropped(space, end)
    }

    /// Whether it is of a space that has moved away, and has not been dropped yet.
    pub fn is_left_behind(&self, space: SpaceId, end: Offset) -> bool {
        !self.place(space).is_holder(self.index) && !self.is_dropped(space, end)
    }

    /// Begins the boot of a start. A peer takes a boot that it remembers, and the node does not, for a loss. So in a crash
    /// loop, the boots that no peer has heard of make room for each other.
    pub fn begin_boot(&mut self, random: u64, log_end: Offset) {
        let boots = &mut self.boots.0;
        if boots.len() >= BOOTS && self.unmet_boots >= BOOTS / 2 {
            let (_, start) = boots.remove(BOOTS / 2);
            boots[BOOTS / 2].1 = boots[BOOTS / 2].1.min(start);
        }
        self.unmet_boots += 1;
        self.boots.begin(random, log_end);
    }

    /// Notes a lost boot, and returns whether that is news.
    pub fn note_lost(&mut self, boot: BootId) -> bool {
        let news = !self.lost_boots.contains(&boot);
        self.lost_boots.extend(news.then_some(boot));
        self.lost_boots.drain(..self.lost_boots.len().saturating_sub(BOOTS));
        news
    }

    /// Notes all boots but the current one as lost.
    pub fn doubt_earlier_boots(&mut self) {
        let current = self.boots.current();
        for (boot, _) in self.boots.0.clone().into_iter().filter(|(boot, _)| *boot != current) {
            self.note_lost(boot);
        }
    }

    pub fn advance_cursor(&mut self, lane: Lane, position: Position) {
        let cursor = self.cursors.entry((position.node, lane)).or_default();
        cursor.retain(|old| old.boot != position.boot);
        cursor.insert(0, position);
        cursor.truncate(CURSOR_BOOTS);
    }

    /// Trusts nothing that is known about what the log holds of the peers' logs.
    pub fn start_over(&mut self) {
        self.cursors.clear();
        self.copied.clear();
        self.floors.clear();
        self.settled = false;
        self.pledges.notes.clear();
        self.owed = self.peers().collect();
    }

    /// Joins the two lanes from a peer into one, which is as far as the slower of them.
    pub fn merge_lanes(&mut self, peer: NodeIndex) {
        let moving = self.cursors.remove(&(peer, Lane::Moving)).unwrap_or_default();
        let slower = |kept: &Position| {
            let same_boot = moving.iter().find(|moving| moving.boot == kept.boot)?;
            Some(Position { offset: kept.offset.min(same_boot.offset), ..*kept })
        };
        if let Some(kept) = self.cursors.get_mut(&(peer, Lane::Kept)) {
            *kept = kept.iter().filter_map(slower).collect();
        }
    }
}
