//! Finding and fetching what one peer has of one space, and this node lacks. It asks one question at a time.

use std::time::Duration;

use instep_compare::{AskId, Comparison, StoredType};
use instep_model::{Heads, NodeIndex, SpaceId, TreeId, TypeName};
use instep_wire::{ConnId, Now, Record, TreeRef};

use super::{Note, REQUEST};
use crate::{
    layout::Lane,
    message::{Message, TreeName},
    peers::{Peers, Round, log_record},
    shared::Shared,
};

/// The first pass that lists ranges, with whole ids.
const PASS: u32 = 1;
const ROUND_WAIT: Duration = Duration::from_secs(10);

pub(super) struct Inquiry {
    pub conn: ConnId,
    peer: NodeIndex,
    space: SpaceId,
    /// The types that differ. The last is being compared.
    types: Vec<(TypeName, Comparison)>,
    /// The peer's heads of the trees in its last answer. The last is being fetched.
    trees: Vec<(TreeId, Heads)>,
    /// Once this round has passed, the stream has brought all that it ever will of those.
    round: Option<Round>,
    /// When to give up, so that a peer which cannot vote does not hold up the inquiries that wait.
    until: Now,
    /// As much of that tree as the peer need not send again.
    held: Option<Heads>,
    awaited: Option<Awaited>,
}

enum Awaited {
    Types,
    Answer(AskId),
    History,
}

impl Inquiry {
    pub fn begin(shared: &mut Shared, conn: ConnId, peer: NodeIndex, space: SpaceId) -> Self {
        shared.send(conn, &Message::Audit(Note::WantTypes(space)));
        let (types, trees, round, held) = Default::default();
        Self { conn, peer, space, types, trees, round, until: shared.now, held, awaited: Some(Awaited::Types) }
    }

    pub fn answered(&mut self, shared: &Shared, note: Note) -> Option<()> {
        let (store, space) = (&shared.log.store, self.space);
        match (self.awaited.take()?, note) {
            (Awaited::Types, Note::Types(types)) => {
                let differing = types.into_iter().filter(|(ty, _, digest)| *digest != store.digest(space, ty));
                let salt = shared.boot().0 ^ shared.now.as_millis() as u64;
                self.types = differing.map(|(ty, trees, _)| (ty, Comparison::new(trees, PASS, salt))).collect();
            }
            (Awaited::Answer(id), Note::Answer(Some(answer))) => {
                let (ty, comparison) = self.types.last_mut()?;
                for item in comparison.answered(&StoredType { store, space, ty }, id, &answer).ok()?.items {
                    let TreeRef::Id(tree) = item.tree else { return None };
                    self.trees.push((tree, item.open(tree).ok()?.1?));
                }
                (self.round, self.until) = (None, shared.now + ROUND_WAIT);
            }
            _ => return None,
        }
        Some(())
    }

    /// Logs a part of the last tree's history, and returns whether the tree is now whole.
    pub fn fetched(&mut self, shared: &mut Shared, peers: &mut Peers, records: Option<Vec<Record>>) -> Option<bool> {
        let (Awaited::History, Some(held)) = (self.awaited.take()?, &mut self.held) else { return None };
        let records = records.unwrap_or_default();
        let mut log = |record: &Record| {
            held.advance(&record.change);
            log_record(shared, self.space, record, None, &mut peers.absorbed).unwrap_or(false)
        };
        let has_gained = !records.is_empty() && records.iter().all(&mut log);
        let is_whole = !self.lacks_last_tree(shared)?;
        if is_whole || !has_gained {
            let (tree, _) = self.trees.pop()?;
            self.held = None;
            tracing::error!(space = %self.space, %tree, mended = is_whole, "a peer has a saved change that was missing here");
        }
        Some(is_whole)
    }

    /// `None` once there is nothing left to ask.
    pub fn advance(&mut self, shared: &mut Shared, peers: &mut Peers) -> Option<()> {
        while self.awaited.is_none() {
            if self.trees.is_empty() {
                self.compare(shared)?;
            } else if !self.lacks_last_tree(shared).unwrap_or(true) {
                (_, self.held) = (self.trees.pop(), None);
            } else if self.has_passed_round(shared, peers) {
                self.fetch(shared)?;
            } else {
                return (shared.now < self.until).then_some(());
            }
        }
        Some(())
    }

    fn compare(&mut self, shared: &mut Shared) -> Option<()> {
        let (ty, comparison) = self.types.last_mut()?;
        match comparison.next_ask(&StoredType { store: &shared.log.store, space: self.space, ty }).ok()? {
            Some((id, ask)) => {
                self.awaited = Some(Awaited::Answer(id));
                shared.send(self.conn, &Message::Audit(Note::Ask(self.space, ty.clone(), ask)));
            }
            None => drop(self.types.pop()),
        }
        Some(())
    }

    fn lacks_last_tree(&self, shared: &Shared) -> Option<bool> {
        let ((ty, _), (tree, heads)) = (self.types.last()?, self.trees.last()?);
        let tip = shared.log.tip(self.space, ty, *tree).ok()?;
        Some(!shared.log.store.missing(self.space, ty, *tree, &tip, heads).ok()?.is_empty())
    }

    fn has_passed_round(&mut self, shared: &Shared, peers: &mut Peers) -> bool {
        let place = shared.peek_place(self.space);
        let round = *self.round.get_or_insert_with(|| peers.begin_round(shared.me(), &place));
        let pong = peers.followers.get(&(self.peer, Lane::Kept)).and_then(|follower| follower.pong.as_ref());
        pong.is_some_and(|pong| pong.number >= round && pong.standing.is_clear(self.peer, &place))
    }

    fn fetch(&mut self, shared: &mut Shared) -> Option<()> {
        let tree = TreeName { space: self.space, ty: self.types.last()?.0.clone(), id: self.trees.last()?.0 };
        let own = shared.log.tip(tree.space, &tree.ty, tree.id).ok()?.heads;
        let held = self.held.get_or_insert(own).clone();
        shared.send(self.conn, &Message::WantHistory { request: REQUEST, tree, held });
        self.awaited = Some(Awaited::History);
        Some(())
    }
}
