//! The end of a run: the faults stop, and everything has to come to rest in the state that the record says.

use std::{collections::BTreeMap, fmt::Write, time::Duration};

use instep_model::{ChangeId, Digest, Heads, Selection, SetHash, SpaceId, TreeId, TypeName, space_digest};
use instep_replica::{SaveState, State};
use rand::Rng;

use crate::{
    Crash, Host, Link, Tablet, World,
    record::{Tree, Written},
    secs,
    world::OPERATOR,
};

/// The promise: identical digests this long after the faults end and the writes stop.
const CONVERGENCE: Duration = secs(60);
/// By then a device with a seed's few objects has scrubbed its files once.
const FIRST_SCRUB: Duration = secs(30);
const THIN_BITS_PER_SECOND: u64 = 2_000_000;
/// A head with its tree's root.
const HEAD_BYTES: usize = 64;
/// A dial, a subscription and a comparison.
const HEADS_ROUND_TRIPS: u32 = 4;
/// New names of create-only types wait for two minutes at most after a restore, and a device pauses between two offers.
const HEAD_START: Duration = secs(120).saturating_add(LAST_OFFER);
const LAST_OFFER: Duration = secs(20);

impl World {
    /// Ends the faults, and checks that digests agree within 60 s, that content follows, and that every replica then
    /// has exactly the saved changes. A link that takes over 30 s for its missed heads gets that on top, and nothing for the
    /// content that it lacks. Its writes have stopped only once they are up. Returns how long the digests took.
    #[track_caller]
    pub fn settle(&mut self) -> Duration {
        self.trace(OPERATOR, format_args!("SETTLE"));
        self.end_faults();
        self.go_live();
        let limit = CONVERGENCE + self.time_for_thin_content();
        let mut began = self.now;
        self.wait_for_digests(limit);
        if self.apps.keys().any(|tablet| self.has_held_back_put(*tablet)) {
            self.wait_for_head_start();
            began = self.now;
            self.wait_for_digests(limit);
        }
        let took = self.now - began;
        self.wait_until("all replicas have their content", limit, |world| world.is_at_rest());
        self.wait_for_repairs(limit);
        self.wait_for_boxes(limit);
        self.note_recovery();
        self.retire_removed_nodes();
        for space in self.spaces.clone() {
            self.check_space(space);
        }
        self.check_refused_are_on_no_disk();
        for space in Vec::from_iter(self.record.deletions.keys().copied()) {
            self.check_deleted(space, limit);
        }
        self.wait_until_erased();
        took
    }

    /// Waits for all but the tablets whose puts are held back.
    #[track_caller]
    fn wait_for_digests(&mut self, limit: Duration) {
        let began = self.now;
        self.wait_until("the writes on thin links are decided", limit, |world| {
            let is_going_up = |(id, change): (&ChangeId, &Written)| {
                let Tablet { host, space } = change.author;
                let state = || world.try_replica(host).map(|device| device.save_state(space, *id));
                world.is_on_thin_link(host)
                    && change.saved.is_none()
                    && matches!(state(), None | Some(Ok(SaveState::Unsaved)))
            };
            !world.record.changes.iter().any(is_going_up)
        });
        let agree = |world: &mut Self| {
            world.is_map_in_force()
                && !world.is_operator_offering()
                && world.undecided_write().is_none()
                && world.digests_agree()
        };
        loop {
            let left = |world: &Self| limit.saturating_sub(world.now - began);
            let on_top = Some(self.time_for_missed_heads()).filter(|time| *time > CONVERGENCE / 2);
            let for_heads = left(self).min(CONVERGENCE + on_top.unwrap_or_default());
            self.wait_until("all digests agree and all writes are decided", for_heads, |world| {
                agree(world) || world.is_bringing_back()
            });
            if !self.is_bringing_back() {
                break;
            }
            self.wait_until("thin links have brought back what was lost", left(self), |it| !it.is_bringing_back());
        }
    }

