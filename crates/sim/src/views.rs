//! Two things that a tablet shows besides its objects: who the members are, and that it is in step.

use std::time::Duration;

use instep_model::Members;
use instep_replica::{Entry, Pace};

use crate::{Tablet, World, machine::Kind, secs};

/// What a tablet that is in step may lack, beyond three beats and four round trips. An owner that is cut off beats on for 5 s,
/// a beat counts for 3 s more, and may have been on its way for 5.5 s.
const IN_STEP_SLACK: Duration = secs(14);

impl World {
    /// A tablet's members are what the operator's first so many edits make them. Those are saved, and never become fewer.
    pub(crate) fn check_members(&mut self, tablet: Tablet) {
        let Ok(shown) = self.replica(tablet).members(tablet.space) else { return };
        if self.record.has_forked_members || self.machines[tablet.host.0].is_corrupted() {
            return;
        }
        let (mut members, mut applied) = (Members::new(tablet.space, self.admin.id()), Vec::new());
        let mut edits = self.member_edits(tablet.space);
        // A node tells of the space's deletion ahead of the edits before it.
        let deletion = self.record.deletions.get(&tablet.space).copied().filter(|_| shown.is_deleted());
        for edit in self.member_edits(tablet.space).filter(|edit| Some(edit.id()) == deletion) {
            members.apply(edit);
        }
        while members != *shown {
            let Some(edit) = edits.next() else { panic!("{} has false members: {shown:?}", self.name(tablet)) };
            members.apply(edit);
            applied.push(edit.id());
        }
        drop(edits);
        let before = self.apps[&tablet].last_member_edit;
        let is_kept = |edit| applied.contains(&edit) || self.record.may_be_lost(edit);
        assert!(before.is_none_or(is_kept), "the members of {} have gone back from {before:?}", self.name(tablet));
        for edit in applied.last().copied().into_iter().chain(deletion) {
            self.note_saved(edit, tablet.host);
        }
        self.apps.entry(tablet).and_modify(|app| app.last_member_edit = applied.last().copied());
    }

    /// A tablet at a box shows nothing that was written after an edit of the members which it lacks. So a box that hides its
    /// own revocation can pass on nothing newer.
    pub(crate) fn check_members_come_first(&self, tablet: Tablet, entries: &[Entry]) {
        // An owner does not wait while the tablet compares its members.
        let Some(from_owners) = self.saved_before_box(tablet) else { return };
        if self.record.is_restored() || self.machines[tablet.host.0].is_corrupted() {
            return;
        }
        // An owner's answer to a look-up goes ahead of all streams.
        let fed = entries.iter().filter(|entry| !self.wiretap.looked_up.contains(&(tablet.host, entry.id)));
        let heads = fed.flat_map(|entry| entry.heads.iter()).map(|head| &self.record.changes[head]);
        let Some(newest) =
            heads.filter(|it| it.author != tablet && it.saved >= Some(from_owners)).map(|it| it.saved_before).max()
        else {
            return;
        };
        let Ok(shown) = self.replica(tablet).members(tablet.space) else { return };
        let (mut members, is_due) = (shown.clone(), |id| self.record.changes[&id].saved.is_some_and(|at| at < newest));
        let hidden = self.member_edits(tablet.space).filter(|edit| is_due(edit.id())).find_map(|edit| {
            members.apply(edit);
            (members != *shown).then(|| edit.id())
        });
        assert!(
            hidden.is_none(),
            "{} lacks the edit {hidden:?} of the members, and shows later changes",
            self.name(tablet)
        );
    }

    /// Only a tablet that has lacked a role at some time, or whose space is deleted or restored, is told that it is denied.
    pub(crate) fn check_denial(&self, tablet: Tablet) {
        let (roles, joined) = (self.record.roles_of(tablet), self.apps[&tablet].saved_at_join);
        let was_admitted =
            roles.first().is_some_and(|(grant, _)| self.record.changes[grant].saved.is_some_and(|at| at < joined));
        let is_member = was_admitted && roles.iter().all(|(_, role)| role.is_some());
        let is_excused = self.record.is_restored() || self.record.deletions.contains_key(&tablet.space);
        assert!(!is_member || is_excused, "{} has always been a member, and calls itself denied", self.name(tablet));
    }

    /// A tablet that says that it is in step has the heads of all that was saved a few beats ago.
    pub(crate) fn check_is_recent(&self, tablet: Tablet) {
        let machine = &self.machines[tablet.host.0];
        let Kind::Device { longest_beat, .. } = machine.kind else { return };
        if self.pace_of(tablet.host) != Pace::Live || self.is_on_thin_link(tablet.host) {
            return;
        }
        let window = 3 * longest_beat + 8 * (machine.link.delay + machine.link.jitter) + IN_STEP_SLACK;
        let count = self.record.saved_at.partition_point(|at| *at + window < self.now);
        self.check_has_saved(tablet, count, false, "it said that it is in step");
    }
}
