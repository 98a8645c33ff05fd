//! A node's small durable record of itself: its boots, its place in each peer's log, what it owes, and the map.
//!
//! It only ever describes the fsynced part of the log, so it can be written at any time, and mostly lazily. There are
//! two copies, overwritten in place, so that neither a torn write nor a full disk can leave the node without one.

mod claims;
mod closing;
mod deposits;
mod earlier;
mod floors;
mod history;
pub(crate) mod losses;
mod pledges;
mod restore_mark;
mod sections;

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    ops::Range,
    sync::{Arc, Mutex, PoisonError},
};

pub(crate) use claims::{Claim, ClaimId};
pub(crate) use deposits::{Deposit, DepositId, Moment};
pub(crate) use floors::Floors;
pub use history::LogHistory;
use instep_disk::{Disk, File, Job, Ticket};
use instep_model::{DeviceId, NodeIndex, SpaceId, codec::Reader};
use instep_store::Offset;
use instep_wire::{BootId, Position};
pub use losses::{Closure, LossId};
pub(crate) use losses::{Losses, OwnLoss};
pub(crate) use pledges::Pledges;
pub use restore_mark::RestoreMark;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    backup_keys::BackupKeys,
    map::{Ending, Lane, Layout, LazyTopology, MapAgreement, Placement, Placements, Topology},
};

/// The files of a node's ledger, each of which has all of it.
pub const COPIES: [&str; 2] = ["ledger-0", "ledger-1"];
const FORMAT: u8 = 5;
const FORMAT_OF_0_8_0: u8 = 4;
/// Where a [`frame`] has its format.
const FORMAT_AT: usize = size_of::<u64>() + size_of::<u32>();
/// Files grow in steps of this size, so that most writes need no new disk space.
const ROOM_BYTES: usize = 16 << 10;
/// A position from a boot older than this many is no longer understood, which costs its holder a fresh start.
const BOOTS: usize = 256;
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
    /// The large payload of every record before this is on this disk.
    pub payloads_held: Offset,
    /// An offset, and how many of the records before it lack theirs. That still tells of later ones if one never comes.
    pub payloads_lacked: (Offset, u64),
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
    /// Up to 0.5.0: the parts of the log that streams had passed over. A log that has any is set apart at the start.
    pub old_holes: BTreeMap<Offset, u8>,
    /// Spaces given up, and the log's length at the time. Their earlier records are dead.
    pub dropped: BTreeMap<SpaceId, Offset>,
    /// For each node copied from, how far the copy covers the logs of the old owners.
    pub copied: BTreeMap<NodeIndex, Vec<Position>>,
    /// The log's length at the seal. Earlier records of gained spaces are copies of saved ones.
    pub sealed_at: Offset,
    /// Whether this disk holds all that was saved under the sealed map.
    pub settled: bool,
    pub pledges: Pledges,
    pub losses: Losses,
    /// In 0.7.0: the peers that had kept their data when this node was restored. Only the first start looks at them.
    pub old_keepers: BTreeSet<NodeIndex>,
    /// Where the log has spaces that the index may not show. Either they have moved away and are not dropped yet, or they
    /// were dropped while losses may make these the last copies.
    pub leftovers: BTreeMap<SpaceId, Range<Offset>>,
    /// The spaces that this folder has brought from a backup and has not passed on, each with whether the cluster may need that copy.
    /// One that it may need is kept for as long as the folder is.
    pub kept_spaces: BTreeMap<SpaceId, bool>,
    /// Whether those include each former space whose owners may have lost data since. Up to 0.9.0 they did not.
    pub watches_former_spaces: bool,
    /// The spaces of which a log that was set apart has changes whose parents the owners lack, each with the number of such
    /// trees. A device or a later backup may bring those parents, so that log is kept.
    pub stranded: BTreeMap<SpaceId, u64>,
    /// Where each space begins on the lanes that are not yet read to the end.
    pub floors: BTreeMap<(NodeIndex, Lane), Floors>,
    /// The spaces of which all lacking payloads were found lost, each with a name for the set of those.
    pub lost_payloads: BTreeMap<SpaceId, u64>,
    /// Where the records start whose payloads were found lost, if they are few, with the version of the map then.
    pub lost_records: BTreeMap<SpaceId, (u64, BTreeSet<Offset>)>,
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
            payloads_held: 0,
            payloads_lacked: (0, 0),
            cursors: BTreeMap::new(),
            witnessed: BTreeMap::new(),
            owed: BTreeSet::new(),
            lossy: false,
            lost_boots: Vec::new(),
            old_holes: BTreeMap::new(),
            dropped: BTreeMap::new(),
            copied: BTreeMap::new(),
            sealed_at: 0,
            settled: false,
            pledges: Pledges::default(),
            losses: Losses::default(),
            old_keepers: BTreeSet::new(),
            leftovers: BTreeMap::new(),
            kept_spaces: BTreeMap::new(),
            watches_former_spaces: false,
            stranded: BTreeMap::new(),
            floors: BTreeMap::new(),
            lost_payloads: BTreeMap::new(),
            lost_records: BTreeMap::new(),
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
        self.dropped.get(&space).is_some_and(|dropped| end <= *dropped)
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

