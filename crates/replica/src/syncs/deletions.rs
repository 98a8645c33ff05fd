//! Asking the node for the deletions that the feed does not bring.
//!
//! The feed has only the head of a skipped tree's purge, and nothing of one whose period has expired. And a full disk takes
//! no frame at all, so such a device asks again and again what has been erased, and whether a period has expired.
//! A disk that is only short takes heads, but may never fetch the purges behind them, so it asks for those too.
//! A disk that hangs or fails holds up the feed as well, so there the device asks for the purges once a batch waits for a deletion.
//!
//! A cutoff counts only once the feed has brought it and it is stored. Earlier, it would take an edit out of the outbox while the
//! object is still shown.

use std::{collections::BTreeMap, time::Duration};

use instep_model::{Deletion, Heads, Since, SpaceId, TreeId, TypeName, codec::Reader, verify_changes};
use instep_wire::{Finding, LookUp, Now, PurgeCursor, Record, RequestId};

use super::sent_look_up::SentLookUp;
use crate::{
    Result,
    core::{Core, Level},
    outbox::Local,
    stream::Stream,
};

/// How often a device with a short or full disk asks.
const POLL_EVERY: Duration = Duration::from_secs(15);
/// A question that no answer has settled is repeated after this long.
const PATIENCE: Duration = Duration::from_secs(10);
/// The most questions that wait for the node.
const ASKED: usize = 4;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Question {
    Purges,
    Cutoffs,
    PurgeOf(TreeId),
}

#[derive(Debug, Default)]
pub(crate) struct Deletions {
    asked: BTreeMap<Question, SentLookUp>,
    poll_at: Now,
    purges: PurgeCursor,
    needs_members: bool,
}

fn records_in(bytes: &[u8], space: SpaceId) -> impl Iterator<Item = Record> {
    let mut input = Reader::new(bytes);
    std::iter::from_fn(move || Record::decode(&mut input, space).ok())
}

/// The purge of `tree`, if a node has found one with a sound signature.
fn purge_in(finding: &Finding, space: SpaceId, tree: TreeId) -> Option<Record> {
    let Finding::Tree { records, .. } = finding else { return None };
    records_in(records, space).next().filter(|Record { ty, change, .. }| {
        change.purged_root().is_some_and(|root| root.id() == tree && (root.space, &root.ty) == (space, ty))
            && verify_changes([change])
    })
}

impl Deletions {
    /// Whether a deletion waits for the membership, which even a full disk then has to take.
    pub fn needs_members(&self) -> bool {
        self.needs_members
    }

    /// Sends the questions that are due.
    pub fn ask(&mut self, core: &mut Core, local: &mut Local, stream: &mut Stream) {
        let has_matched = stream.following().is_some_and(|following| following.has_recent_members());
        if self.needs_members && (stream.is_denied() || has_matched && local.trees().has_members(core)) {
            self.needs_members = false;
        }
        let Some(channel) = stream.channel() else { return };
        self.asked.retain(|_, sent| sent.is_on(channel) && !sent.is_overdue(core, PATIENCE));
        if core.room.bulk_bytes() == 0 && core.clock.due(self.poll_at) {
            self.send(core, local, stream, Question::Purges);
            if core.room.level() == Level::Nothing {
                self.send(core, local, stream, Question::Cutoffs);
            }
        }
        if (core.is_backlogged() || core.is_blocked()) && local.take_news_of_gone() {
            self.send(core, local, stream, Question::Purges);
        }
        local.review_refused(core);
        for tree in local.awaited_purges().take(ASKED).filter(|_| !self.needs_members).collect::<Vec<_>>() {
            if self.asked.len() < ASKED {
                self.send(core, local, stream, Question::PurgeOf(tree));
            }
        }
    }

    fn send(&mut self, core: &mut Core, local: &Local, stream: &mut Stream, question: Question) {
        if self.asked.contains_key(&question) {
            return;
        }
        let what = match question {
            Question::Purges => LookUp::Purges(self.purges),
            Question::Cutoffs => {
                let tree = local.trees().members().tree();
                let held = local.received_heads(tree, local.locate(core, tree).ok().and_then(|(_, stub)| stub));
                LookUp::Tree { tree, ty: Some(TypeName::members()), since: Since::Heads(held) }
            }
            Question::PurgeOf(tree) => {
                let ty = local.locate(core, tree).ok().map(|(ty, _)| ty);
                LookUp::Tree { tree, ty, since: Since::Heads(Heads::default()) }
            }
        };
        if let Some(sent) = SentLookUp::send(core, stream, what, PATIENCE) {
            self.asked.insert(question, sent);
        }
    }

    pub fn has_asked(&self, request: RequestId) -> bool {
        self.asked.values().any(|sent| sent.request == request)
    }

    /// Acts on an answer, in the open commit.
    pub fn take_answer(
        &mut self,
        core: &mut Core,
        local: &mut Local,
        stream: &mut Stream,
        request: RequestId,
        finding: Finding,
    ) -> Result<()> {
        let Some((question, sent)) = self.asked.extract_if(.., |_, sent| sent.request == request).next() else {
            return Ok(());
        };
        let space = local.id();
        match (question, finding) {
            (Question::Purges, Finding::Purges { trees, next }) => {
                self.purges = next;
                if trees.is_empty() {
                    self.poll_at = core.clock.now + POLL_EVERY;
                } else {
                    self.send(core, local, stream, Question::Purges);
                }
                for tree in trees {
                    local.note_listed_purge(core, tree);
                }
            }
            (Question::Purges, _) => self.poll_at = core.clock.now + POLL_EVERY,
            (Question::Cutoffs, Finding::Tree { records, is_cut, .. }) => {
                let deletes = |Record { ty, change, .. }| Deletion::of(space, &ty, change.tree(), &change).is_some();
                if is_cut || records_in(&records, space).any(deletes) {
                    self.fetch_members(core, stream);
                }
            }
            (Question::Cutoffs, _) => {}
            (Question::PurgeOf(tree), finding) => {
                if self.take_purge(core, local, stream, tree, &finding)? {
                    local.end_wait_for_purge(tree);
                } else {
                    self.asked.insert(question, sent);
                }
            }
        }
        Ok(())
    }

    /// Says whether the `finding` settles the question.
    fn take_purge(
        &mut self,
        core: &mut Core,
        local: &mut Local,
        stream: &mut Stream,
        tree: TreeId,
        finding: &Finding,
    ) -> Result<bool> {
        match purge_in(finding, local.id(), tree) {
            Some(purge) if local.trees().members().is_valid(&purge.change, &purge.ty) => {
                local.take_purge(core, &purge)?
            }
            // Its author's grant is on its way.
            Some(_) => {
                self.fetch_members(core, stream);
                return Ok(false);
            }
            // The node is behind the one that showed the head, or has failed a read.
            None if local.has_erased_head(core, tree) => return Ok(false),
            None if *finding == Finding::Erased => local.drop_if_expired(core, tree)?,
            None => {}
        }
        Ok(true)
    }

    /// On a full disk, the frames of the membership wait behind all others. In a new session they come first.
    fn fetch_members(&mut self, core: &mut Core, stream: &mut Stream) {
        if core.room.level() == Level::Nothing && !self.needs_members {
            self.needs_members = true;
            stream.end_session(core);
        }
    }
}