    /// A head start begins when a space is opened, and again when a node starts.
    #[track_caller]
    fn wait_for_head_start(&mut self) {
        let starts = self.nodes.iter().filter(|node| self.is_up(**node)).map(|node| self.now - self.clock(*node));
        let ends_at = starts.fold(self.record.closed_at, Duration::max) + HEAD_START;
        self.wait_until(
            "the head start for saved names is over",
            ends_at.saturating_sub(self.now).max(LAST_OFFER),
            |world| !world.apps.keys().any(|tablet| world.has_held_back_put(*tablet)),
        );
    }

    pub(crate) fn is_on_thin_link(&self, host: Host) -> bool {
        self.machines[host.0].link.bits_per_second < THIN_BITS_PER_SECOND
    }

    /// Whether a tablet's put under a create-only name is unsaved in a restored cluster, which may hold it back. That write has not stopped.
    fn has_held_back_put(&self, tablet: Tablet) -> bool {
        let is_held_back = |(id, change): (&ChangeId, &Written)| {
            let (author, ty) = (change.author, self.record.trees[&change.tree].ty.plain());
            let is_create_only = self.record.limited.get(&author).is_some_and(|free_types| !free_types.contains(&ty));
            let state = || self.try_replica(author.host).map(|device| device.save_state(author.space, *id));
            is_create_only
                && self.record.puts.contains(&change.tree)
                && !self.is_on_thin_link(author.host)
                && matches!(state(), Some(Ok(SaveState::Unsaved)))
        };
        self.record.is_restored() && self.record.changes.iter().filter(|(_, it)| it.author == tablet).any(is_held_back)
    }

    /// Whether a device on a thin link is uploading what a restored cluster has lost. Those are writes that have not stopped.
    fn is_bringing_back(&self) -> bool {
        let is_uploading = |tablet: &Tablet| {
            let status = self.try_replica(tablet.host).map(|replica| replica.status(tablet.space, self.clock(*tablet)));
            self.is_on_thin_link(tablet.host) && matches!(status, Some(Ok(status)) if status.unsaved > 0)
        };
        self.record.is_restored() && self.apps.keys().any(is_uploading)
    }

    /// What the slowest thin link takes for the heads that its device lacks, and for the round trips of finding them.
    fn time_for_missed_heads(&self) -> Duration {
        let time = |host: Host| {
            let is_missed = |(id, tree): &(&TreeId, &Tree)| {
                let entry = self.try_replica(host).and_then(|replica| replica.entry(tree.space, **id).ok());
                self.apps.contains_key(&Tablet { host, space: tree.space })
                    && entry.is_none_or(|entry| entry.heads != self.record.saved_heads(**id))
            };
            let missed = self.record.trees.iter().filter(is_missed);
            let heads: usize = missed.map(|(id, _)| self.record.saved_heads(*id).len()).sum();
            let link = self.machines[host.0].link;
            Duration::from_secs_f64((8 * HEAD_BYTES * heads) as f64 / link.bits_per_second as f64)
                + 2 * HEADS_ROUND_TRIPS * link.delay
        };
        (0..self.machines.len())
            .map(Host)
            .filter(|host| self.is_on_thin_link(*host))
            .map(time)
            .max()
            .unwrap_or_default()
    }

    /// What the slowest thin link takes for three times all that was written, and for 40 round trips.
    fn time_for_thin_content(&self) -> Duration {
        let bytes = |change: &Written| 300 + change.payload.as_ref().map_or(0, |payload| payload.len());
        let bits = 24 * self.record.changes.values().map(bytes).sum::<usize>();
        let thin =
            self.machines.iter().map(|machine| machine.link).filter(|link| link.bits_per_second < THIN_BITS_PER_SECOND);
        // A node whose answers are cut to nothing gives one change a round trip, and is asked for the rest each time.
        let extra = if self.options.feed.page_bytes < 1000 { self.record.changes.len() } else { 0 };
        let (round_trips, bits) = (40 + extra as u32, bits + extra * extra * 33 * 4);
        let time = |link: Link| {
            Duration::from_secs_f64(bits as f64 / link.bits_per_second as f64) + 2 * round_trips * link.delay
        };
        thin.map(time).max().unwrap_or_default()
    }

