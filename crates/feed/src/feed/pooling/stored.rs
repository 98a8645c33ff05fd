//! Stored runs on their way from an owner to its relays.

use instep_model::{NodeIndex, SpaceId};
use instep_wire::{Malformed, RequestId};

use crate::{
    feed::Feed,
    origin::origin_of,
    relay::{Note, RunKind, RunName},
    runs::{self, Form, Key, Owed, Slice},
    seam::Source,
    space::{LogId, MEMBERS, Space},
};

fn name_of(key: &Key, space: &Space) -> Option<RunName> {
    let (log, kind) = match key.form {
        Form::Stored(log, reader) => (log, RunKind::Content(reader)),
        Form::Stubs(log, slice) => (log, RunKind::Stubs(slice.first, slice.depth)),
        Form::Page(log, first, last) => (log, RunKind::Page(first, last)),
        _ => return None,
    };
    let ty = space.types.get(key.place)?.ty.clone();
    Some(RunName { boot: log.boot, ty, kind, from: key.from, to: key.to, piece_bytes: key.piece_bytes as u32 })
}

/// The owner's own key for a run, if the name is of its log as that is now.
fn key_of(name: RunName, space: &Space, source: &impl Source) -> Option<Key> {
    let RunName { boot, ty, kind, from, to, piece_bytes } = name;
    let log = space.log.id;
    if boot != log.boot && source.boots().last().is_none_or(|(present, _)| boot != *present) {
        return None;
    }
    let form = match kind {
        RunKind::Content(reader) => (piece_bytes > 0).then_some(Form::Stored(log, reader))?,
        RunKind::Stubs(first, depth) => Form::Stubs(log, Slice::new(first, depth)?),
        RunKind::Page(first, last) => Form::Page(log, first, last),
    };
    Some(Key { space: space.id, place: space.place(&ty)?, form, from, to, piece_bytes: piece_bytes as usize })
}

impl Feed {
    /// On a relay, asks for the runs that its sessions wait for.
    pub(crate) fn ask_for_runs(&mut self) {
        while let Some((request, key)) = self.runs.stored.next_request(self.now) {
            let name = self.spaces.peek(key.space).and_then(|space| name_of(&key, space));
            if let Some((name, LogId { node, .. })) = name.zip(key.form.log()) {
                self.relays.outbox.push_back((node, key.space, Note::WantRun(request, name)));
            }
        }
    }

    /// On an owner, takes a relay's request. A relay whose stream has ended here asks anew once it has another.
    pub(super) fn take_run_request(
        &mut self,
        source: &impl Source,
        (space, relay): (SpaceId, NodeIndex),
        request: RequestId,
        name: RunName,
    ) {
        let Some(supply) = self.relays.supplies.get(&(space, relay)) else { return };
        let permitted = self.spaces.peek(space).filter(|space| supply.permit(space).is_some());
        match permitted.and_then(|space| Some((key_of(name, space, source)?, space))) {
            Some((mut key, space)) => {
                if key.form.is_page() {
                    // Relays share the owner's pages, unless those follow a revocation that they may not have heard of.
                    let newest = space.cuts.newest().filter(|_| space.types[MEMBERS].changed <= key.to);
                    let to = newest.map_or(key.to, |newest| newest.offset);
                    key = self.runs.choose_page(space, Key { to, ..key }, Some(relay), self.now);
                }
                self.runs.want_for_relay(key, relay, request);
            }
            None => self.relays.outbox.push_back((relay, space, Note::Run(request, None))),
        }
    }

    /// On an owner, sends the runs that relays have waited for. A relay cannot tell the cursors of their pieces by itself.
    pub(crate) fn answer_run_requests(&mut self, source: &mut impl Source) {
        while let Some(Owed { relay, request, key, run }) = self.runs.owed.pop_front() {
            let origin = origin_of(key.space, source, &mut self.relays);
            if let (Some(run), Some(space), Form::Stored(..)) = (&run, self.spaces.peek(key.space), key.form) {
                for piece in &run.pieces {
                    piece.cut.get_or_init(|| origin.cut_between(space, piece.through));
                }
            }
            drop(origin);
            self.relays.outbox.push_back((relay, key.space, Note::Run(request, run.as_deref().map(runs::pack))));
        }
    }

    /// On a relay, takes an owner's answer.
    pub(super) fn take_run(
        &mut self,
        (space, owner): (SpaceId, NodeIndex),
        request: RequestId,
        parcel: Option<&[u8]>,
    ) -> Result<(), Malformed> {
        let run = parcel.map(runs::unpack).transpose()?;
        self.runs.stored.take_answer(space, owner, request, run, self.now);
        Ok(())
    }
}
