//! The promises that hold at every instant. Each check panics with what it saw.

use std::{collections::BTreeSet, io::Read};

use instep_model::{ChangeId, Prefix, Role, SpaceId, TreeId, TypeName, limits::INLINE_PAYLOAD_BYTES};
use instep_replica::{Counts, Entry, Error, Link, Result, SaveState, State};
use instep_store::Stub;
use instep_wire::Refusal;
use memchr::memmem;

use crate::{Host, Tablet, World};

/// How the files of a log that a node has set apart are named.
pub(crate) const SET_APART: &str = "store/set-apart-";

/// The name of the file that continues this one, if it is a segment.
fn next_segment(path: &str) -> Option<String> {
    let (folder, number) = path.rsplit_once('/')?;
    Some(format!("{folder}/{:0digits$}", number.parse::<u64>().ok()? + 1, digits = number.len()))
}

impl World {
    /// Whether a node has the files of a damaged log that it has given up.
    pub fn has_set_apart(&self, node: Host) -> bool {
        self.disk(node).files().iter().any(|(path, _)| path.starts_with(SET_APART))
    }

    /// Whether a node has a saved change in the log that it now uses, by the bytes alone.
    pub(crate) fn has_in_its_log(&self, change: ChangeId, node: Host) -> bool {
        let is_saved = self.record.changes.get(&change).is_some_and(|written| written.saved.is_some());
        is_saved && !self.has_set_apart(node) && self.has_record(change, node)
    }

    /// Whether a change, payload and all, would be on a disk after the worst power cut. It looks at the bytes alone.
    pub fn is_durable_on(&self, change: ChangeId, host: impl Into<Host> + Copy) -> bool {
        self.has_record(change, host.into()) && self.has_large_payload(change, host.into())
    }

    pub(crate) fn has_record(&self, change: ChangeId, host: Host) -> bool {
        let Some(signature) = self.record.changes[&change].signature else { return false };
        let is_in_use =
            |path: &str| !["cache/", "payloads/", SET_APART, "store/log/draft"].iter().any(|it| path.starts_with(it));
        let (reach, signature) = (signature.0.len() - 1, memmem::Finder::new(&signature.0));
        // A record can span two segments. Files come in the order of their names, so each follows the one that it continues.
        let (mut seam, mut continuation) = (Vec::new(), None);
        self.disk(host).any_durable(|path, bytes| {
            if continuation.as_ref().is_none_or(|name| name != path) {
                seam.clear();
            }
            seam.extend(&bytes[..reach.min(bytes.len())]);
            let is_here = is_in_use(path) && [bytes, &seam].into_iter().any(|bytes| signature.find(bytes).is_some());
            seam = bytes[bytes.len().saturating_sub(reach)..].to_vec();
            continuation = next_segment(path);
            is_here
        })
    }

    pub(crate) fn has_large_payload(&self, change: ChangeId, host: Host) -> bool {
        let payload = self.record.changes[&change].payload.as_deref().unwrap_or_default();
        payload.len() <= INLINE_PAYLOAD_BYTES
            || self.disk(host).any_durable(|path, bytes| !path.ends_with(".part") && bytes.starts_with(payload))
    }

    /// A saved change is on two nodes' disks, or on one while the one lost disk is being made up for. So is its large
    /// payload, which travels ahead of it and may have found another second node.
    pub(crate) fn check_two_copies(&self, change: ChangeId, why: std::fmt::Arguments<'_>) {
        if self.record.may_be_lost(change) {
            return;
        }
        let parts =
            [("record", Self::has_record as fn(&Self, ChangeId, Host) -> bool), ("payload", Self::has_large_payload)];
        for (part, has) in parts {
            let counts = |node: &&Host| {
                self.record.lossy_node == Some(**node)
                    || has(self, change, **node)
                    || self.has_deletion_of(change, **node)
            };
            let copies: Vec<_> = self.nodes.iter().filter(counts).take(2).map(|node| self.name(*node)).collect();
            assert!(copies.len() == 2, "{why}, but the {part} of the saved {change:?} is fsynced on {copies:?} alone");
        }
    }

