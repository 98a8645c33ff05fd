//! Finding and fetching what one peer has of one space, and this node lacks. It asks one question at a time.

use std::time::Duration;

use instep_compare::{AskId, Comparison, StoredType};
use instep_model::{Heads, NodeIndex, SpaceId, TreeId, TypeName};
use instep_wire::{ConnId, Now, Record, TreeRef};

use super::{Note, REQUEST};
use crate::{
    ledger::Ledger,
    links::Backfill,
    log::Log,
    map::Lane,
    protocol::{Message, Round, TreeName},
    ready::Ready,
    replication::Replication,
};

/// The first pass that lists ranges, with whole ids.
const PASS: u32 = 1;
const ROUND_WAIT: Duration = Duration::from_secs(10);

pub(super) struct Inquiry {
    pub conn: ConnId,
    pub peer: NodeIndex,
    pub space: SpaceId,
    /// Whether a tree was left short, as when a history cannot be read here or there.
    has_passed_over: bool,
    /// The types that differ. The last is being compared.
    types: Vec<(TypeName, Comparison)>,
    /// The peer's heads of the trees in its last answer. The last is being fetched.
    trees: Vec<(TreeId, Heads)>,
    /// Once this round has passed, the stream has brought all that it ever will of those.
    round: Option<Round>,
    /// When to give up, so that a peer which cannot vote does not hold up the inquiries that wait.
    until: Now,
    fetch: Option<Fetch>,
    awaited: Option<Awaited>,
}

struct Fetch {
    backfill: Backfill,
    has_logged: bool,
}

enum Awaited {
    Types,
    Answer(AskId),
    History,
}

impl Inquiry {
    pub fn begin(ready: &mut Ready, conn: ConnId, peer: NodeIndex, space: SpaceId, now: Now) -> Self {
        ready.send(conn, &Message::Audit(Note::WantTypes(space)));
        let (types, trees, round, fetch) = Default::default();
        Self {
            conn,
            peer,
            space,
            has_passed_over: false,
            types,
            trees,
            round,
            until: now,
            fetch,
            awaited: Some(Awaited::Types),
        }
    }

    /// Whether the peer may still have something that this node lacks, if the inquiry ends now.
    pub fn is_unfinished(&self) -> bool {
        self.has_passed_over || !self.types.is_empty()
    }

    pub fn answered(&mut self, log: &Log, ledger: &Ledger, note: Note, now: Now) -> Option<()> {
        let (store, space) = (&log.store, self.space);
        match (self.awaited.take()?, note) {
            (Awaited::Types, Note::Types(types)) => {
                let differing = types.into_iter().filter(|(ty, _, digest)| *digest != store.digest(space, ty));
                let salt = ledger.boot().0 ^ now.as_millis() as u64;
                self.types = differing.map(|(ty, trees, _)| (ty, Comparison::new(trees, PASS, salt))).collect();
            }
            (Awaited::Answer(id), Note::Answer(Some(answer))) => {
                let (ty, comparison) = self.types.last_mut()?;
                for item in comparison.answered(&StoredType { store, space, ty }, id, &answer).ok()?.items {
                    let TreeRef::Id(tree) = item.tree else { return None };
                    self.trees.push((tree, item.open(tree).ok()?.1?));
                }
                self.round = None;
                self.until = now + ROUND_WAIT;
            }
            _ => return None,
        }
        Some(())
    }

    /// Logs a part of the last tree's history. Returns whether that was the last part, of a tree that did lack some.
    pub fn fetched(&mut self, log: &mut Log, records: Option<Vec<Record>>) -> Option<bool> {
        let (Awaited::History, Some(fetch)) = (self.awaited.take()?, &mut self.fetch) else { return None };
        let (is_some, log_end) = (records.as_ref().is_some_and(|records| !records.is_empty()), log.end());
        let can_go_on = is_some && fetch.backfill.take(log, records);
        fetch.has_logged |= log.end() > log_end;
        let may_lack = self.may_lack_last_tree(log);
        if can_go_on && may_lack {
            return Some(false);
        }
        self.has_passed_over |= may_lack;
        let ((tree, _), was_short) = (self.trees.pop()?, self.fetch.take()?.has_logged);
        if was_short {
            tracing::error!(space = %self.space, %tree, "a saved change was missing here, and has been fetched");
        }
        Some(was_short)
    }

    /// `None` once there is nothing left to ask.
    pub fn advance(
        &mut self,
        log: &Log,
        ledger: &Ledger,
        ready: &mut Ready,
        replication: &mut Replication,
        now: Now,
    ) -> Option<()> {
        while self.awaited.is_none() {
            if self.trees.is_empty() {
                self.compare(log, ready)?;
            } else if !self.may_lack_last_tree(log) {
                self.trees.pop();
                self.fetch = None;
            } else if self.has_passed_round(ledger, replication) {
                self.ask_for_history(log, ready)?;
            } else {
                return (now < self.until).then_some(());
            }
        }
        Some(())
    }

    fn compare(&mut self, log: &Log, ready: &mut Ready) -> Option<()> {
        let (ty, comparison) = self.types.last_mut()?;
        match comparison.next_ask(&StoredType { store: &log.store, space: self.space, ty }).ok()? {
            Some((id, ask)) => {
                self.awaited = Some(Awaited::Answer(id));
                ready.send(self.conn, &Message::Audit(Note::Ask(self.space, ty.clone(), ask)));
            }
            None => drop(self.types.pop()),
        }
        Some(())
    }

    /// A damaged history cannot tell.
    fn may_lack_last_tree(&self, log: &Log) -> bool {
        let Some(((ty, _), (tree, heads))) = self.types.last().zip(self.trees.last()) else { return false };
        !log.has_all(self.space, ty, *tree, heads).unwrap_or(false)
    }

    fn has_passed_round(&mut self, ledger: &Ledger, replication: &mut Replication) -> bool {
        let place = ledger.place(self.space);
        let round = *self.round.get_or_insert_with(|| replication.begin_round(ledger.me(), &place));
        let pong =
            replication.links().followers.get(&(self.peer, Lane::Kept)).and_then(|follower| follower.pong.as_ref());
        pong.is_some_and(|pong| pong.number >= round && pong.counts(self.peer, &place))
    }

    fn ask_for_history(&mut self, log: &Log, ready: &mut Ready) -> Option<()> {
        let tree = TreeName { space: self.space, ty: self.types.last()?.0.clone(), id: self.trees.last()?.0 };
        let first = Fetch { backfill: Backfill::new(log, tree).ok()?, has_logged: false };
        self.fetch.get_or_insert(first).backfill.ask(ready, self.conn, REQUEST);
        self.awaited = Some(Awaited::History);
        Some(())
    }
}