/// The starts of this disk's node, oldest first, each with the length that the log had then.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Boots(Vec<(BootId, Offset)>);

impl Boots {
    /// The id is never 0, which in the log marks a change that came from a device.
    pub fn begin(&mut self, random: u64, log_end: Offset) {
        self.0.drain(..self.0.len().saturating_sub(BOOTS - 1));
        self.0.push((BootId(random.max(1)), log_end));
    }

    /// Begins a boot without a restart. Peers do not send a node what they had from its current boot, so it takes a new
    /// one whenever it needs any of that again.
    pub fn renew(&mut self, log_end: Offset) {
        self.begin(xxh3_64(&self.current().0.to_le_bytes()), log_end);
    }

    /// Forgets the earlier boots if none of their log is left. Their cursors would have devices sent all from its start,
    /// and a device with no cursor compares instead.
    pub fn forget_emptied(&mut self) {
        if self.0.last().is_some_and(|(_, log_end)| *log_end == 0) {
            self.0.drain(..self.0.len() - 1);
        }
    }

    pub fn current(&self) -> BootId {
        self.0.last().map(|(boot, _)| *boot).unwrap_or_default()
    }

    /// The length that the log had when the current boot began.
    pub fn began_at(&self) -> Offset {
        self.0.last().map_or(0, |(_, start)| *start)
    }

    /// Each boot, with how much of its log is still the start of this one.
    pub fn extents(&self) -> impl Iterator<Item = (BootId, Offset)> {
        let extent = |at: usize| self.0[at + 1..].iter().map(|(_, start)| *start).min().unwrap_or(Offset::MAX);
        self.0.iter().enumerate().map(move |(at, (boot, _))| (*boot, extent(at)))
    }

    /// How much of the log that `position` stands for is still the start of this log, if its boot is in the chain.
    pub fn resolve(&self, position: &Position, log_end: Offset) -> Option<Offset> {
        let later = &self.0[self.0.iter().rposition(|(boot, _)| *boot == position.boot)? + 1..];
        Some(later.iter().fold(position.offset.min(log_end), |offset, (_, start)| offset.min(*start)))
    }
}

/// The two copies on disk.
#[derive(Debug)]
pub(crate) struct LedgerFile {
    copies: Arc<Mutex<Copies>>,
    generation: u64,
    /// Whether a release up to 0.7.0 had written what was read at opening.
    pub was_old: bool,
    /// Whether a copy that had been written was gone or empty then. One that fails its checksum may only be torn.
    pub has_lost_a_copy: bool,
    /// Whether a copy failed its checksum then.
    pub has_a_torn_copy: bool,
}

#[derive(Debug)]
struct Copies {
    /// The one to overwrite next comes first.
    files: [Arc<dyn File>; 2],
    /// The other one as it was read at opening, until that is known to be durable. After a failed fsync it may be in the
    /// system's cache alone, and then the one to overwrite is the only sound copy on the disk.
    unproven: Option<Vec<u8>>,
    generation: u64,
}