    pub(crate) fn check_fsynced_before_offered(&self, change: ChangeId, device: Host) {
        if self.options.check_each_step && !self.machines[device.0].is_corrupted() {
            assert!(self.is_durable_on(change, device), "{} offered {change:?} before fsyncing it", self.name(device));
        }
    }

    /// Takes `witness` at its word that a change is saved, and checks that it had the right to say so.
    pub(crate) fn note_saved(&mut self, change: ChangeId, witness: Host) {
        assert!(
            self.record.changes.contains_key(&change),
            "{} shows {change:?}, which nobody wrote",
            self.name(witness)
        );
        for change in self.record.save(change) {
            self.record.saved_at.push(self.now);
            self.check_not_refused(change, witness);
            let written = &self.record.changes[&change];
            assert!(
                written.forbidden_at != Some(self.record.roles_of(written.author).len()),
                "{} has {change:?} as saved, but it was first offered after its author's revocation was saved",
                self.name(witness)
            );
            if self.options.check_each_step {
                self.check_two_copies(change, format_args!("{} has it as saved", self.name(witness)));
                self.check_note_holders_have(change, witness);
            }
        }
    }

    /// Two copies are not enough while a note stands: its pledger can lose its disk, and be whole again by the holder alone.
    fn check_note_holders_have(&self, change: ChangeId, witness: Host) {
        let space = self.record.changes[&change].author.space;
        let is_sound = |node: &&Host| self.record.lossy_node != Some(**node) && !self.record.may_be_lost(change);
        for &holder in self.nodes.iter().filter(is_sound) {
            assert!(
                !self.try_node(holder).is_some_and(|it| it.report().holds_note(space))
                    || self.has_record(change, holder)
                    || self.has_deletion_of(change, holder),
                "{} has {change:?} as saved, but {} holds a note and lacks it",
                self.name(witness),
                self.name(holder)
            );
        }
    }

    pub(crate) fn check_refusal(&self, change: ChangeId, why: Refusal, node: Host) {
        let written = &self.record.changes[&change];
        let allowed = self.record.was_always_allowed(written) || self.record.is_allowed_now(written);
        let allowed = allowed && !self.record.may_be_lost(change);
        let allowed = allowed && !(why == Refusal::Named && self.is_named_under_retention(change));
        let allowed = allowed && !(why == Refusal::SecondObject && self.record.second_objects.contains(&change));
        let allowed = allowed && !self.is_private_too_soon(change);
        assert!(!allowed, "{} refused the valid {change:?}: {why:?}", self.name(node));
    }

    /// What a node's index shows of a space. If it serves the space, all of that is taken to be saved.
    pub(crate) fn node_index(&mut self, node: Host, space: SpaceId) -> instep_store::Result<Vec<(TypeName, Stub)>> {
        let store = self.node(node).store();
        let scan = |ty: &TypeName| {
            let ty = ty.clone();
            store.scan(space, &ty, Prefix::MIN).map(move |stub| Ok((ty.clone(), stub?)))
        };
        let index: instep_store::Result<Vec<_>> = store.types(space).flat_map(|(ty, _)| scan(ty)).collect();
        let serves = self.node(node).space(space).is_some_and(|status| status.serving);
        for (_, stub) in index.iter().flatten().filter(|_| serves) {
            for head in stub.known.iter() {
                self.note_saved(*head, node);
            }
        }
        // After a loss or during a change of map, the fetch of a parent can bring part of a saved batch. The node does not
        // serve before it has the rest.
        let may_fetch = self.record.lossy_node.is_some() || self.node(node).status().transition.is_some();
        if index.is_ok() && (serves || !may_fetch) {
            self.check_batches_at(node, space);
        }
        index
    }