    /// Reads all there is on the tablets whose disks were harmed, until no read fails any more.
    fn wait_for_repairs(&mut self, limit: Duration) {
        for tablet in self.spaces.iter().flat_map(|space| self.readers(*space)).collect::<Vec<_>>() {
            if self.machines[tablet.host.0].is_corrupted() {
                self.wait_until("a damaged tablet can be read in full", limit, |world| {
                    let failures = world.failed_reads.get();
                    // Twice, since the first reading may find in a cache what it then pushes out.
                    for _ in 0..2 {
                        world.check_device(tablet);
                    }
                    world.failed_reads.get() == failures && world.is_at_rest()
                });
            }
        }
    }

    /// Has a new tablet fetch everything from one owner of each space, the one that lost data if there is one.
    pub(crate) fn check_content_is_served(&mut self) {
        for space in self.spaces.clone() {
            if self.record.deletions.contains_key(&space) {
                continue;
            }
            let owners = self.owners(space);
            let node = self
                .record
                .lossy_node
                .filter(|node| owners.contains(node))
                .unwrap_or(owners[self.random.random_range(0..3)]);
            let newcomer = self.join(space, &[]);
            self.try_select(newcomer, Selection::All).expect("a sound disk");
            if self.options.feed.serve_bytes_per_s >= instep_node::FeedConfig::default().serve_bytes_per_s {
                self.reach_only(newcomer, node);
            }
            self.sync(newcomer);
            self.check_device(newcomer);
        }
    }

    /// The tablets that have joined `space` and may read it.
    pub(crate) fn readers(&self, space: SpaceId) -> Vec<Tablet> {
        if self.record.deletions.contains_key(&space) { Vec::new() } else { self.members_of(space) }
    }

    /// The tablets that have joined `space` and have a role in it.
    pub(crate) fn members_of(&self, space: SpaceId) -> Vec<Tablet> {
        let joined = self.apps.iter().filter(|(tablet, app)| tablet.space == space && app.selection().is_some());
        joined.map(|(tablet, _)| *tablet).filter(|tablet| self.record.role(*tablet).is_some()).collect()
    }

    fn undecided_write(&self) -> Option<ChangeId> {
        let is_due =
            |(id, change): &(&ChangeId, &Written)| !self.is_decided(**id) && !self.has_held_back_put(change.author);
        self.record.owed().find(is_due).map(|(id, _)| *id)
    }

    /// Whether a change is saved, or has a reason not to be: a refusal that it deserved, or a harmed disk.
    pub(crate) fn is_decided(&self, id: ChangeId) -> bool {
        let change = &self.record.changes[&id];
        let Tablet { host, space } = change.author;
        let corrupted = self.may_have_lost_writes(host);
        match self.try_replica(host).map(|device| device.save_state(space, id)) {
            _ if change.saved.is_some() => true,
            None if host == OPERATOR => self.deletions_of(id).any(|deletion| self.is_saved(deletion)),
            Some(Ok(SaveState::Refused(why))) => {
                let deserved = corrupted
                    || self.record.may_lack_support(id)
                    || !self.record.was_always_allowed(change)
                    || self.is_named_under_retention(id)
                    || self.is_private_too_soon(id)
                    || self.record.second_objects.contains(&id)
                    || self.deletion_of(id).is_some();
                assert!(deserved, "{} lists its valid {id:?} as refused: {why}", self.name(host));
                true
            }
            None | Some(Ok(SaveState::Unsaved)) => false,
            Some(Err(_)) if self.machines[host.0].is_corrupted() => true,
            Some(_) => corrupted,
        }
    }

    fn digests_agree(&self) -> bool {
        self.spaces.iter().all(|&space| {
            let of_nodes = self.owners(space).map(|node| Some(self.try_node(node)?.space(space)?.digest));
            let of_tablet = |tablet: Tablet| self.try_replica(tablet.host)?.digest(space).ok();
            let readers = self.readers(space).into_iter().filter(|tablet| !self.has_held_back_put(*tablet));
            let mut all = of_nodes.into_iter().chain(readers.map(of_tablet));
            all.all(|digest| digest.is_some() && digest == of_nodes[0])
        })
    }

