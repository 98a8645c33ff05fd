//! Tablets that show each other their unsaved writes, and what has to hold of what they are shown.

use std::io::Read;

use instep_model::{Role, TypeName};
use instep_replica::{ChangeState, Proposal, Result};

use crate::{Tablet, World, app::type_name};

impl World {
    /// The bundle of a tablet's unsaved writes of these types.
    pub fn share(&mut self, tablet: Tablet, types: &[&str]) -> Result<Vec<u8>> {
        let types = types.iter().copied().map(type_name).collect();
        self.call(tablet, |replica, now| replica.share(tablet.space, &types, now))
    }

    /// Has a tablet take in a bundle, which must move nothing that it has synced.
    pub fn receive(&mut self, tablet: Tablet, bundle: &[u8]) -> Result<u64> {
        let (before, received, after) = self.call(tablet, |replica, now| {
            let before = replica.digest(tablet.space).ok();
            (before, replica.receive(tablet.space, bundle, now), replica.digest(tablet.space).ok())
        });
        // The machine may have crashed while it stored the bundle.
        let has_died = after.is_none() && !self.is_up(tablet);
        assert!(before.is_none() || before == after || has_died, "a bundle has moved the digest");
        received
    }

    /// What a tablet shows as proposed. Each change is checked to be its author's, and not to be called saved falsely.
    pub fn proposals(&mut self, tablet: Tablet) -> Result<Vec<Proposal>> {
        let space = tablet.space;
        let proposals = self.call(tablet, |replica, now| replica.proposals(space, None::<&TypeName>, now))?;
        for (proposal, change) in proposals.iter().flat_map(|it| it.changes.iter().map(move |change| (it, *change))) {
            let written = self.record.changes.get(&change).expect("a proposal has been written");
            assert_eq!((self.device_id(written.author), written.tree), (proposal.author, proposal.object));
            assert_eq!(self.record.trees[&proposal.object].ty.plain(), proposal.ty);
            assert!(written.author != tablet && written.author.space == space);
            let (expected, mut bytes) = (written.payload.clone(), Vec::new());
            if let Ok(mut payload) = self.call(tablet, |replica, now| replica.proposed_payload(space, change, now)) {
                payload.read_to_end(&mut bytes).expect("it is in memory");
                assert!(expected.is_none_or(|expected| expected == bytes), "{change:?} is shown with another payload");
            }
        }
        let all = Vec::from_iter(
            self.record.changes.iter().filter(|(_, it)| it.author.space == space).map(|(id, it)| (it.tree, *id)),
        );
        let some = &all[..all.len().min(64)];
        for (state, (tree, change)) in
            self.call(tablet, |replica, now| replica.change_states(space, some, now))?.into_iter().zip(some)
        {
            // The world may not have seen an edit that leaves the members as they were, and looks at the nodes' disks.
            if state == ChangeState::Saved && self.record.trees[tree].ty.is_members() {
                self.note_saved(*change, tablet.host);
            }
            let was_saved = self.is_saved(*change) || self.record.may_be_lost(*change);
            assert!(state != ChangeState::Saved || was_saved, "{change:?} is called saved");
        }
        Ok(proposals)
    }

    /// Once all are in step, no member shows what is erased, what it holds as saved, or what a former writer has shared.
    pub(crate) fn check_proposals_have_ended(&mut self) {
        let members = self.apps.keys().copied().filter(|it| self.is_up(*it) && self.record.role(*it).is_some());
        for tablet in Vec::from_iter(members) {
            for Proposal { object, changes, .. } in self.proposals(tablet).unwrap_or_default() {
                let author = self.record.changes[&changes[0]].author;
                let is_held = self.replica(tablet).holds(tablet.space, object, &changes.iter().copied().collect());
                assert!(!self.record.is_erased(object), "{} still shows the erased {object:?}", self.name(tablet));
                assert!(!is_held.unwrap_or(false), "{} shows the saved {object:?} as proposed", self.name(tablet));
                assert!(
                    self.record.role(author) >= Some(Role::Writer),
                    "{} shows a former writer's",
                    self.name(tablet)
                );
            }
        }
    }
}
