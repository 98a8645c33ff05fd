//! Asking the node whether it has a change, where only the history of a skipped object would tell that it was saved, or that a
//! restore has lost it.

use std::collections::VecDeque;

use instep_model::{ChangeId, TreeId, TypeName};
use instep_wire::{Channel, Now, ToNode};

use crate::{Event, Result, core::Core, outbox::Local, stream::Stream};

/// The most questions that wait, and the most that are remembered to have found nothing.
const REMEMBERED: usize = 1024;

#[derive(Debug, PartialEq)]
struct Question {
    ty: TypeName,
    tree: TreeId,
    change: ChangeId,
}

#[derive(Debug, Default)]
pub(crate) struct SaveChecks {
    waiting: VecDeque<Question>,
    /// The heads from before a restore that the open question is about. With none, it is about the first that waits.
    old_heads: Vec<(TreeId, ChangeId)>,
    /// The subscription on which that has been asked.
    asked_on: Option<Channel>,
    in_vain: VecDeque<Question>,
    /// The time of the last call that waits for one.
    pub called_at: Now,
}

impl SaveChecks {
    /// Has the node asked about a change. Says false instead, once, if that has been in vain.
    pub fn want(&mut self, core: &mut Core, ty: TypeName, tree: TreeId, change: ChangeId) -> bool {
        let question = Question { ty, tree, change };
        if let Some(at) = self.in_vain.iter().position(|asked| *asked == question) {
            self.in_vain.remove(at);
            return false;
        }
        if self.waiting.len() < REMEMBERED && !self.waiting.contains(&question) {
            self.waiting.push_back(question);
            core.clock.again();
        }
        true
    }

    /// Answers do not name their questions. So it asks only while no other is open, and the next answer is its own.
    pub fn ask(&mut self, core: &mut Core, local: &mut Local, stream: &mut Stream) -> Result<()> {
        if !self.waiting.is_empty() {
            stream.recheck(core, self.called_at);
        }
        let (Some(channel), Some(following)) = (stream.channel(), stream.following()) else { return Ok(()) };
        let is_quiet = stream.inbox().is_some_and(|inbox| inbox.is_empty() || inbox.waits_since().is_some());
        if self.has_asked(channel) || !is_quiet {
            return Ok(());
        }
        self.drop_old_heads(core, local)?;
        let (ty, changes) = if let Some(Question { ty, tree, change }) = self.waiting.front() {
            (ty.clone(), vec![(*tree, *change)])
        } else if following.covers(0)
            && let Some((ty, heads)) = local.change_trees(core, |trees, core| Ok(trees.old_heads_to_ask(core)))?
        {
            self.old_heads = heads.clone();
            (ty, heads)
        } else {
            return Ok(());
        };
        let by_tree = changes.chunk_by(|one, next| one.0 == next.0);
        let trees = by_tree.map(|of_tree| (of_tree[0].0, of_tree.iter().map(|(_, id)| *id).collect())).collect();
        stream.send(core, &ToNode::Locate { channel, ty, trees });
        self.asked_on = Some(channel);
        Ok(())
    }

    /// Leaves the old heads that have got no answer to a later question.
    fn drop_old_heads(&mut self, core: &mut Core, local: &mut Local) -> Result<()> {
        for (tree, _) in self.old_heads.drain(..) {
            local.change_trees(core, |trees, _| {
                trees.ask_again(tree);
                Ok(())
            })?;
        }
        Ok(())
    }

    pub fn are_waiting(&self) -> bool {
        !self.waiting.is_empty()
    }

    pub fn has_asked(&self, channel: Channel) -> bool {
        self.asked_on == Some(channel)
    }

    /// Gives up the open question, at which the node has ended the session. Whoever still waits asks again.
    pub fn give_up(&mut self) {
        self.asked_on = None;
        self.waiting.clear();
    }

    pub fn take_answer(&mut self, core: &mut Core, local: &mut Local, places: &[Option<u64>]) -> Result<()> {
        self.asked_on = None;
        if !self.old_heads.is_empty() {
            // A disk with no room takes no note, so they are asked about again.
            if places.len() != self.old_heads.len() || core.room.is_tight() || core.is_blocked() {
                return Ok(());
            }
            let mut answers = self.old_heads.drain(..).zip(places);
            return local.change_trees(core, |trees, core| {
                answers.try_for_each(|((tree, head), place)| trees.note_old_head(core, tree, head, place.is_none()))
            });
        }
        let Some(question) = self.waiting.pop_front() else { return Ok(()) };
        if let [Some(_)] = places {
            core.lately_saved.add(local.id(), question.tree, question.change);
        } else {
            self.in_vain.truncate(REMEMBERED - 1);
            self.in_vain.push_front(question);
        }
        core.tell(Event::Barrier { space: local.id() });
        Ok(())
    }
}
