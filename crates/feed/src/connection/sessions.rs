//! A connection's sessions. There may be thousands, so the search for the next frame looks only at those that may have one.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Deref,
};

use instep_wire::Channel;

use crate::session::{Following, Session};

/// A session at rest gets work only by being changed, and every way to change one leads through here.
#[derive(Debug, Default)]
pub(crate) struct Sessions {
    all: BTreeMap<Channel, Session>,
    /// All that are not at rest, and perhaps the one that was last lent out.
    busy: BTreeSet<Channel>,
    lent: Option<Channel>,
}

impl Deref for Sessions {
    type Target = BTreeMap<Channel, Session>;

    fn deref(&self) -> &Self::Target {
        &self.all
    }
}

impl Sessions {
    pub fn insert(&mut self, channel: Channel, session: Session) {
        self.all.insert(channel, session);
        self.get_mut(&channel);
    }

    pub fn remove(&mut self, channel: &Channel) {
        self.all.remove(channel);
        self.busy.remove(channel);
    }

    pub fn get_mut(&mut self, channel: &Channel) -> Option<&mut Session> {
        if let Some(before) = self.lent.replace(*channel).filter(|it| self.all.get(it).is_some_and(Session::is_at_rest))
        {
            self.busy.remove(&before);
        }
        self.all.get_mut(channel).inspect(|_| _ = self.busy.insert(*channel))
    }

    /// The session on a channel, once its stream has begun.
    pub fn following(&self, channel: Channel) -> Option<&Following> {
        self.all.get(&channel)?.following()
    }

    /// Lets `edit` change each.
    pub fn edit_each(&mut self, mut edit: impl FnMut(Channel, &mut Session)) {
        for (channel, session) in &mut self.all {
            let was_at_rest = session.is_at_rest();
            edit(*channel, session);
            match (was_at_rest, session.is_at_rest()) {
                (true, false) => _ = self.busy.insert(*channel),
                (false, true) => _ = self.busy.remove(channel),
                _ => {}
            }
        }
    }

    /// Those that may have a frame, in turn from the one after `last`.
    pub fn busy_after(&self, last: Channel) -> impl Iterator<Item = (Channel, &Following)> {
        let later = self.busy.range(last..).filter(move |channel| **channel != last);
        later.chain(self.busy.range(..=last)).filter_map(|channel| Some((*channel, self.following(*channel)?)))
    }
}
