//! The feed's part in a pool, as an owner or as a relay: measuring its load, reporting it, and handing devices on.

use std::{collections::BTreeMap, time::Duration};

use instep_model::{NodeIndex, OWNERS, Role, Selection, SpaceId, TypeName};
use instep_store::Offset;
use instep_wire::{Channel, ConnId, Cursor, End, Now};

use crate::{
    connection::Connection,
    feed::Feed,
    origin::origin_of,
    port::THIN_FRAME_BYTES,
    relay::{Duty, Guest, Load, Meter, Mirror, Note, Pool, Waiter, has_time, nodes_needed, widen},
    seam::Source,
    session::{Distance, Following, Session},
};

/// How often the nodes of a pool report, and hand on the devices that they have too many.
const REPORTS: Duration = Duration::from_millis(200);
/// A device that has asked for a comparison this recently is in the middle of one, which a relay would break off.
const COMPARING: Duration = Duration::from_secs(5);
/// A node this busy hands on even devices that wait for answers. They repeat their requests at the relay.
const SWAMPED_PERCENT: u8 = 80;
/// All relays carry the content of every type once one device in this many on some node selects them all.
const FULL_SHARE: usize = 8;

/// One device's session, and where to find it.
pub(super) struct DeviceSession<'a> {
    pub conn: ConnId,
    pub channel: Channel,
    pub session: &'a Session,
    connection: &'a Connection,
}

impl DeviceSession<'_> {
    /// Whether a move would interrupt nothing but its being kept in step, or it `must` move.
    fn may_move(&self, must: bool, now: Now) -> bool {
        let is_comparing = self.connection.compared_at.is_some_and(|at| now < at + COMPARING);
        !is_comparing && (must || self.connection.open_requests() == 0 && !self.session.is_behind())
    }
}