    /// Lets a read fail only on a disk that was harmed, or has just crashed.
    fn tolerate<T>(&self, tablet: Tablet, what: &str, result: Result<T>) -> Option<T> {
        let machine = &self.machines[tablet.host.0];
        let excused = machine.is_corrupted() || machine.disk.has_crashed();
        self.failed_reads.set(self.failed_reads.get() + u64::from(result.is_err()));
        result.inspect_err(|error| assert!(excused, "{} cannot {what}: {error:?}", machine.name)).ok()
    }

    pub(crate) fn check_device_now(&mut self, tablet: Tablet) {
        if self.options.check_each_step {
            self.check_device(tablet);
        }
    }

    /// Checks all that a tablet shows: every object, the counts, and its own durable writes.
    pub fn check_device(&mut self, tablet: Tablet) {
        if !self.is_up(tablet) || self.apps[&tablet].selection().is_none() {
            return;
        }
        self.check_members(tablet);
        self.check_signatures_are_true(tablet);
        let Some(entries) = self.tolerate(tablet, "list", self.list(tablet)) else { return };
        for entry in &entries {
            self.check_entry(tablet, entry);
        }
        self.check_members_come_first(tablet, &entries);
        let status = self.replica(tablet).status(tablet.space, self.clock(tablet));
        let Some(status) = self.tolerate(tablet, "tell its status", status) else { return };
        let (name, corrupted) = (self.name(tablet), self.machines[tablet.host.0].is_corrupted());
        if status.in_step && self.record.is_restored() && self.record.resubscribed.contains(&tablet) && !corrupted {
            self.check_cluster_has_heads(tablet, &entries);
        }
        if matches!(status.link, Link::Denied(_)) {
            self.check_denial(tablet);
        }
        if corrupted && !status.index_complete {
            return;
        }
        let count = |state| entries.iter().filter(|entry| entry.state == state).count() as u64;
        let listed =
            Counts { present: count(State::Present), pending: count(State::Pending), skipped: count(State::Skipped) };
        assert!(status.counts == listed || corrupted, "{name} counts {:?}, and lists {listed:?}", status.counts);
        assert!(!status.in_step || listed.pending + status.unsaved == 0, "{name} is in step too early: {status:?}");
        if status.in_step && !corrupted {
            self.check_on_demand_are_stubs(tablet, &entries);
            self.check_is_recent(tablet);
        }

        let listed: BTreeSet<_> = entries.iter().map(|entry| entry.id).collect();
        let app = &self.apps[&tablet];
        let older = self.record.saved[..app.saved_at_join].iter().filter(|_| status.index_complete);
        let expected = older.filter(|id| !self.record.may_be_lost(**id)).map(|id| self.record.changes[id].tree);
        // No owner lists an expired object, so a tablet that has never shown it lacks it before it has the cutoff.
        let stands = |tree| {
            self.record.cutoff_of(tree).is_some_and(|cutoff| !self.record.may_be_lost(cutoff))
                || self.nodes.iter().any(|node| self.has_dropped(*node, tree))
        };
        let expected = expected.filter(|tree| !(self.has_expired(*tree) && stands(*tree)));
        // An object goes with the last of its changes.
        let is_taken_back =
            |id: &ChangeId| self.record.may_be_lost(*id) || self.may_take_back(tablet, *id) && self.is_in_doubt(*id);
        let seen =
            app.seen.iter().filter(|(_, seen)| !corrupted && !seen.iter().all(is_taken_back)).map(|(tree, _)| *tree);
        let may_forget = corrupted || self.machines[tablet.host.0].has_been_limited;
        for tree in expected.chain(seen).filter(|tree| self.is_object_of(tablet, *tree)) {
            let has_expired = || may_forget && app.expired.contains(&tree) || self.has_dropped(tablet, tree);
            assert!(listed.contains(&tree) || has_expired(), "{tree:?} is silently missing on {name}");
        }
        if !corrupted {
            self.check_waits_for_verdicts(tablet);
        }
        for (id, _) in
            self.record.owed().filter(|(_, change)| change.author == tablet && !self.may_have_lost_writes(tablet.host))
        {
            let state = self.replica(tablet).save_state(tablet.space, *id);
            assert!(
                !matches!(state, Ok(SaveState::Saved | SaveState::Unknown)),
                "{name} no longer has its unsaved {id:?}"
            );
        }
    }

