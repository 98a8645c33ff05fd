//! Asking the node whether it has a change, where only the history of a skipped object would tell that it was saved.

use std::collections::VecDeque;

use instep_model::{ChangeId, SpaceId, TreeId, TypeName};
use instep_wire::{Channel, Now, ToNode};

use crate::{Event, core::Core, stream::Stream};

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
    /// The subscription on which the first of those has been asked.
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
    pub fn ask(&mut self, core: &mut Core, stream: &mut Stream) {
        let Some(Question { ty, tree, change }) = self.waiting.front() else { return };
        stream.recheck(core, self.called_at);
        if let Some(channel) = stream.channel().filter(|channel| !self.has_asked(*channel))
            && stream.following().is_some()
            && stream.inbox().is_some_and(|inbox| inbox.is_empty() || inbox.waits_since().is_some())
        {
            stream.send(core, &ToNode::Locate { channel, ty: ty.clone(), trees: vec![(*tree, vec![*change])] });
            self.asked_on = Some(channel);
        }
    }

    pub fn has_asked(&self, channel: Channel) -> bool {
        self.asked_on == Some(channel)
    }

    /// Gives up the open question, at which the node has ended the session. Whoever still waits asks again.
    pub fn give_up(&mut self) {
        self.asked_on = None;
        self.waiting.clear();
    }

    pub fn take_answer(&mut self, core: &mut Core, space: SpaceId, places: &[Option<u64>]) {
        self.asked_on = None;
        let Some(question) = self.waiting.pop_front() else { return };
        if let [Some(_)] = places {
            core.lately_saved.add(space, question.tree, question.change);
        } else {
            self.in_vain.truncate(REMEMBERED - 1);
            self.in_vain.push_front(question);
        }
        core.tell(Event::Barrier { space });
    }
}