impl Feed {
    /// The devices' sessions with `space`, those of the newest connections first. They are the likeliest to be catching up.
    pub(super) fn device_sessions(&self, space: SpaceId) -> impl Iterator<Item = DeviceSession<'_>> {
        self.streams.of(space).map(|(conn, channel)| {
            let connection = &self.connections[&conn];
            DeviceSession { conn, channel, session: &connection.sessions[&channel], connection }
        })
    }

    /// Whether this node has more of the space's devices than it can serve.
    pub(super) fn is_swamped(&self, space: SpaceId) -> bool {
        let own = self.relays.pools.get(&space).map(Pool::own).unwrap_or_default();
        own.bytes_per_s > self.config.serve_bytes_per_s || own.busy_percent >= SWAMPED_PERCENT
    }

    fn has_line(&self, space: SpaceId) -> bool {
        self.relays.pools.get(&space).is_some_and(|pool| !pool.line.waiters.is_empty())
    }

    /// Whether no devices wait for this node, however busy its machine is.
    pub(crate) fn keeps_up(&self, space: SpaceId) -> bool {
        !self.is_crowded() && !self.has_line(space)
    }

    /// Whether a device that came here would catch up at the speed of its link, on this node or on the relay that it named.
    pub(crate) fn has_time_for_a_return(&self, space: SpaceId) -> bool {
        let pool = self.relays.pools.get(&space);
        let is_overrun = self.is_swamped(space) || self.has_line(space);
        let has_time_itself =
            has_time(self.relays.strain.percent(), self.relays.starvation.percent()) && !self.is_crowded();
        !is_overrun && pool.and_then(Pool::have_relays_time).unwrap_or(has_time_itself)
    }

    /// Measures each space's load over the `elapsed` time, and begins a pool for those that need more nodes.
    pub(crate) fn measure_loads(&mut self, me: NodeIndex, elapsed: Duration) {
        self.relays.arrivals.clear();
        let mut meters: BTreeMap<_, _> = self.relays.pools.keys().map(|space| (*space, Meter::default())).collect();
        for connection in self.connections.values_mut() {
            connection.sessions.edit_each(|_, session| {
                if !session.has_stream() {
                    return;
                }
                let is_behind = session.is_behind();
                let (live, late) = session.following_mut().map_or((0, 0), Following::take_bytes);
                meters.entry(session.space()).or_default().add(is_behind, live, late);
            });
        }
        for (space, bytes) in std::mem::take(&mut self.rings.sent_bytes) {
            meters.entry(space).and_modify(|meter| meter.add_ring(bytes));
        }
        self.relays.bytes_per_s = meters.values().map(|meter| meter.bytes_per_s(elapsed)).sum();
        self.relays.measured_devices = meters.iter().map(|(space, meter)| (*space, meter.devices)).collect();
        for (space, meter) in meters {
            let (bytes_per_s, has_others) = (meter.bytes_per_s(elapsed), self.map.nodes.len() > OWNERS);
            // A site's box is no node.
            let has_others = has_others && self.map.node(me).is_some();
            if has_others && nodes_needed(meter.devices, bytes_per_s, &self.config) > 1 {
                self.relays.pools.entry(space).or_insert_with(|| Pool::new(me));
            }
            if self.relays.pools.contains_key(&space) {
                let selected = self.selected(space);
                self.relays.pools.entry(space).and_modify(|pool| {
                    pool.own_bytes_per_s = bytes_per_s;
                    pool.own_late_percent = meter.late_percent();
                    widen(&mut pool.selected, &selected);
                });
            }
        }
        let is_open = |conn, channel| self.connections.get(&conn).is_some_and(|it| it.sessions.contains_key(&channel));
        for mirror in self.relays.mirrors.values_mut() {
            mirror.sweep(is_open);
        }
    }

    /// The types that this node's devices select. A few that select all are left out: they widen their own relay alone.
    fn selected(&self, space: SpaceId) -> Selection {
        let (mut selected, mut full, mut all) = (Selection::from_iter([]), 0, 0);
        for selection in self.device_sessions(space).map(|it| it.session.selection()) {
            all += 1;
            if *selection == Selection::All { full += 1 } else { _ = widen(&mut selected, selection) }
        }
        if full * FULL_SHARE > all { Selection::All } else { selected }
    }

    /// On an owner, takes the report of another node of the pool.
    pub(super) fn take_report(
        &mut self,
        source: &mut impl Source,
        (space, node): (SpaceId, NodeIndex),
        load: Load,
        selected: &Selection,
    ) {
        let is_known = self.relays.pools.contains_key(&space);
        if self.relays.get(space).is_some() || !is_known && !self.map.owners(&space).contains(&source.me()) {
            return;
        }
        // It keeps the space's history even with no device, since any relay may turn to it.
        self.spaces.follow(|space| source.last_changes(space), space, self.now);
        let pool = self.relays.pools.entry(space).or_insert_with(|| Pool::new(source.me()));
        pool.hear(node, load, self.now);
        widen(&mut pool.selected, selected);
    }

    pub(super) fn tend_pools(&mut self, me: NodeIndex) {
        let (now, planned) = (self.now, self.relays.report_at);
        self.relays.started_at.get_or_insert(now);
        if now < planned || self.relays.next_wake().is_none() {
            self.relays.report_at = if now < planned { planned } else { Now::ZERO };
            return;
        }
        self.relays.strain.note_lateness(if planned == Now::ZERO { Duration::ZERO } else { now - planned });
        self.relays.report_at = now + REPORTS;
        for space in self.relays.pools.keys().copied().collect::<Vec<_>>() {
            self.report(me, space, self.streams.count(space) as u64);
            self.ask_how_late(space);
            self.move_line(space);
            self.hand_on(space);
        }
        let mirrors = &self.relays.mirrors;
        self.relays.pools.retain(|space, pool| mirrors.contains_key(space) || !pool.is_idle());
    }

    /// Tells the owners how this node is doing, and as an owner, the relays that they are wanted.
    fn report(&mut self, me: NodeIndex, id: SpaceId, devices: u64) {
        let (now, relays) = (self.now, &mut self.relays);
        let Some(pool) = relays.pools.get_mut(&id) else { return };
        let mirror = relays.mirrors.get(&id);
        let duty = mirror.map_or(Duty::Owner, Mirror::duty);
        let busy_percent =
            if mirror.is_some_and(Mirror::is_late) { 100 } else { relays.strain.percent().max(pool.own_late_percent) };
        let starved_percent = relays.starvation.percent();
        let load = Load { duty, devices, bytes_per_s: pool.own_bytes_per_s, busy_percent, starved_percent };
        pool.hear(me, load, now);
        let ranking = self.map.ranking(&id);
        let (owners, others) = ranking.split_at(OWNERS.min(ranking.len()));
        if mirror.is_none() {
            pool.plan(
                &self.config,
                if owners.contains(&me) { others } else { &[] },
                relays.started_at.unwrap_or(now),
                now,
            );
            let roster = || Note::Roster(pool.roster(now), pool.selected.clone());
            relays.outbox.extend(pool.wanted().iter().map(|relay| (*relay, id, roster())));
        }
        if mirror.is_some() || !pool.wanted().is_empty() {
            let owners = owners.iter().filter(|owner| **owner != me);
            relays.outbox.extend(owners.map(|owner| (*owner, id, Note::Report(load, pool.selected.clone()))));
        }
    }

    /// Hands on the devices that this node has too many.
    fn hand_on(&mut self, id: SpaceId) {
        let (now, is_swamped) = (self.now, self.is_swamped(id));
        let Some(mut pool) = self.relays.pools.remove(&id) else { return };
        // A thin link takes longer than a stay to replace all the cursors that a relay could not serve, and costs little.
        let slow = self
            .device_sessions(id)
            .filter(|it| it.session.is_behind() && it.connection.gauge.frame_bytes < THIN_FRAME_BYTES);
        pool.keep_longer(slow.map(|it| it.connection.device), now);
        let mut handed = Vec::new();
        if let Some(space) = self.spaces.peek(id).filter(|_| pool.spare() > 0 && !pool.wanted().is_empty()) {
            // One that is catching up loses a few round trips by a move, which an owner's crowd is worth.
            let must = is_swamped || pool.own().duty == Duty::Owner && pool.spare() > pool.own().devices / 2;
            let spare = pool.spare() as usize;
            let mut movable = Vec::from_iter(self.device_sessions(id).filter(|it| it.may_move(must, now)));
            // A catch-up would be the newest on the next relay too, and so be passed round a busy pool. Only a relay that lacks a
            // processor is slow enough for the move to pay.
            if pool.own().duty != Duty::Owner && !pool.lacks_a_processor() {
                movable.sort_by_key(|it| it.session.is_behind());
            }
            let movable = movable.into_iter().filter_map(|it| {
                // Only a device that holds its cursors can go on elsewhere.
                it.session.following()?.reached(space)?;
                Some((it.conn, it.channel, pool.hand(it.session.guest(), is_swamped, now)?))
            });
            handed.extend(movable.take(spare));
        }
        self.relays.pools.insert(id, pool);
        for (conn, channel, node) in handed {
            self.end_session(conn, channel, End::Redirect(vec![node]));
        }
    }

    /// Hands on the devices in an owner's line that a relay can take by now, and starts those whose turn it is.
    fn move_line(&mut self, id: SpaceId) {
        let is_swamped = self.is_swamped(id);
        let Some(pool) = self.relays.pools.get_mut(&id) else { return };
        pool.line.renew(self.config.crowd_starts, is_swamped);
        let (waiters, mut moves) = (std::mem::take(&mut pool.line.waiters), Vec::new());
        // As many as its share has room for need not wait.
        let mut room = waiters.len().saturating_sub(if pool.wanted().is_empty() { 0 } else { pool.spare() as usize });
        for waiter in waiters {
            let session = self.connections.get(&waiter.conn).and_then(|it| it.sessions.get(&waiter.channel));
            let Some(guest) = session.map(Session::guest) else { continue };
            match waiter.reached.and_then(|_| pool.hand(guest, true, self.now)) {
                None if room == 0 && !pool.line.starts_one(self.config.crowd_starts) => {
                    pool.line.waiters.push_back(waiter)
                }
                relay => {
                    room = room.saturating_sub(relay.is_none().into());
                    moves.push((waiter, relay));
                }
            }
        }
        for (Waiter { conn, channel, .. }, relay) in moves {
            match relay {
                Some(relay) => self.end_session(conn, channel, End::Redirect(vec![relay])),
                None => self.wake(conn, channel),
            }
        }
    }

    /// Whether a new subscription of a far device may stay until its digests match. Only so many do, since a whole crowd
    /// seems far while the nodes are slow to answer its dials.
    pub(crate) fn keep_far_device(&mut self, conn: ConnId, channel: Channel) -> bool {
        let session = |conn, channel| self.connections.get(&conn)?.sessions.get(&channel);
        let kept = &mut self.relays.far_devices;
        kept.retain(|&(conn, channel)| session(conn, channel).is_some_and(|it| it.distance == Distance::FarUnmatched));
        let has_room = kept.len() < self.config.crowd_starts as usize;
        if has_room {
            kept.push((conn, channel));
        }
        has_room
    }

    /// Whether a space is too much for its home alone. That is cheapest for a small one, whose rounds and frames are then made once.
    pub(crate) fn has_outgrown_home(&self, id: SpaceId) -> bool {
        let measured = self.relays.measured_devices.get(&id).copied().unwrap_or(0);
        let arrived = self.relays.arrivals.get(&id).copied().unwrap_or(0);
        self.relays.pools.contains_key(&id) || measured + u64::from(arrived) >= self.config.home_devices
    }

    /// Thousands can come between two measurements, so a crowd has the pool planned at once.
    fn note_arrival(&mut self, me: NodeIndex, id: SpaceId) {
        let arrivals = self.relays.arrivals.entry(id).or_default();
        *arrivals += 1;
        let is_crowd = arrivals.is_multiple_of(self.config.crowd_starts) && self.map.nodes.len() > OWNERS;
        if is_crowd && !self.relays.pools.contains_key(&id) && self.spaces.peek(id).is_some() {
            self.relays.pools.insert(id, Pool::new(me));
            self.relays.report_at = Now::ZERO;
        }
    }

    /// What becomes of a subscription. That needs no barrier, so a crowd passes through an owner at almost no cost to either.
    pub(crate) fn welcome(
        &mut self,
        source: &mut impl Source,
        (id, guest): (SpaceId, Guest<'_>),
        (conn, channel): (ConnId, Channel),
        cursors: &[(TypeName, Cursor)],
        is_replica: bool,
    ) -> Welcome {
        self.note_arrival(source.me(), id);
        // One who is no member may have to appeal, which a relay cannot hear, and may reach no other node.
        let copied = self.relays.get(id).map(|mirror| &mirror.copy.members).filter(|members| members.name().is_some());
        let is_stranger = copied.is_some_and(|members| members.role(&guest.device).is_none());
        if !self.relays.pools.get_mut(&id).is_some_and(Pool::arrive)
            || is_stranger
            || source.permit(id, &guest.device) == Ok(None)
        {
            return Welcome::Serve;
        }
        let (is_swamped, space) = (self.is_swamped(id), self.spaces.peek(id));
        let origin = origin_of(id, source, &mut self.relays);
        let reached = |(ty, cursor): &(TypeName, Cursor)| {
            let (space, offset) = (space?, origin.locate_oldest(cursor, true)?);
            Some(space.place(ty).map_or(Offset::MAX, |place| space.types[place].greatest(offset)))
        };
        // A replica with no cursors is new.
        let reached = cursors.iter().map(reached).min().unwrap_or(is_replica.then_some(0));
        drop(origin);
        let Some(pool) = self.relays.pools.get_mut(&id) else { return Welcome::Serve };
        if let Some(relay) = reached.and_then(|_| pool.hand(guest, is_swamped, self.now)) {
            return Welcome::Redirect(relay);
        }
        let is_crowded = pool.own().duty == Duty::Owner && pool.spare() > 0 && !pool.wanted().is_empty();
        // An admin may have come to revoke a device, and that must not wait for a crowd.
        let mut role = || source.members(id, Some(&[guest.device]))?.role(&guest.device);
        let must_queue = is_crowded && role() != Some(Role::Admin);
        if !must_queue || pool.line.waiters.is_empty() && pool.line.starts_one(self.config.crowd_starts) {
            return Welcome::Serve;
        }
        pool.line.waiters.push_back(Waiter { conn, channel, reached });
        Welcome::Hold
    }
}

/// What a node of a pool does with a subscription.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Welcome {
    Serve,
    Redirect(NodeIndex),
    /// See [`End::Spread`].
    Spread,
    /// It waits in the owner's line.
    Hold,
}