    /// After a restore a change may be saved and yet lost. A tablet in step with the restored cluster shows no such head.
    fn check_cluster_has_heads(&self, tablet: Tablet, entries: &[Entry]) {
        for head in entries.iter().flat_map(|entry| entry.heads.iter()) {
            let is_kept =
                self.nodes.iter().any(|node| self.has_record(*head, *node) || self.has_deletion_of(*head, *node));
            assert!(is_kept, "{} is in step with the head {head:?}, which no node has", self.name(tablet));
        }
    }

    /// The checks that hold even if a node lies: what is held is whole and genuine, and no tree has the wrong type.
    pub fn check_content(&mut self, tablet: Tablet) {
        for entry in self.list(tablet).expect("a sound disk can be listed") {
            let ty = self.record.trees.get(&entry.id).map(|tree| &tree.ty);
            assert!(ty.is_none_or(|ty| *ty == entry.period), "{} has the wrong type: {entry:?}", self.name(tablet));
            if !entry.held_heads.is_empty() {
                self.check_whole(tablet, &entry);
            }
        }
    }

    fn is_object_of(&self, tablet: Tablet, tree: TreeId) -> bool {
        let tree = &self.record.trees[&tree];
        tree.space == tablet.space && !tree.ty.is_members()
    }

    pub(crate) fn check_object(&mut self, tablet: Tablet, object: TreeId) {
        let entry = self.replica(tablet).entry(tablet.space, object);
        // An object can go with the refused change that made it. A loss of any other is found by `check_device`.
        if !matches!(entry, Err(Error::NotFound(_) | Error::NotHeld(_)))
            && let Some(entry) = self.tolerate(tablet, "read an entry", entry).filter(|entry| !entry.ty.is_members())
        {
            self.check_entry(tablet, &entry);
        }
    }

    fn check_entry(&mut self, tablet: Tablet, entry: &Entry) {
        let name = self.name(tablet).to_owned();
        self.record.note_period(entry.id, &entry.period);
        let tree = self.record.trees.get(&entry.id).unwrap_or_else(|| panic!("{name} has the unknown {entry:?}"));
        assert!(
            (tree.space, &tree.ty, &tree.ty.plain()) == (tablet.space, &entry.period, &entry.ty),
            "{name} has the wrong type or space: {entry:?}"
        );
        let selected = self.apps[&tablet].selection().is_some_and(|types| types.contains(&entry.ty));
        let state =
            match (selected || entry.pinned || self.is_kept_for_writes(tablet, entry), entry.heads == entry.held_heads)
            {
                (false, _) => State::Skipped,
                (true, false) => State::Pending,
                (true, true) => State::Present,
            };
        // At rest, `check_keeps_what_it_may_read` leaves no such doubt.
        let is_forbidden = entry.state == State::Skipped && self.record.may_have_lacked(tablet, &entry.ty, 0);
        assert!(
            (entry.state == state || is_forbidden) && !entry.heads.is_empty(),
            "{name} should have {entry:?} as {state}"
        );

        let known = self.record.history(entry.id, &entry.heads);
        self.check_heads_are_concurrent(tablet, entry);
        let revoked_since = self.record.lacks_since(tablet, Role::Reader);
        for head in entry.heads.iter().chain(entry.held_heads.iter()) {
            let written =
                self.record.changes.get(head).unwrap_or_else(|| panic!("{name} has {head:?}, which nobody wrote"));
            if written.author != tablet {
                let secret = revoked_since.is_some_and(|since| written.saved_before >= since);
                assert!(!secret, "{name} was sent {head:?}, which was written after its revocation was saved");
                self.note_saved(*head, tablet.host);
            }
        }
        self.check_never_backwards(tablet, entry, known);
        if !entry.held_heads.is_empty() {
            self.check_whole(tablet, entry);
        }
    }

