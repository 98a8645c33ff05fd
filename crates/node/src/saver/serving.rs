//! The seam between saving and serving: the notices that the feed gets, and its visits.

use std::collections::{BTreeSet, VecDeque};

use instep_feed::{Feed, Notice, Recorder};
use instep_model::{Deletion, DeviceId, SpaceId};
use instep_rules::Cause;
use instep_store::Listed;
use instep_wire::{ConnId, Now, ToDevice};

use super::Saver;
use crate::{driver::Remote, ledger::Ledger, ready::Released, sessions::Served};

/// A visit answers no further operators once its answers have this size. A list of spaces takes milliseconds, and nothing is
/// saved or served meanwhile.
const ANSWER_BYTES: usize = 16 << 10;

/// What waits for the feed.
#[derive(Default)]
pub(super) struct Serving {
    pub recorder: Recorder,
    notices: Vec<Notice>,
    /// The version of the map that the feed has.
    map_version: u64,
    /// Operators' requests. The answers have the feed's figures.
    pub requests: VecDeque<(ConnId, DeviceId, bytes::Bytes)>,
    /// Whether to free what only spaces with devices need.
    pub is_sweep_due: bool,
}

impl Serving {
    pub fn tell(&mut self, ledger: &Ledger, notice: Notice) {
        self.bring_up_to_date(ledger);
        self.notices.push(notice);
    }

    fn take_all(&mut self, _: &Released<'_>) -> Vec<Notice> {
        std::mem::take(&mut self.notices)
    }

    /// Takes those that rest on nothing stored, ahead of the others.
    fn take_those_without_facts(&mut self) -> Vec<Notice> {
        self.notices.extract_if(.., |notice| matches!(notice, Notice::Closed(_) | Notice::Visit)).collect()
    }

    fn bring_up_to_date(&mut self, ledger: &Ledger) {
        self.notices.extend(self.recorder.take());
        let map = &ledger.layout.map;
        if std::mem::replace(&mut self.map_version, map.version) != map.version {
            self.notices.push(Notice::Map(map.clone().into()));
        }
    }
}

impl Saver {
    /// What the feed has yet to hear, in order. A node that cannot go on says nothing more.
    pub fn take_notices(&mut self) -> impl Iterator<Item = Notice> + use<> {
        self.serving.bring_up_to_date(&self.ledger);
        let (has_stopped, is_held_for_long) = (self.has_stopped(), self.is_held_for_long());
        let notices = match self.ready.release() {
            _ if has_stopped => Vec::new(),
            Some(released) => self.serving.take_all(&released),
            None if is_held_for_long => self.serving.take_those_without_facts(),
            None => Vec::new(),
        };
        notices.into_iter()
    }

    /// Whether a visit would get anywhere. If not, a [`Notice::Visit`] comes once it would.
    pub fn can_host(&self) -> bool {
        !self.is_rebuilding() && (!self.ready.is_held() || self.is_stuck() && !self.serving.requests.is_empty())
    }

    /// Has the feed [visit](Feed::visit), if the saver [can host](Saver::can_host) it. It must have heard all notices
    /// that have been taken. Look at [`Saver::next_wake`] afterwards.
    pub fn host(&mut self, feed: &mut Feed, now: Now) {
        self.now = now;
        if !self.can_host() {
            return;
        }
        self.answer_operators(feed, now);
        // An operator's request may have changed who is let in.
        if self.ready.is_held() {
            return;
        }
        for notice in self.take_notices() {
            feed.hear(notice, now);
        }
        feed.visit(&mut self.source(), now);
        self.send_relay_notes(feed);
        self.sightings.add(feed.take_sightings(false, now));
        if std::mem::take(&mut self.serving.is_sweep_due) || self.barriers.have_piled_up() {
            let (followed, offered) = (feed.subscriptions(), self.intake.take_offered());
            self.barriers.forget(|space| !followed.contains_key(space) && !self.backups.awaits_barrier(space));
            self.log.sweep(|space| followed.contains_key(space) || offered.contains(space));
        }
        if !self.serving.requests.is_empty() {
            feed.hear(Notice::Visit, now);
        }
    }

    fn answer_operators(&mut self, feed: &mut Feed, now: Now) {
        let is_stuck = self.is_stuck();
        let mut bytes = 0;
        while bytes < ANSWER_BYTES
            && let Some((conn, id, request)) = self.serving.requests.pop_front()
        {
            let Some(reply) = self.answer_operator(feed, Remote { conn, id }, &request) else {
                self.stirred = true;
                continue;
            };
            bytes += reply.len();
            if is_stuck {
                feed.hear(Notice::Send(conn, ToDevice::Admin(reply).into()), now);
            } else {
                // It goes with the next turn, which does not come if the ledger cannot be written.
                self.replies.admin(conn, reply);
                self.stirred = true;
            }
        }
    }

    pub(super) fn source(&mut self) -> Served<'_> {
        let now = self.now;
        let Self { log, ledger, replication, barriers, payloads, serving, stirred, strangers, intake, .. } = self;
        Served {
            log,
            ledger,
            now,
            replication,
            barriers,
            payloads,
            recorder: &mut serving.recorder,
            stirred,
            strangers: &mut strangers.refused,
            key: intake.answers.key.as_ref(),
            clock_ms: intake.wall_clock.time_ms(now),
        }
    }

    pub(super) fn tell(&mut self, notice: Notice) {
        self.serving.tell(&self.ledger, notice);
    }

    /// Tells the feed of the deletions in the index's list, from the `first` on.
    pub(super) fn tell_of_deletions(&mut self, first: usize) {
        let mut reset = BTreeSet::new();
        for Listed { space, cause, .. } in self.log.store.deletions_from(first) {
            match cause {
                Cause::Signed(Deletion::Cutoff { ty, end_ms }) => {
                    self.serving.tell(&self.ledger, Notice::CutOff { space, ty, end_ms });
                }
                // It hears of that as of any change.
                Cause::Signed(Deletion::Purge(_)) => {}
                _ => _ = reset.insert(space),
            }
        }
        if !reset.is_empty() {
            self.end_sessions(reset);
        }
    }

    /// Sends these spaces' devices elsewhere, since the index is not what their feed has been told.
    pub(super) fn end_sessions(&mut self, spaces: impl IntoIterator<Item = SpaceId>) {
        self.tell(Notice::Reset(spaces.into_iter().collect()));
    }
}
