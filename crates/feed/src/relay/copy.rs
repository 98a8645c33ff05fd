//! A relay's copy of a space's recent history. It grows from cut to cut, whichever owner sends the entries.
//!
//! A new owner has the latest changes in another order, and sends some of them again. They are simply appended, so the copy
//! is what a device would be sent that moved from one owner to the other. Of a tree's heads only the last entry counts.

use std::collections::BTreeMap;

use instep_model::{Members, NodeIndex, TypeName, codec::Reader};
use instep_store::Offset;
use instep_wire::{BootId, Cut, Malformed, Now, Position, TypeState};

use super::{
    note::{Part, Reached},
    stints::{Stint, Stints},
};
use crate::{
    history::{Entry, copy_in},
    space::Space,
};

/// What has come of one type since the last cut.
#[derive(Debug, Default)]
struct Pending {
    from: Offset,
    /// Where the last stretch ends whose entries were left out.
    gap_through: Option<Offset>,
    entries: Vec<Entry>,
    /// Where the last entry ends that was sent without its content.
    bare_through: Offset,
    state: Option<TypeState>,
}

#[derive(Debug)]
pub(crate) struct Copy {
    pub members: Members,
    /// The start of the encoded members.
    members_bytes: Vec<u8>,
    /// Whether the membership's history has moved since that was last asked.
    has_new_members: bool,
    stints: Stints,
    /// The stint that has yet to reach a cut, after a change of stream.
    next: Option<Stint>,
    pending: BTreeMap<TypeName, Pending>,
}

impl Copy {
    pub(crate) fn new(members: Members) -> Self {
        let (members_bytes, stints, next, pending) = Default::default();
        Self { members, members_bytes, has_new_members: false, stints, next, pending }
    }

    /// The members, if their history has moved since the last call.
    pub fn take_new_members(&mut self) -> Option<&Members> {
        std::mem::take(&mut self.has_new_members).then_some(&self.members)
    }

    pub fn locate(&self, cursor: &Cut) -> Option<Offset> {
        self.stints.locate(cursor)
    }

    pub fn position(&self, offset: Offset) -> Option<Position> {
        self.stints.position(offset)
    }

    /// Whether it is between two streams.
    pub(crate) fn is_splicing(&self) -> bool {
        self.next.is_some()
    }

    /// A stream begins, after `from` in its owner's log. What the last one sent beyond its last cut is dropped.
    pub(crate) fn begin(&mut self, space: &Space, owner: NodeIndex, from: Offset, boots: Vec<(BootId, Offset)>) {
        self.pending.clear();
        match space.cuts.newest() {
            Some(last) => self.next = Some(Stint { owner, boots, from, base: last.offset + 1 }),
            None => self.stints.push(Stint { owner, boots, from: 0, base: 0 }),
        }
    }

    pub(crate) fn take_members(&mut self, bytes: &[u8], is_last: bool) -> Result<(), Malformed> {
        self.members_bytes.extend_from_slice(bytes);
        if is_last {
            let members = instep_wire::read(&std::mem::take(&mut self.members_bytes))?;
            self.members = members.ok_or(Malformed("no members"))?;
        }
        Ok(())
    }

    /// Takes the next entries. They wait for a cut, except in a new copy, which nobody reads yet.
    pub(crate) fn take(&mut self, space: &mut Space, parts: Vec<Part>) -> Result<(), Malformed> {
        let stint = self.next.as_mut().or(self.stints.last()).ok_or(Malformed("entries before the stream began"))?;
        for Part { ty, from, follows_gap, has_content, entries, state } in parts {
            let gap_through = follows_gap.then(|| stint.shift(from));
            // A type that is new to a later stint has come into being during it.
            let from = if stint.base == 0 { from } else { 0 };
            let pending = self.pending.entry(ty).or_insert_with(|| Pending { from, ..Pending::default() });
            pending.gap_through = gap_through.or(pending.gap_through);
            let input = &mut Reader::new(&entries);
            while !input.is_empty() {
                let mut entry = copy_in(input)?;
                entry.end = stint.shift(entry.end);
                pending.bare_through = if has_content { pending.bare_through } else { entry.end };
                pending.entries.push(entry);
            }
            pending.state = state;
        }
        if space.cuts.newest().is_none() { self.add_pending(space) } else { Ok(()) }
    }

    /// Shows all that has come, up to a cut. After a change of stream that must be one which holds all of the last.
    /// Says whether the copy is now in another owner's order.
    pub(crate) fn reach(&mut self, space: &mut Space, reached: Reached, now: Now) -> Result<bool, Malformed> {
        let mut is_reordered = false;
        if let Some(next) = self.next.take() {
            is_reordered = self.stints.last().is_some_and(|last| last.owner != next.owner);
            self.stints.push(next);
        }
        self.add_pending(space)?;
        let stint = self.stints.last().ok_or(Malformed("a cut before the stream began"))?;
        if let Some(own) = reached.cut.position(stint.owner) {
            stint.note_boot(own.boot);
        }
        space.log = stint.log();
        let (offset, last) = (stint.shift(reached.offset), space.cuts.newest());
        if last.is_none_or(|last| last.offset < offset) {
            let mut cut = last.map(|last| last.cut.clone()).unwrap_or_default();
            cut.advance(&reached.cut);
            space.add_cut(offset, cut, now);
        }
        if is_reordered {
            space.reordered_at = offset;
        }
        Ok(is_reordered)
    }

    fn add_pending(&mut self, space: &mut Space) -> Result<(), Malformed> {
        // The membership has the first place among a space's types.
        let members = self.pending.remove_entry(&TypeName::members());
        self.has_new_members |= members.is_some();
        for (ty, pending) in members.into_iter().chain(std::mem::take(&mut self.pending)) {
            let Pending { from, gap_through, entries, bare_through, state } = pending;
            let history = space.copy_of(&ty, from);
            if let Some(offset) = gap_through {
                history.skip_to(offset);
            }
            for entry in entries {
                if ty.is_members() {
                    self.members.apply(entry.change.as_deref().ok_or(Malformed("a membership change is missing"))?);
                }
                history.push(entry);
            }
            history.lack_content_through(bare_through);
            if let Some((place, state)) = space.place(&ty).zip(state) {
                space.note_state(place, state);
            }
        }
        Ok(())
    }
}
