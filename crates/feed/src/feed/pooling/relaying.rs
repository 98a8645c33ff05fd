//! A relay's part in the feed: taking up a space, passing on what its owner sends, and giving devices back.

use instep_model::{DeviceId, Members, NodeIndex, OWNERS, Selection, SpaceId};
use instep_wire::{End, Malformed, Now, PayloadMessage, ToDevice};

use crate::{
    feed::Feed,
    permit::Guarded,
    relay::{Down, Event, Forwarded, Load, Mirror, Note, Pool, StreamId, Up},
    requests::{Want, soon},
    seam::{Source, Standing},
};

/// The copy of a closed space may have changes and members that its owners have lost, and no device is there to serve.
pub(super) fn is_closed(source: &mut impl Source, space: SpaceId) -> bool {
    source.is_closed_to(space, &DeviceId::default())
}

impl Feed {
    /// An owner wants this node as a relay.
    pub(super) fn take_roster(
        &mut self,
        source: &mut impl Source,
        (space, owner): (SpaceId, NodeIndex),
        roster: &[(NodeIndex, Load)],
        selected: &Selection,
    ) {
        let now = self.now;
        if self.relays.get(space).is_none() {
            // Nodes that are about as busy as each other gain nothing by relaying for each other.
            let is_stranger = matches!(source.standing(space, None), Standing::Ended(End::Redirect(_)));
            let busiest = roster.iter().map(|(_, load)| load.bytes_per_s).max().unwrap_or(0);
            let busy_from = busiest.min(self.config.serve_bytes_per_s) / 2;
            if !is_stranger || is_closed(source, space) || self.relays.bytes_per_s > busy_from {
                return self.relays.outbox.push_back((owner, space, Note::Decline));
            }
            self.reset([(space, End::Unavailable)]);
            self.relays.mirrors.insert(space, Mirror::new(space, Members::new(space, self.map.admin), now));
        }
        let copy = self.spaces.follow_copy(space, now);
        if let Some(mirror) = self.relays.mirrors.get_mut(&space) {
            mirror.carry(selected, &mut self.relays.outbox);
            mirror.note_roster(copy, owner, &mut self.relays.outbox, now);
        }
        if self.relays.get(space).is_some_and(|mirror| mirror.is_held_up(owner)) {
            return;
        }
        let pool = self.relays.pools.entry(space).or_insert_with(|| Pool::new(source.me()));
        // An owner that has just started knows less than the others.
        if roster.iter().any(|(node, load)| *node == source.me() && *load != Load::default()) {
            pool.hear_roster(roster, now);
        }
    }

    /// Takes a note in an owner's stream.
    pub(super) fn take_down(
        &mut self,
        space: SpaceId,
        (owner, stream, number): (NodeIndex, StreamId, u64),
        down: Down,
    ) -> Result<(), Malformed> {
        let Some(mirror) = self.relays.mirrors.get_mut(&space) else {
            self.relays.outbox.extend((!matches!(down, Down::Ended)).then_some((
                owner,
                space,
                Note::Up(stream, Up::Leave),
            )));
            return Ok(());
        };
        let copy = self.spaces.follow_copy(space, self.now);
        mirror.hear(copy, (owner, stream, number), down, &mut self.relays.outbox, self.now)
    }