    /// How many digests the nodes report ahead of an index that has the space. None of those may be served.
    pub(crate) fn count_heads_first(&self) -> usize {
        let nodes = self.nodes.iter().filter_map(|node| self.try_node(*node));
        let early = nodes.flat_map(|node| {
            let statuses = node.store().spaces().filter_map(|space| node.space(space));
            statuses.filter(|status| status.digest != node.store().space_digest(status.space))
        });
        early.inspect(|status| assert!(!status.serving, "{status:?} is served from no index")).count()
    }

    fn is_at_rest(&self) -> bool {
        let node_rests = |node: Host| {
            self.try_node(node).map(|node| node.status()).is_some_and(|status| {
                status.ready
                    && !status.recovering
                    && !self.has_set_apart(node)
                    && status.unsaved + status.missing_payloads + status.damaged_trees == 0
            })
        };
        let tablet_rests = |tablet: Tablet| {
            let status = self.try_replica(tablet.host).map(|replica| replica.status(tablet.space, self.clock(tablet)));
            matches!(status, Some(Ok(status)) if status.in_step)
        };
        self.digests_agree()
            && self.spaces.iter().all(|&space| {
                let serves = |node| self.node(node).space(space).is_some_and(|status| status.serving);
                self.owners(space).into_iter().all(|node| node_rests(node) && serves(node))
                    && self.readers(space).into_iter().all(tablet_rests)
            })
    }

    fn check_space(&mut self, space: SpaceId) {
        let mut indexes = Vec::<(Host, Index)>::new();
        for node in self.owners(space) {
            match self.node_index(node, space) {
                Ok(index) => {
                    indexes.push((node, index.into_iter().map(|(ty, stub)| (stub.id, (ty, stub.known))).collect()))
                }
                Err(error) => assert!(self.machines[node.0].is_corrupted(), "{} cannot scan: {error}", self.name(node)),
            }
        }
        let mut expected: Index = indexes.first().map(|(_, index)| Clone::clone(index)).expect("one node is sound");
        if !self.record.is_restored() {
            let trees = self.record.trees.iter().filter(|(_, tree)| tree.space == space);
            expected = trees.map(|(id, tree)| (*id, (tree.ty.clone(), self.record.saved_heads(*id)))).collect();
            expected.retain(|_, (_, heads)| !heads.is_empty());
        }
        expected.retain(|_, (ty, _)| ty.is_members() || !self.record.deletions.contains_key(&space));
        // After a restore it is the nodes' members that say which cutoffs are left.
        let is_restored = self.record.is_restored();
        expected
            .retain(|id, _| if is_restored { !self.has_dropped(indexes[0].0, *id) } else { !self.has_expired(*id) });
        self.check_has_all_since_restore(space, &expected);
        for (node, index) in &indexes {
            self.check_index(*node, index, &expected);
            assert_eq!(self.node(*node).space(space).map(|status| status.digest), Some(digest_of(&expected)));
        }
        expected.retain(|_, (ty, _)| !ty.is_members());
        for tablet in self.readers(space) {
            self.check_device(tablet);
            self.check_reported_losses(tablet);
            self.check_keeps_what_it_may_read(tablet);
            let entries = self.list(tablet).expect("all damage is mended by now");
            let index = entries.into_iter().map(|entry| (entry.id, (entry.period, entry.heads))).collect();
            self.check_index(tablet.host, &index, &expected);
        }
    }

    /// The index covers each live change that was made since the last restore, and two owners have that.
    fn check_has_all_since_restore(&self, space: SpaceId, index: &Index) {
        let is_due = |id: &&ChangeId| !self.record.may_be_lost(**id);
        let is_live = |id: TreeId| {
            !self.record.deletions.contains_key(&space)
                && !self.owners(space).iter().all(|it| self.has_dropped(*it, id))
        };
        for (id, tree) in self.record.trees.iter().filter(|(id, tree)| tree.space == space && is_live(**id)) {
            let covered = self.record.history(*id, index.get(id).map_or(&[], |(_, heads)| heads));
            for change in tree.changes.iter().filter(is_due).filter(|change| self.is_saved(**change)) {
                assert!(covered.contains(change), "the saved {change:?} is lost");
                let is_kept = !self.options.check_each_step || self.has_two_copies(*change);
                assert!(is_kept, "at rest, the saved {change:?} is not on two owners");
            }
        }
    }

