//! Private types: nobody is sent what its grant does not let it read, and everybody gets what it does.
//!
//! The judge goes by the operator's own record of its grants, and looks for bytes, so it needs to know no message. Signatures
//! are never compressed, and only the content of a change has one.

mod snoop;

use std::collections::BTreeSet;

use instep_model::{ChangeId, Extension, TypeName, limits::INLINE_PAYLOAD_BYTES};
use instep_replica::State;
use memchr::memmem;

pub(crate) use self::snoop::Snoop;
use crate::{Host, Tablet, World, app::type_name, record::Record};

/// So much of a large payload tells it from all others.
const SAMPLE_BYTES: usize = 32;

/// An edit of the members, with the only private types that it lets somebody read.
pub(crate) type Reading = (ChangeId, Option<BTreeSet<TypeName>>);

fn allows((_, only): &Reading, ty: &TypeName) -> bool {
    !ty.is_private() || only.as_ref().is_none_or(|types| types.contains(&ty.plain()))
}

impl Record {
    fn readings(&self, reader: Tablet) -> &[Reading] {
        self.readable.get(&reader).map_or(&[], Vec::as_slice)
    }

    /// Whether the operator's last grant lets it read a type.
    pub(crate) fn may_read(&self, reader: Tablet, ty: &TypeName) -> bool {
        self.readings(reader).last().is_some_and(|last| allows(last, ty))
    }

    /// If it may not, how many changes had been saved when that became certain.
    fn lacks_type_since(&self, reader: Tablet, ty: &TypeName) -> Option<usize> {
        let readings = self.readings(reader);
        let Some(last_allowing) = readings.iter().rposition(|it| allows(it, ty)) else { return Some(0) };
        readings[last_allowing + 1..].iter().filter_map(|(edit, _)| self.changes[edit].saved).min().map(|at| at + 1)
    }

    /// Whether a type may have been kept from it, at any time since `count` changes were saved.
    pub(crate) fn may_have_lacked(&self, reader: Tablet, ty: &TypeName, count: usize) -> bool {
        let is_settled =
            |(edit, _): &Reading| !self.may_be_lost(*edit) && self.changes[edit].saved.is_some_and(|at| at < count);
        let readings = self.readings(reader);
        ty.is_private()
            && readings[readings.iter().rposition(is_settled).unwrap_or(0)..].iter().any(|it| !allows(it, ty))
    }

    /// The edits that take a private type from somebody.
    pub(crate) fn narrowings(&self) -> impl Iterator<Item = ChangeId> {
        let types = BTreeSet::from_iter(self.private_changes.iter().map(|id| &self.trees[&self.changes[id].tree].ty));
        let steps = self.readable.values().flat_map(|readings| readings.windows(2));
        steps.filter(move |step| types.iter().any(|ty| allows(&step[0], ty) && !allows(&step[1], ty))).map(|it| it[1].0)
    }
}

impl World {
    /// Whether a change is of a private type, and was made before its space allowed those.
    pub(crate) fn is_private_too_soon(&self, change: ChangeId) -> bool {
        let written = &self.record.changes[&change];
        let tree = &self.record.trees[&written.tree];
        let mut marks =
            self.member_edits(tree.space).filter(|it| Extension::of(it) == Some(Ok(Extension::PrivateTypes)));
        tree.ty.is_private() && !marks.any(|mark| self.record.follows(written, mark.id()))
    }

    /// A frame has no content that was written when its receiver surely could not read that type.
    pub(crate) fn check_keeps_secrets(&self, from: Host, to: Host, frame: &[u8]) {
        self.check_has_no_secret((from, to), frame, |written_after| written_after);
    }

    /// `known_after` says, from how many changes were saved when one was written, how many the sender must have known of.
    fn check_has_no_secret(&self, (from, to): (Host, Host), frame: &[u8], known_after: impl Fn(usize) -> usize) {
        // The operator reads all, and a grant that it has forgotten may or may not have come back.
        if frame.len() < SAMPLE_BYTES || self.id_of(to) == self.admin.id() || self.record.has_forked_members {
            return;
        }
        for id in &self.record.private_changes {
            let written = &self.record.changes[id];
            let (ty, reader) = (&self.record.trees[&written.tree].ty, Tablet { host: to, ..written.author });
            let since = self.record.lacks_type_since(reader, ty);
            // A purge has no payload.
            let Some(payload) = written.payload.as_ref() else { continue };
            if written.author == reader || since.is_none_or(|since| known_after(written.saved_before) < since) {
                continue;
            }
            let has = |bytes: &[u8]| memmem::find(frame, bytes).is_some();
            let has_payload = payload.len() > INLINE_PAYLOAD_BYTES && has(&payload[..SAMPLE_BYTES]);
            assert!(
                !has_payload && !written.signature.is_some_and(|signature| has(&signature.0)),
                "{} has sent the content of {id:?} to {}, which may not read {ty:?}",
                self.name(from),
                self.name(to)
            );
        }
    }

    /// At rest, a tablet holds just those of its selected private types that its last grant allows, and names the others.
    pub(crate) fn check_keeps_what_it_may_read(&self, tablet: Tablet) {
        let (status, name) = (self.status(tablet), self.name(tablet));
        if self.record.has_forked_members || self.record.private_changes.is_empty() {
            return;
        }
        for entry in self.list(tablet).expect("all damage is mended by now").iter().filter(|it| it.ty.is_private()) {
            let may_read = self.record.may_read(tablet, &entry.ty);
            assert_eq!(status.forbidden.contains(&entry.ty), !may_read, "{name} is wrong about {:?}", entry.ty);
            if !may_read {
                let is_stub = entry.state == State::Skipped && entry.held_heads.is_empty() && !entry.pinned;
                assert!(is_stub, "{name} keeps {entry:?}, which it may not read");
            } else if status.selection.contains(&entry.ty) || entry.pinned {
                assert_eq!(entry.state, State::Present, "{name} lacks {entry:?}, which it may read");
            }
        }
    }

    /// Whether a `site`'s box may read each of the run's types that a `tablet` selects and may read.
    pub(crate) fn reads_all_selected_by(&self, site: Tablet, tablet: Tablet) -> bool {
        let is_selected = |ty: &TypeName| self.apps[&tablet].selection().is_some_and(|types| types.contains(ty));
        let types = self.options.types.into_iter().map(type_name).filter(is_selected);
        types.filter(|ty| self.record.may_read(tablet, ty)).all(|ty| self.record.may_read(site, &ty))
    }
}