    /// Has each relay's hold look at its timers, acts on what has happened there, and gives up those that have ended.
    pub(super) fn tend_mirrors(&mut self, source: &mut impl Source) {
        let (me, now) = (source.me(), self.now);
        for space in self.relays.mirrors.keys().copied().collect::<Vec<_>>() {
            let Some(mirror) = self.relays.mirrors.get_mut(&space) else { continue };
            if mirror.has_ended(now) || is_closed(source, space) {
                self.reset([(space, End::Redirect(self.map.owners(&space).to_vec()))]);
                continue;
            }
            if mirror.ranked_by != Some(self.map.version) {
                // Each owner is the first choice of a third of the relays. If it fails, the two others get half of those each.
                let (ranking, mut owners) = (self.map.ranking(&space), self.map.owners(&space).to_vec());
                let rank = ranking.iter().position(|node| *node == me).unwrap_or(0);
                owners.rotate_left(rank % OWNERS);
                if (rank / OWNERS).is_multiple_of(2) {
                    owners[1..].reverse();
                }
                mirror.owners = owners;
                mirror.ranked_by = Some(self.map.version);
            }
            mirror.tend(self.spaces.follow_copy(space, now), &mut self.relays.outbox, now);
            for event in std::mem::take(&mut mirror.events) {
                self.take_event(space, event);
            }
        }
    }

    /// Has the owners count the changes after this relay's last cut, if that is late.
    pub(super) fn ask_how_late(&mut self, id: SpaceId) {
        let Some((mirror, space)) = self.relays.mirrors.get_mut(&id).zip(self.spaces.peek(id)) else { return };
        let Some(last) = space.cuts.newest().filter(|_| mirror.is_late()) else { return mirror.counted = None };
        let late = || Note::Late(last.cut.clone(), space.count_to(last.offset));
        self.relays.outbox.extend(mirror.owners.iter().map(|owner| (*owner, id, late())));
    }

    /// Tells the devices of late relays how many changes those lack, since no frame of theirs can.
    pub(crate) fn tell_how_late(&mut self) {
        let lacked = self.relays.mirrors.iter().filter(|(_, mirror)| mirror.is_late()).filter_map(|(id, mirror)| {
            let space = self.spaces.peek(*id)?;
            let changes = mirror.counted?.saturating_sub(space.count_to(space.cuts.newest()?.offset));
            Some((*id, u64::try_from(changes).unwrap_or(0)))
        });
        for (id, changes) in Vec::from_iter(lacked) {
            let started = self.device_sessions(id).filter(|it| it.session.following().is_some());
            for (conn, channel) in Vec::from_iter(started.map(|it| (it.conn, it.channel))) {
                self.send(conn, &ToDevice::Lacked { channel, changes });
            }
        }
    }

    fn take_event(&mut self, space: SpaceId, event: Event) {
        match event {
            Event::Advanced => {
                self.drop_erased(space);
                self.drop_relayed_periods(space);
                self.flush_by(Now::ZERO);
            }
            Event::Spliced => self.runs.stored.ask_anew(space),
            Event::Answered(forwarded, answer) if answer.is_finding() => {
                self.pass_on_finding(space, forwarded.conn, answer);
            }
            Event::Answered(forwarded, answer) => {
                // The device will soon try the owners, of which another may have it. They must not send it back here.
                if answer.is_missing_payload()
                    && let Some(device) = self.connections.get(&forwarded.conn).map(|connection| connection.device)
                {
                    self.relays.outbox.extend(self.map.owners(&space).map(|owner| (owner, space, Note::Keep(device))));
                }
                if !self.take_back(&forwarded, Want::Answered(answer)) {
                    self.give_up(&forwarded);
                }
            }
            Event::Lost(forwarded) => {
                self.take_back(&forwarded, Want::Answered(Guarded::new(space, None, soon(forwarded.request))));
            }
            Event::Disordered(conn, channel) => self.end_session(conn, channel, End::Unavailable),
        }
    }

    /// Stops relaying a space, if it is relayed. The caller ends its sessions.
    pub(super) fn forget_mirror(&mut self, space: SpaceId) {
        let Some(mirror) = self.relays.mirrors.remove(&space) else { return };
        for forwarded in mirror.end(&mut self.relays.outbox) {
            self.give_up(&forwarded);
        }
    }

    fn give_up(&mut self, forwarded: &Forwarded) {
        if forwarded.is_payload {
            self.send(forwarded.conn, &ToDevice::Payload(PayloadMessage::Missing { request: forwarded.request }));
        }
    }
}