    fn check_index(&self, host: Host, index: &Index, expected: &Index) {
        for tree in index.keys().chain(expected.keys()) {
            assert_eq!(
                index.get(tree),
                expected.get(tree),
                "{} ends with the wrong heads for {tree:?}",
                self.name(host)
            );
        }
    }

    /// Cuts the power everywhere, and has the product's own `verify` check each disk that was not harmed on purpose.
    pub fn verify_disks(&mut self) {
        for host in (1..self.machines.len()).map(Host) {
            if !self.machines[host.0].is_corrupted() && !self.machines[host.0].retired {
                if self.machines[host.0].has_harmed_copy {
                    self.run_for(FIRST_SCRUB.saturating_sub(self.clock(host)));
                }
                assert_eq!(self.verify_disk(host), [""; 0], "the disk of {} is not sound", self.name(host));
            }
        }
    }

    /// Cuts a machine's power, and returns the problems that `verify` finds on its disk.
    pub fn verify_disk(&mut self, host: impl Into<Host>) -> Vec<String> {
        let host = host.into();
        self.crash(host, Crash::PowerLoss);
        let disk = self.disk(host).shared();
        let report = match self.nodes.contains(&host) {
            true => instep_node::verify(disk).map_err(|error| error.to_string()),
            false => instep_replica::verify(disk).map_err(|error| error.to_string()),
        };
        report.map_or_else(|error| vec![error], |report| report.problems)
    }

    /// The state of every machine, for a person who is looking into a failure.
    pub(crate) fn describe(&self) -> String {
        let mut text = format!("at {:?}; an undecided write: {:?}\n", self.now, self.undecided_write());
        for (host, machine) in
            self.machines.iter().enumerate().skip(1).take(self.nodes.len() + 9).map(|(at, machine)| (Host(at), machine))
        {
            let _ = write!(
                text,
                "{} (corrupted {}, last error {:?}):",
                machine.name,
                machine.is_corrupted(),
                machine.last_error
            );
            if let Some(node) = self.try_node(host) {
                let status = node.status();
                let transition = status.transition.as_ref().map(|step| (step.sealed, &step.waiting_for));
                let flags = (status.ready, status.recovering, status.storage_full, &status.awaited);
                let queues = (status.unsaved, status.missing_payloads, status.damaged_trees);
                let _ =
                    write!(text, " ready, recovering, full, awaited {flags:?}; unsaved, payloads, damaged {queues:?};");
                let _ = write!(text, " map {} {transition:?}; {:?}", status.map.version, node.spaces());
            }
            for &space in &self.spaces {
                let status = self.try_replica(host).and_then(|replica| replica.status(space, self.clock(host)).ok());
                let Some(status) = status else { continue };
                let flags =
                    (status.in_step, status.index_complete, status.storage_full, status.unsaved, status.refused);
                let _ = write!(text, "\n  {space:?} {:?} {:?} {:?}", status.digest, status.link, status.counts);
                let role = self.record.role(Tablet { host, space });
                let source = self.source_of(Tablet { host, space }).map(|source| self.name(source));
                let _ = write!(
                    text,
                    " in step, complete, full, unsaved, refused {flags:?} {role:?} at {source:?} {:?}",
                    status.problem
                );
                let entries = self.list(Tablet { host, space }).unwrap_or_default();
                for entry in entries.iter().filter(|entry| entry.state == State::Pending).take(3) {
                    let _ = write!(text, "\n    {entry:?}");
                }
            }
            text.push_str(&self.describe_box(host));
            text.push('\n');
        }
        text
    }
}

type Index = BTreeMap<TreeId, (TypeName, Heads)>;

fn digest_of(index: &Index) -> Digest {
    let mut types = BTreeMap::<_, SetHash>::new();
    for (tree, (ty, heads)) in index {
        types.entry(ty.clone()).or_default().insert(tree, heads);
    }
    space_digest(types.into_iter().map(|(ty, hash)| (ty, hash.digest())))
}