impl LedgerFile {
    /// Opens the files, and reads the newest sound copy.
    pub fn open(disk: &dyn Disk) -> io::Result<(Self, Option<Ledger>)> {
        let mut files = [disk.open_or_create(COPIES[0])?, disk.open_or_create(COPIES[1])?];
        disk.sync_dir("")?;
        let mut stored = [disk.read(COPIES[0])?.unwrap_or_default(), disk.read(COPIES[1])?.unwrap_or_default()];
        let found = [parse(&stored[0])?, parse(&stored[1])?];
        let has_a_torn_copy = found.iter().zip(&stored).any(|(copy, bytes)| copy.is_none() && !bytes.is_empty());
        let generations = found.each_ref().map(|copy| copy.as_ref().map_or(0, |(generation, _)| *generation));
        if generations[0] > generations[1] {
            files.swap(0, 1);
            stored.swap(0, 1);
        }
        let newest = found.into_iter().flatten().max_by_key(|(generation, _)| *generation);
        let generation = generations[0].max(generations[1]);
        let has_lost_a_copy = generation >= COPIES.len() as u64 && stored.iter().any(Vec::is_empty);
        let unproven = newest.is_some().then(|| std::mem::take(&mut stored[1]));
        let was_old = unproven.as_ref().is_some_and(|bytes| bytes.get(FORMAT_AT) < Some(&FORMAT_OF_0_8_0));
        let copies = Arc::new(Mutex::new(Copies { files, unproven, generation }));
        Ok((Self { copies, generation, was_old, has_lost_a_copy, has_a_torn_copy }, newest.map(|(_, ledger)| ledger)))
    }

    /// Counts the writes of either copy.
    pub fn generation(&self) -> u64 {
        self.generation
    }

    /// Makes both copies durable before it returns.
    pub fn save(&mut self, ledger: &Ledger) -> io::Result<()> {
        self.writer(ledger)()?;
        self.writer(ledger)()
    }

    /// [`LedgerFile::save`] as a job. For the rare facts that nobody may hear of any sooner.
    pub fn save_job(&mut self, ledger: &Ledger) -> (Job, Ticket<io::Result<()>>) {
        let (first, second) = (self.writer(ledger), self.writer(ledger));
        Job::new("persist the ledger", move || first().and_then(|()| second()))
    }

    /// A job that overwrites the older copy.
    pub fn save_one_job(&mut self, ledger: &Ledger) -> (Job, Ticket<io::Result<()>>) {
        Job::new("ledger", self.writer(ledger))
    }

    fn writer(&mut self, ledger: &Ledger) -> impl FnOnce() -> io::Result<()> + use<> {
        self.generation += 1;
        let (copies, generation) = (self.copies.clone(), self.generation);
        let mut bytes = frame(generation, ledger);
        move || {
            let mut copies = copies.lock().unwrap_or_else(PoisonError::into_inner);
            if generation < copies.generation {
                return Ok(());
            }
            if let Some(newest) = &copies.unproven {
                copies.files[1].write_at(0, newest)?;
                copies.files[1].sync()?;
                copies.unproven = None;
            }
            if copies.files[0].len()? < bytes.len() as u64 {
                bytes.resize((2 * bytes.len()).next_multiple_of(ROOM_BYTES), 0);
            }
            copies.files[0].write_at(0, &bytes)?;
            copies.files[0].sync()?;
            copies.files.swap(0, 1);
            copies.generation = generation;
            Ok(())
        }
    }
}

/// A checksum and a length, then what they cover: the format, the generation and the sections.
fn frame(generation: u64, ledger: &Ledger) -> Vec<u8> {
    let body = instep_wire::encode(&(FORMAT, generation, sections::write(ledger)));
    [&xxh3_64(&body).to_le_bytes()[..], &(body.len() as u32).to_le_bytes(), &body].concat()
}