    /// No head is an ancestor of another. Damage can take the changes that link them.
    fn check_heads_are_concurrent(&self, tablet: Tablet, entry: &Entry) {
        if entry.heads.len() == 1 || self.machines[tablet.host.0].is_corrupted() {
            return;
        }
        let parents = entry.heads.iter().flat_map(|head| self.record.changes[head].parents.iter().copied());
        let parents = Vec::from_iter(parents.filter(|parent| *parent != entry.id.as_change()));
        let ancestors = self.record.history(entry.id, &parents);
        let stale = entry.heads.iter().find(|head| ancestors.contains(head));
        assert!(stale.is_none(), "{} shows {stale:?} as a head beside its descendant: {entry:?}", self.name(tablet));
    }

    /// A device that is revoked, or whose space is deleted, can list a change as refused that was saved from an earlier offer.
    fn must_stay(&self, tablet: Tablet, id: ChangeId) -> bool {
        let change = &self.record.changes[&id];
        let is_deleted = self.record.deletions.contains_key(&tablet.space);
        change.saved.is_some() && (change.author != tablet || self.record.was_always_allowed(change) && !is_deleted)
    }

    /// One that it showed before then can only go once the nodes have dropped it, and no longer know that it was saved.
    fn may_take_back(&self, tablet: Tablet, id: ChangeId) -> bool {
        let tree = self.record.changes[&id].tree;
        let is_deleted = self.record.deletions.contains_key(&tablet.space);
        let is_dead = is_deleted || self.has_expired(tree) || self.record.is_erased(tree);
        is_dead && !self.must_stay(tablet, id) && !self.is_refused_for_certain(id)
    }

    fn check_never_backwards(&mut self, tablet: Tablet, entry: &Entry, mut known: BTreeSet<ChangeId>) {
        let Some(app) = self.apps.get(&tablet) else { return };
        let machine = &self.machines[tablet.host.0];
        let is_lost = |id: &&ChangeId| !self.may_take_back(tablet, **id) && !self.record.may_be_lost(**id);
        let lost = app.seen.get(&entry.id).and_then(|seen| seen.difference(&known).find(is_lost));
        // Damage may make a read fail, but not give older heads.
        assert!(lost.is_none(), "{} moved backwards, from {lost:?} to {entry:?}", machine.name);
        let excused = machine.is_corrupted();
        let ahead = entry.held_heads.iter().find(|head| !known.contains(head) && !self.record.may_lack_support(**head));
        assert!(ahead.is_none() || excused, "{} holds {ahead:?}, which is beyond the heads of {entry:?}", machine.name);
        known.retain(|id| self.must_stay(tablet, *id));
        let app = self.apps.get_mut(&tablet).expect("it was there above");
        app.seen.insert(entry.id, known);
        app.expired.remove(&entry.id);
    }

