//! The last digest that has come ahead of a space's records, kept until the index has passed it.
//!
//! Without this, a node whose giver goes away would go back to reporting the older digest of its index. So would one
//! that restarts, which is why a digest is reported only once it has been written.

use std::{collections::BTreeMap, io, sync::Arc};

use instep_disk::{Disk, Ticket};
use instep_model::SpaceId;
use instep_store::{Offset, Shown};

use super::shown_files::ShownFiles;
use crate::{ledger::Ledger, links::Follower, log::Log, protocol::Round, ready::Ready, replication::Replication};

/// With more spaces than this, they are gone over only on the beat.
const FEW: usize = 64;

pub(super) struct LastShown {
    spaces: BTreeMap<SpaceId, Ahead>,
    files: ShownFiles,
    /// Whether the files differ from `spaces`, beyond the write that is out.
    has_changed: bool,
    write: Option<Ticket<io::Result<()>>>,
}

struct Ahead {
    latest: Shown,
    /// What the last write that has begun has, and the last that has ended.
    writing: Option<Shown>,
    written: Option<Shown>,
    proof: Proof,
}

/// How far the node is in showing that its index has all of those heads.
#[derive(Clone, Copy)]
enum Proof {
    NotBegun,
    /// They were saved before this round, so its answer brings their records.
    Asked(Round),
    Logged(Offset),
}

impl LastShown {
    pub fn open(disk: Arc<dyn Disk>) -> Self {
        let (files, all) = ShownFiles::open(disk);
        let ahead = |it: Shown| Ahead { latest: it, writing: Some(it), written: Some(it), proof: Proof::NotBegun };
        let spaces = all.into_iter().map(|shown| (shown.space, ahead(shown))).collect();
        Self { spaces, files, has_changed: false, write: None }
    }

    pub fn keep(&mut self, latest: Shown) {
        let new = Ahead { latest, writing: None, written: None, proof: Proof::NotBegun };
        let ahead = self.spaces.entry(latest.space).or_insert(new);
        self.has_changed |= ahead.writing.is_none_or(|writing| writing.digest != latest.digest);
        ahead.latest = latest;
        ahead.proof = Proof::NotBegun;
    }

    pub fn forget(&mut self, space: &SpaceId) {
        self.has_changed |= self.spaces.remove(space).is_some();
    }

    pub fn get(&self, space: SpaceId) -> Option<Shown> {
        self.spaces.get(&space)?.written
    }

    pub fn spaces(&self) -> impl Iterator<Item = SpaceId> {
        self.spaces.keys().copied()
    }

    /// Lets go of those that the index has passed, and writes the others. `coming` gives the heads that a giver is still bringing.
    pub fn advance(
        &mut self,
        log: &Log,
        ledger: &Ledger,
        ready: &mut Ready,
        replication: &mut Replication,
        beat: bool,
        coming: impl Fn(SpaceId) -> bool,
    ) {
        if beat || self.spaces.len() <= FEW {
            let count = self.spaces.len();
            self.let_go(log, ledger, replication, coming);
            self.has_changed |= self.spaces.len() < count;
        }
        // A digest that cannot be written is still reported, since being late would be no better than going back.
        if let Some(outcome) = self.write.as_ref().and_then(Ticket::take) {
            outcome.unwrap_or_else(|error| tracing::debug!(%error, "cannot write the digests that are ahead"));
            for ahead in self.spaces.values_mut() {
                ahead.written = ahead.writing;
            }
            self.write = None;
        }
        if self.write.is_none() && std::mem::take(&mut self.has_changed) {
            for ahead in self.spaces.values_mut() {
                ahead.writing = Some(ahead.latest);
            }
            let (job, ticket) = self.files.write(self.spaces.values().map(|ahead| ahead.latest));
            ready.start(job);
            self.write = Some(ticket);
        }
    }

    fn let_go(&mut self, log: &Log, ledger: &Ledger, replication: &mut Replication, coming: impl Fn(SpaceId) -> bool) {
        self.spaces.retain(|&space, Ahead { proof, .. }| {
            let (me, place) = (ledger.me(), ledger.place(space));
            let has_brought = |source: &Follower, round| {
                let is_vote = source.pong.as_ref().is_some_and(|pong| pong.counts(source.peer, &place));
                is_vote && source.has_answered(round) && !source.withheld.contains(&space)
            };
            *proof = match *proof {
                _ if coming(space) => Proof::NotBegun,
                // Only an owner has rounds.
                _ if !place.is_owner(me) => return false,
                Proof::NotBegun => Proof::Asked(replication.begin_round(me, &place)),
                Proof::Asked(round) if replication.links().sources(me, &place).any(|it| has_brought(it, round)) => {
                    Proof::Logged(log.end())
                }
                other => other,
            };
            !matches!(*proof, Proof::Logged(end) if log.visible_to(space) >= end)
        });
    }
}
