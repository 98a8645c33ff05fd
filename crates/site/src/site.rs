//! The driver's calls.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use instep_disk::{Disk, Job, Room};
use instep_feed::{Feed, Notice, Recorder};
use instep_model::{Selection, SpaceId};
use instep_replica::Replica;
use instep_wire::Now;

use crate::{
    budget::{self, Budget, Candidate},
    config::Config,
    copy::Means,
    mailbox::Mailbox,
    space::{FOLDER, Space},
    spaces::Spaces,
    status::Status,
};

/// How often it looks at the replica unasked, and at the barriers while any may be waiting.
const LOOK_EVERY: Duration = Duration::from_millis(100);
const IDLE_LOOK_EVERY: Duration = Duration::from_secs(1);

/// A box, but for its replica. That must have [`relays`](instep_replica::Config::relays) set.
#[derive(Debug)]
pub struct Site {
    feed: Feed,
    spaces: Spaces,
    map_version: u64,
    budget: Budget,
    mailbox: Mailbox,
    /// What the operator has named: the spaces, and the types that the replica has yet to be told of.
    named: BTreeSet<SpaceId>,
    to_keep: Vec<(SpaceId, Selection)>,
    followed_at: Option<Now>,
    swept_at: Now,
}

impl Site {
    /// Opens what the box has served before, from the folder of its `replica`. Call it before that connects.
    ///
    /// `seed` must be fresh and random. `time_of_day` is the time since 1970, as of `now`.
    pub fn open(
        disk: Arc<dyn Disk>,
        config: Config,
        (replica, replica_now): (&mut Replica, Now),
        (seed, time_of_day): (u64, Duration),
        now: Now,
    ) -> Self {
        let joined = Vec::from_iter(replica.spaces().iter().map(SpaceId::to_string));
        for left in disk.list(FOLDER).unwrap_or_default().iter().filter(|name| !joined.contains(name)) {
            disk.remove_dir(&format!("{FOLDER}/{left}")).ok();
        }
        let mut feed = Feed::new(config.feed.clone(), replica.map().clone(), disk.clone());
        feed.open_mailbox();
        let mut recorder = Recorder::default();
        // Only a device starts a space's history.
        recorder.is_far_behind = true;
        let (started, (notices, jobs)) = (time_of_day.saturating_sub(now), Default::default());
        let budget = Budget::new(config.disk_budget_bytes);
        let means = Means { config, disk, seed, started, recorder, notices, jobs };
        let spaces =
            Spaces { all: Default::default(), means, payloads: replica.payload_files(), now, barriers_end_at: None };
        let mut site = Self {
            feed,
            spaces,
            map_version: replica.map().version,
            budget,
            mailbox: Mailbox::default(),
            named: BTreeSet::new(),
            to_keep: Vec::new(),
            followed_at: None,
            swept_at: now,
        };
        site.follow((replica, replica_now), now);
        site
    }

    /// Has it hold these types of a space, whether or not a device asks for them.
    pub fn keep(&mut self, space: SpaceId, types: Selection) {
        self.named.insert(space);
        self.to_keep.push((space, types));
        self.followed_at = None;
    }

    /// Takes in the size of its folder, and the room on its disk. Call it every few seconds.
    pub fn note_disk(&mut self, used_bytes: u64, room: Room) {
        self.budget.note(used_bytes, room);
    }

    /// The feed, for its connections, ticks and outputs.
    pub fn feed(&mut self) -> &mut Feed {
        &mut self.feed
    }

    /// [`Feed::visit`]. Call it while the feed [wants](Feed::wants_visit) that.
    pub fn visit(&mut self, now: Now) {
        self.spaces.now = now;
        self.feed.visit(&mut self.spaces, now);
    }

    /// Does a slice of the work that needs the replica. Poll the replica, the feed and [`Site::next_job`] afterwards.
    ///
    /// `now` is by the feed's clock, and `replica_now` by the replica's.
    pub fn follow(&mut self, (replica, replica_now): (&mut Replica, Now), now: Now) {
        self.spaces.now = now;
        self.followed_at = Some(now);
        if std::mem::replace(&mut self.map_version, replica.map().version) != self.map_version {
            self.feed.hear(Notice::Map(replica.map().clone().into()), now);
        }
        for (&id, space) in &mut self.spaces.all {
            if let Some(types) = space.take_back(|refusal| self.budget.takes_back(refusal, now)) {
                tracing::info!(space = %id, ?types, "the disk has room again for types that were given up");
                self.to_keep.push((id, types));
            }
        }
        for (id, mut selection) in std::mem::take(&mut self.to_keep) {
            if let Some(relayed) = replica.relayed(id, replica_now) {
                let kept = std::mem::replace(&mut selection, relayed.selection().clone());
                selection.widen(&kept);
            }
            select((replica, replica_now), id, selection);
        }
        let is_sweep_due = now >= self.swept_at + IDLE_LOOK_EVERY;
        if self.budget.is_exceeded() && (is_sweep_due || self.budget.has_settled(now)) {
            self.free_room((replica, replica_now), now);
        }
        for id in replica.spaces() {
            let Spaces { all, means, .. } = &mut self.spaces;
            all.entry(id).or_insert_with(|| Space::open(id, means));
        }
        for id in Vec::from_iter(self.spaces.all.keys().copied()) {
            let has_news = self.follow_space((replica, replica_now), id, now);
            for notice in self.spaces.means.notices.drain(..) {
                self.feed.hear(notice, now);
            }
            if has_news {
                self.feed.take_relayed_cut(&self.spaces, id, now);
            }
        }
        if self.spaces.barriers_end_at.is_some() {
            self.spaces.barriers_end_at.take_if(|at| *at <= now);
            self.feed.hear(Notice::Visit, now);
        }
        if is_sweep_due {
            self.swept_at = now;
            for space in self.spaces.all.values_mut() {
                space.inquiries.keep(|conn, channel| self.feed.has_subscription(conn, channel));
            }
        }
        self.mailbox.take_turn(&mut self.feed, replica);
        self.share_memory();
    }

