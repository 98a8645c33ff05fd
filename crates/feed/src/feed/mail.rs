//! The way in and out for a box's mailbox. Only a device that has been let into a space gets to use it.

use std::collections::VecDeque;

use instep_model::SpaceId;
use instep_wire::{Channel, ConnId, ToDevice, bundle::Mail};

use super::Feed;

/// A device asks for one part at a time in each space, so one with this much waiting does not read.
const UNREAD_BYTES: usize = 32 << 20;

/// What devices have said, each in a space and on a subscription.
pub(super) type Heard = VecDeque<(SpaceId, (ConnId, Channel), Mail)>;

impl Feed {
    /// Has mail kept for [`Feed::take_mail`]. A node never does, and ignores it.
    pub fn open_mailbox(&mut self) {
        self.mail.get_or_insert_default();
    }

    pub(super) fn hear_mail(&mut self, conn: ConnId, channel: Channel, mail: Mail) {
        let following = self.connections.get(&conn).and_then(|it| it.sessions.following(channel));
        if let Some((heard, following)) = self.mail.as_mut().zip(following) {
            heard.push_back((following.space, (conn, channel), mail));
        }
    }

    /// Whether there is any to take.
    pub fn has_mail(&self) -> bool {
        self.mail.as_ref().is_some_and(|heard| !heard.is_empty())
    }

    /// The next thing that a device has said.
    pub fn take_mail(&mut self) -> Option<(SpaceId, (ConnId, Channel), Mail)> {
        self.mail.as_mut()?.pop_front()
    }

    /// The subscriptions that have been let into a space.
    pub fn followers(&self, space: SpaceId) -> Vec<(ConnId, Channel)> {
        let sessions =
            self.connections.iter().flat_map(|(conn, it)| it.sessions.iter().map(move |session| (*conn, session)));
        let admitted = sessions.filter(|(_, (_, session))| session.following().is_some_and(|it| it.space == space));
        admitted.map(|(conn, (channel, _))| (conn, *channel)).collect()
    }

    /// Says something on a subscription.
    pub fn send_mail(&mut self, (conn, channel): (ConnId, Channel), mail: Mail) {
        match self.connections.get(&conn) {
            Some(it) if it.port.queued_bytes() > UNREAD_BYTES => self.disconnect(conn, "it does not read its mail"),
            _ => self.send(conn, &ToDevice::Mail { channel, mail }),
        }
    }
}
