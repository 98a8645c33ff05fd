//! A relay's part: taking up a space, following its owner's stream, and giving devices back.

use instep_model::{Members, NodeIndex, SpaceId};
use instep_wire::{End, Malformed, Now, PayloadMessage, ToDevice, ToNode};

use super::{
    Forwarded, Note,
    load::Load,
    mirror::{Mirror, Stream},
};
use crate::{Feed, Source, Standing, request::Want};

/// When a device may repeat a request that was lost with the link to the owner.
const REPEAT_MS: u32 = 100;

impl Feed {
    pub(super) fn invited(&mut self, source: &mut impl Source, owner: NodeIndex, space: SpaceId) {
        let owner_sends = self.mirrors.inviting.take().filter(|(node, _)| *node == owner).map(|(_, sends)| sends);
        if self.mirrors.get(space).is_none_or(|mirror| mirror.owner != owner) {
            let is_stranger = matches!(source.standing(space, None), Standing::Ended(End::Redirect(_)));
            let busy_from = owner_sends.unwrap_or(u64::MAX).min(self.shared.config.serve_bytes_per_s) / 2;
            if !is_stranger || self.relays(space) || self.live_bytes_per_s > busy_from {
                return self.mirrors.outbox.push_back((owner, Note::Decline(space)));
            }
            self.reset([(space, End::Unavailable)]);
            self.mirrors.numbered += 1;
            let members = Members::new(space, self.shared.map.admin);
            self.mirrors.spaces.insert(space, Mirror::new(owner, self.mirrors.numbered as u32, members, self.now));
        }
        let copy = self.shared.spaces.follow_copy(space, self.now);
        let subscription = self.mirrors.spaces.get_mut(&space).and_then(|mirror| mirror.subscribe(space, copy));
        self.mirrors.outbox.extend(subscription.map(|subscribe| (owner, Note::Up(subscribe))));
    }

    /// Takes an owner's figures. A relay that is well over its share sends some devices back, to be handed to others.
    pub(super) fn owner_reported(&mut self, owner: NodeIndex, space: SpaceId, load: Load) {
        self.mirrors.inviting = Some((owner, load.bytes_per_s));
        let Some(why) = self.mirrors.get(space).filter(|mirror| mirror.owner == owner).map(Mirror::to_owner) else {
            return;
        };
        let share = usize::try_from(load.devices).unwrap_or(usize::MAX);
        let excess = self.device_sessions(space).count().saturating_sub(share.saturating_add(share / 4 + 1));
        let in_step = self.device_sessions(space).filter(|it| !it.session.behind && it.is_at_rest(self.now));
        for (conn, channel) in in_step.take(excess.div_ceil(4)).map(|it| (it.conn, it.channel)).collect::<Vec<_>>() {
            self.end_session(conn, channel, why.clone());
        }
    }

    /// Takes a message in the stream from an owner.
    pub(super) fn relayed(
        &mut self,
        source: &mut impl Source,
        owner: NodeIndex,
        mut message: ToDevice,
    ) -> Result<(), Malformed> {
        let mut mirrors = self.mirrors.spaces.iter_mut().filter(|(_, mirror)| mirror.owner == owner);
        if let Some(request) = request_of(&mut message) {
            let Some((space, mut forwarded)) =
                mirrors.find_map(|(space, mirror)| Some((*space, mirror.forwarded.remove(request)?)))
            else {
                return Ok(());
            };
            *request = forwarded.request;
            if let Some((ty, fetch)) = forwarded.page.take() {
                self.shared.pages.keep(space, ty, &fetch, &message, self.now);
            }
            self.pass_on(&forwarded, message);
            return Ok(());
        }
        let (ToDevice::Started { channel, .. }
        | ToDevice::Goal { channel, .. }
        | ToDevice::Feed { channel, .. }
        | ToDevice::Beat { channel, .. }
        | ToDevice::Ended { channel, .. }) = message
        else {
            return Ok(());
        };
        let Some((&space, mirror)) = mirrors.find(|(_, mirror)| mirror.channel == channel) else { return Ok(()) };
        match message {
            ToDevice::Started { .. } => {
                let (sync, lost) = (mirror.started(), std::mem::take(&mut mirror.forwarded));
                self.mirrors.outbox.extend(sync.map(|sync| (owner, Note::Up(sync))));
                lost.values().for_each(|forwarded| self.put_off(forwarded));
            }
            // Without `Started`, the stream began while there was no link, and any part of it may be missing.
            ToDevice::Feed { ty, batch, state, .. } if mirror.stream == Stream::Flowing => {
                mirror.heard(self.now);
                mirror.feed(self.shared.spaces.follow_copy(space, self.now), &ty, &batch, state)?;
            }
            ToDevice::Goal { goal, .. } if mirror.stream == Stream::Flowing => mirror.goal = Some(goal.cut),
            ToDevice::Beat { token, .. } if mirror.stream == Stream::Flowing => {
                mirror.beat(self.shared.spaces.follow_copy(space, self.now), token, self.now);
                self.flush_by(Now::ZERO);
                self.mirrors.ask_for_barrier(space);
                self.look_in(source);
            }
            _ => self.drop_mirrors(|mirror| mirror.owner == owner && mirror.channel == channel),
        }
        Ok(())
    }