    fn follow_space(&mut self, (replica, replica_now): (&mut Replica, Now), id: SpaceId, now: Now) -> bool {
        let Spaces { all, means, .. } = &mut self.spaces;
        let Some(space) = all.get_mut(&id) else { return false };
        let selection = match replica.relayed(id, replica_now) {
            None => Some(Selection::from_iter([])),
            Some(relayed) => {
                space.look(&relayed);
                space.take_wider_selection()
            }
        };
        if let Some(selection) = selection {
            select((replica, replica_now), id, selection);
        }
        let Some(mut relayed) = replica.relayed(id, replica_now) else {
            all.remove(&id);
            return false;
        };
        space.look(&relayed);
        let has_news = space.take_turn(&mut relayed, means, now);
        // Devices may ask for any space, and the box has never been a member of this one.
        if space.is_denied()
            && space.members().is_none()
            && !self.named.contains(&id)
            && replica.leave(id, replica_now).is_ok()
        {
            all.remove(&id);
        }
        has_news
    }

    /// No further type is given up while an earlier one still takes room.
    fn free_room(&mut self, (replica, replica_now): (&mut Replica, Now), now: Now) {
        let mut has_remains = false;
        for (&id, space) in &self.spaces.all {
            if let Some(mut relayed) = replica.relayed(id, replica_now) {
                has_remains |= space.reclaim_refused(&mut relayed, &self.spaces.payloads);
            }
        }
        if has_remains {
            self.budget.note_freeing(now);
        } else if self.budget.has_settled(now) {
            self.budget.note_freeing(now);
            self.give_up_a_type((replica, replica_now));
        }
    }

    fn give_up_a_type(&mut self, (replica, replica_now): (&mut Replica, Now)) {
        let mut candidates = Vec::new();
        for &id in self.spaces.all.keys() {
            if let Some(relayed) = replica.relayed(id, replica_now) {
                candidates.extend(budget::candidates(&relayed, &self.spaces.payloads, id, &self.feed.selections(id)));
            }
        }
        let Some(Candidate { space: id, ty, bytes, .. }) = candidates.into_iter().min() else { return };
        let budget_bytes = self.budget.bytes();
        tracing::warn!(space = %id, %ty, budget_bytes, "a type does not fit on the disk; its devices will go to the cluster");
        if let Some((space, relayed)) = self.spaces.all.get_mut(&id).zip(replica.relayed(id, replica_now)) {
            let selection = space.refuse(&relayed, ty, self.budget.refusal(bytes.0));
            select((replica, replica_now), id, selection);
        }
    }

    /// Has the space that keeps the most earlier heads forget some, if all together keep too many.
    fn share_memory(&mut self) {
        let stores = self.spaces.all.values_mut().filter_map(Space::served_mut).map(|served| &mut served.store);
        let stores = Vec::from_iter(stores);
        let kept: usize = stores.iter().map(|store| store.kept_moves()).sum();
        if let Some(surplus @ 1..) = kept.checked_sub(self.spaces.means.config.kept_moves)
            && let Some(largest) = stores.into_iter().max_by_key(|store| store.kept_moves())
        {
            largest.keep_moves(largest.kept_moves().saturating_sub(surplus));
        }
    }

    /// The next job of its own. Run it on another thread, then call [`Site::follow`].
    pub fn next_job(&mut self) -> Option<Job> {
        self.spaces.means.jobs.pop_front()
    }

    /// When [`Site::follow`] is next needed. A time that has passed means that work is waiting.
    pub fn next_wake(&self) -> Now {
        if self.feed.has_mail() {
            return Now::ZERO;
        }
        let pause = if self.spaces.barriers_end_at.is_some() { LOOK_EVERY } else { IDLE_LOOK_EVERY };
        self.spaces
            .all
            .values()
            .filter_map(Space::next_wake)
            .fold(self.followed_at.map_or(Now::ZERO, |at| at + pause), Now::min)
    }

    /// How it is doing.
    pub fn status(&self, now: Now) -> Status {
        let devices = self.feed.subscriptions();
        let status = |(id, space): (&SpaceId, &Space)| {
            space.status(&self.spaces.means, devices.get(id).copied().unwrap_or(0), now)
        };
        Status {
            spaces: self.spaces.all.iter().map(status).collect(),
            feed: self.feed.stats(),
            disk_bytes: self.budget.used_bytes,
            disk_budget_bytes: self.budget.bytes(),
        }
    }
}

fn select((replica, now): (&mut Replica, Now), space: SpaceId, selection: Selection) {
    if let Err(error) = replica.select(space, selection, now) {
        tracing::warn!(%space, %error, "cannot change which types are kept");
    }
}