/// The newest sound one of these copies.
pub(crate) fn newest_of(copies: &[Vec<u8>; 2]) -> Option<Ledger> {
    let sound = copies.iter().filter_map(|bytes| parse(bytes).ok().flatten());
    sound.max_by_key(|(generation, _)| *generation).map(|(_, ledger)| ledger)
}

/// `None` for a copy that is missing, torn or damaged.
fn parse(bytes: &[u8]) -> io::Result<Option<(u64, Ledger)>> {
    let mut input = Reader::new(bytes);
    let (Ok(checksum), Ok(len)) = (input.array(), input.array()) else { return Ok(None) };
    let body = input.slice(u32::from_le_bytes(len) as usize).ok();
    let Some(body) = body.filter(|body| xxh3_64(body) == u64::from_le_bytes(checksum)) else { return Ok(None) };
    let found = match body.first() {
        Some(&FORMAT) => instep_wire::decode::<(u8, _, _)>(body)
            .ok()
            .and_then(|(_, generation, stored)| Some((generation, sections::read_all(&stored)?))),
        _ => earlier::decode(body),
    };
    found
        .map(Some)
        .ok_or_else(|| io::Error::new(io::ErrorKind::InvalidData, "it was written by a newer version of instep"))
}

#[test]
fn failed_fsyncs_in_two_lives_and_a_power_cut_leave_a_sound_copy() {
    use instep_model::{ClusterMap, NodeInfo, SecretKey};
    let node =
        |index| NodeInfo { index, id: DeviceId([index as u8; 32]), address: format!("n:{index}"), zone: String::new() };
    let map = ClusterMap::new(&SecretKey::from_seed([9; 32]), (0..3).map(node).collect()).unwrap();
    for seed in 0..200 {
        let disk = instep_disk::SimDisk::new(seed);
        let mut ledger = Ledger::new(DeviceId::default(), 0, Layout::steady(map.clone(), false));
        for life in 0..3 {
            let (mut file, _) = LedgerFile::open(&*disk.shared()).unwrap();
            disk.fail_syncs(life.min(1));
            ledger.synced = 1 << (8 * life);
            assert_eq!(file.save(&ledger).is_ok(), life == 0);
            disk.kill();
        }
        disk.power_loss();
        assert!(LedgerFile::open(&*disk.shared()).unwrap().1.is_some(), "seed {seed}");
    }
}

#[test]
fn the_first_format_is_read_with_its_holes() {
    let ledger = parse(include_bytes!("../../tests/fixtures/ledger-format-1")).unwrap().unwrap().1;
    assert!(ledger.old_holes.len() == 3 && ledger.cursors.len() == 2);
    assert_eq!(parse(&frame(1, &ledger)).unwrap(), Some((1, ledger)));
}

#[test]
fn the_second_format_is_read_with_its_holes_and_has_no_pledges() {
    let ledger = parse(include_bytes!("../../tests/fixtures/ledger-format-2")).unwrap().unwrap().1;
    assert!(ledger.old_holes.len() == 2 && ledger.cursors.len() == 2);
    assert!(ledger.pledges == Pledges::default() && !ledger.losses.may_hold_last_copies());
    assert_eq!(parse(&frame(1, &ledger)).unwrap(), Some((1, ledger)));
}

/// The newest copy is written again in place at a start, which is harmless only if its bytes stay the same.
#[test]
fn a_power_cut_in_the_first_start_on_the_first_format_keeps_the_only_sound_copy() {
    for (seed, writes) in (0..200).flat_map(|seed| (0..4).map(move |writes| (seed, writes))) {
        let disk = instep_disk::SimDisk::new(seed);
        let copy = disk.open_or_create(COPIES[0]).unwrap();
        copy.write_at(0, include_bytes!("../../tests/fixtures/ledger-format-1")).and_then(|()| copy.sync()).unwrap();
        let (mut file, ledger) = LedgerFile::open(&*disk.shared()).unwrap();
        disk.crash_after(writes);
        _ = file.save(&ledger.unwrap());
        disk.power_loss();
        assert!(LedgerFile::open(&*disk.shared()).unwrap().1.is_some(), "seed {seed}, {writes} writes");
    }
}