    /// The held history is complete, parents first, with the bytes that were written and the value that others show.
    fn check_whole(&mut self, tablet: Tablet, entry: &Entry) {
        if entry.is_erased() {
            return self.check_answers_erased(tablet, entry.id);
        }
        let (replica, name) = (self.replica(tablet), self.name(tablet));
        let (mut listed, mut after) = (BTreeSet::new(), None);
        loop {
            let page = replica.history(tablet.space, entry.id, after, 10_000);
            let Some(page) = self.tolerate(tablet, "read a held history", page) else { return };
            for change in page.items {
                assert!(change.parents.iter().all(|id| listed.contains(id)), "{name} lists {change:?} before a parent");
                assert!(listed.insert(change.id), "{name} lists {change:?} twice");
            }
            after = page.next;
            if after.is_none() {
                break;
            }
        }
        listed.remove(&entry.id.as_change());
        assert_eq!(listed, self.record.history(entry.id, &entry.held_heads), "{name} has a partial tree: {entry:?}");
        let sampled = listed.iter().step_by(listed.len() / 64 + 1);
        for id in sampled {
            self.check_payload(tablet, *id, |bytes| {
                let read = replica.payload(tablet.space, entry.id, *id).and_then(|mut it| Ok(it.read_to_end(bytes)?));
                self.tolerate(tablet, &format!("read the payload of {id:?} in {entry:?}"), read).is_some()
            });
        }
        let Some(object) = self.tolerate(tablet, "read a value", replica.object(tablet.space, entry.id)) else {
            return;
        };
        let shown = (object.deleted, object.value);
        let first = self.record.values.entry(object.entry.held_heads.to_vec()).or_insert_with(|| shown.clone());
        assert_eq!(*first, shown, "two devices show different values for {entry:?}");
    }

    /// Checks the bytes that `read` gives. It says whether it got to their end.
    pub(crate) fn check_payload(&self, tablet: Tablet, id: ChangeId, read: impl FnOnce(&mut Vec<u8>) -> bool) {
        let (written, mut bytes) = (self.record.changes[&id].payload.as_deref().unwrap_or_default(), Vec::new());
        let is_right = if read(&mut bytes) { written == bytes } else { written.starts_with(&bytes) };
        assert!(is_right, "{} has wrong bytes for {id:?}", self.name(tablet));
    }

    /// The tablet has the heads, or else the selected content, of the first `count` changes that were saved. `why` says what has promised that.
    pub(crate) fn check_has_saved(&self, tablet: Tablet, count: usize, content: bool, why: &str) {
        let selection = self.apps[&tablet].selection();
        let is_sound = !self.machines[tablet.host.0].is_corrupted();
        for (id, tree) in self.record.trees.iter().filter(|(id, _)| self.is_object_of(tablet, **id)) {
            if is_sound && !content {
                self.check_has_expired(tablet, *id, count);
            }
            let is_readable = || !self.record.may_have_lacked(tablet, &tree.ty, count);
            if !content || selection.is_some_and(|types| types.contains(&tree.ty)) && is_readable() {
                self.check_object_has_saved(tablet, *id, count, content, why);
            }
        }
    }

    /// [`World::check_has_saved`], for one object.
    pub(crate) fn check_object_has_saved(
        &self,
        tablet: Tablet,
        object: TreeId,
        count: usize,
        content: bool,
        why: &str,
    ) {
        if count == 0 || self.machines[tablet.host.0].is_corrupted() {
            return;
        }
        let entry = self.replica(tablet).entry(tablet.space, object);
        // A node may call it absent before its cutoff or its space's deletion has reached the tablet, or is called saved.
        let stands =
            |cutoff| self.is_saved(cutoff) || self.nodes.iter().filter(|it| self.has_record(cutoff, **it)).count() >= 2;
        let deletions = [self.record.cutoff_of(object), self.record.deletions.get(&tablet.space).copied()];
        if entry.is_err() && (self.has_dropped(tablet, object) || deletions.into_iter().flatten().any(stands)) {
            return;
        }
        let heads = entry.as_ref().map(|entry| if content { &*entry.held_heads } else { &*entry.heads });
        let covered = self.record.history(object, heads.unwrap_or_default());
        let is_due = |id: &&ChangeId| {
            !self.record.may_be_lost(**id) && self.record.changes[id].saved.is_some_and(|place| place < count)
        };
        let missed = self.record.trees[&object].changes.iter().filter(is_due).find(|id| !covered.contains(id));
        assert!(missed.is_none(), "{} lacks {missed:?}, which was saved before {why}: {entry:?}", self.name(tablet));
    }
}