    /// Queues the owner's answer for the device that asked.
    fn pass_on(&mut self, forwarded: &Forwarded, answer: ToDevice) {
        if !self.take_back(forwarded, Want::Answered(Box::new(answer))) {
            self.give_up(forwarded);
        }
    }

    /// Has a device ask again.
    fn put_off(&mut self, forwarded: &Forwarded) {
        match forwarded.is_payload {
            true => self.give_up(forwarded),
            false => self.pass_on(forwarded, ToDevice::Later { request: forwarded.request, after_ms: REPEAT_MS }),
        }
    }

    /// Keeps serving from the copies that are complete, while waiting for `owner` to be heard again.
    pub(super) fn interrupt_mirrors(&mut self, owner: NodeIndex) {
        self.drop_mirrors(|mirror| mirror.owner == owner && !mirror.is_ready());
        for mirror in self.mirrors.spaces.values_mut().filter(|mirror| mirror.owner == owner) {
            self.mirrors.numbered += 1;
            mirror.interrupt(self.mirrors.numbered as u32, self.now);
        }
    }

    /// Stops relaying a space, if it is relayed. The caller ends its sessions.
    pub(super) fn forget_mirror(&mut self, space: SpaceId) {
        if let Some(Mirror { owner, channel, forwarded, .. }) = self.mirrors.spaces.remove(&space) {
            self.mirrors.outbox.push_back((owner, Note::Up(ToNode::Unsubscribe { channel })));
            forwarded.values().for_each(|forwarded| self.give_up(forwarded));
        }
    }

    fn give_up(&mut self, forwarded: &Forwarded) {
        if forwarded.is_payload {
            self.send(forwarded.conn, &ToDevice::Payload(PayloadMessage::Missing { request: forwarded.request }));
        }
    }

    /// Stops relaying some spaces, and sends their devices to the owners: the other two, if this one is out of reach.
    pub(super) fn drop_mirrors(&mut self, is_over: impl Fn(&Mirror) -> bool) {
        let over = self.mirrors.spaces.iter().filter(|(_, mirror)| is_over(mirror));
        let over: Vec<_> = over.map(|(space, mirror)| (*space, mirror.silent_owner(self.now))).collect();
        for (space, silent) in over {
            let owners = self.shared.map.owners(&space);
            let why = End::Redirect(owners.into_iter().filter(|it| Some(*it) != silent).collect());
            self.reset([(space, why)]);
        }
    }
}

/// The request that a message answers, if it does.
fn request_of(message: &mut ToDevice) -> Option<&mut u64> {
    match message {
        ToDevice::Page { request, .. }
        | ToDevice::Pulled { request, .. }
        | ToDevice::Later { request, .. }
        | ToDevice::Payload(PayloadMessage::Part { request, .. } | PayloadMessage::Missing { request }) => {
            Some(request)
        }
        _ => None,
    }
}
