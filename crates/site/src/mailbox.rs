//! Passing the writes that one tablet has shared on to the others. The box's replica keeps them, as a tablet's does.

use std::collections::{BTreeMap, BTreeSet};

use instep_feed::Feed;
use instep_model::SpaceId;
use instep_replica::{Exchange, Replica};
use instep_wire::{Channel, ConnId};

#[derive(Debug, Default)]
pub(crate) struct Mailbox {
    ends: BTreeMap<(SpaceId, (ConnId, Channel)), Exchange>,
}

impl Mailbox {
    /// Answers the tablets, and tells them of what is new.
    pub fn take_turn(&mut self, feed: &mut Feed, replica: &mut Replica) {
        let mut spaces = BTreeSet::from_iter(self.ends.iter().filter(|(_, end)| end.is_waiting()).map(|(of, _)| of.0));
        let mut step = |feed: &mut Feed, replica: &mut Replica, space, line, heard| {
            for mail in replica.exchange(space, self.ends.entry((space, line)).or_default(), heard) {
                feed.send_mail(line, mail);
            }
        };
        while let Some((space, line, mail)) = feed.take_mail() {
            step(feed, replica, space, line, Some(mail));
        }
        spaces.extend(replica.spaces_with_mail());
        for space in spaces {
            for line in feed.followers(space) {
                step(feed, replica, space, line, None);
            }
        }
        self.ends.retain(|(_, (conn, channel)), _| feed.has_subscription(*conn, *channel));
    }
}
