//! Calls that overlap others, as those of an app's threads do.
//!
//! A device's driver prepares a write, and reads a payload, without the lock. So anything can happen between the two halves.

use std::io::Read;

use instep_model::TreeId;
use instep_replica::{Edit, Error, LongWrite, Result, Stored, Target, Written};

use crate::{
    Tablet, World,
    app::{Body, type_name},
    batches::Contents,
};

/// A write that lacks only its commit.
pub(crate) struct Begun {
    tablet: Tablet,
    life: u64,
    time_ms: u64,
    long: Option<(LongWrite, Vec<Written>)>,
    rest: Vec<Edit>,
    /// Of `long`, and then of `rest`.
    contents: Contents,
}

impl World {
    /// Does what the driver does ahead of a commit. It begins to store the new objects of `long` unseen. It signs the `rest`
    /// on the heads of this moment, and files their large payloads.
    pub(crate) fn begin_write(
        &mut self,
        tablet: Tablet,
        long: Vec<(Target, Body)>,
        rest: Vec<(Target, Body)>,
    ) -> Result<Begun> {
        let (space, time_ms, life) = (tablet.space, self.time_ms(tablet), self.machines[tablet.host.0].life);
        self.trace(tablet.host, format_args!("BEGIN WRITE of {} and {} edits in {space:?}", long.len(), rest.len()));
        let (long, mut contents) = self.stage(tablet, long)?;
        let (mut rest, further) = self.stage(tablet, rest)?;
        contents.extend(further);
        self.call(tablet, |replica, now| {
            let begin = |edits| {
                let mut write = replica.begin_write(space, now)?;
                let written = write.add(edits, time_ms)?;
                replica.store_slice(&mut write, now).map(|_| (write, written))
            };
            let long = Some(long).filter(|edits| !edits.is_empty()).map(begin).transpose()?;
            let stager = replica.stager();
            stager.sign(space, &mut rest, time_ms)?;
            stager.file_drafts::<Error>(space, &mut rest, |object| Ok(replica.entry(space, object)?.ty))?;
            let held = rest.iter().filter_map(|edit| match edit.target {
                Target::Append { object, parents: None } => replica.entry(space, object).ok(),
                _ => None,
            });
            let held = held.map(|entry| (entry.id, (entry.ty, entry.held_heads))).collect();
            stager.sign_edits(rest.iter_mut().enumerate(), held, time_ms);
            Ok(Begun { tablet, life, time_ms, long, rest, contents })
        })
    }

    /// Begins a long write of one object, and returns what finishes it.
    pub fn begin_long_write(&mut self, tablet: Tablet, ty: &str) -> impl FnOnce(&mut World) + use<> {
        let long = vec![(Target::Create(type_name(ty)), self.invent(None))];
        let begun = self.begin_write(tablet, long, Vec::new()).expect("the write is begun");
        |world| world.finish_write(begun)
    }

    /// Finishes a write, unless its process has ended since. One that fails, or that the disk is too slow for, must leave nothing.
    pub(crate) fn finish_write(&mut self, Begun { tablet, life, time_ms, long, rest, contents }: Begun) {
        if !self.is_still_up(tablet, life) {
            return;
        }
        let outcome = self.call(tablet, |replica, now| {
            let Some((mut write, mut written)) = long else { return replica.write(tablet.space, rest, time_ms, now) };
            while replica.store_slice(&mut write, now)? == Stored::Some {}
            let (commit, further) = replica.finish_write(write, rest, time_ms, now)?;
            written.extend(further);
            Ok((commit, written))
        });
        self.trace(tablet.host, format_args!("FINISH WRITE: {:?}", outcome.as_ref().map(|(commit, _)| commit)));
        drop(outcome.and_then(|(commit, written)| self.note_batch(tablet, commit, written, contents)));
    }

    /// Opens the payload of a held head, and returns what reads it. That may fail by then, but gives no wrong byte.
    pub(crate) fn begin_read(&mut self, tablet: Tablet, object: TreeId) -> Option<impl FnOnce(&mut World) + use<>> {
        let (replica, life) = (self.replica(tablet), self.machines[tablet.host.0].life);
        let head = *replica.entry(tablet.space, object).ok()?.held_heads.first()?;
        let mut reader = replica.payload(tablet.space, object, head).ok()?;
        Some(move |world: &mut World| {
            if world.is_still_up(tablet, life) {
                world.check_payload(tablet, head, |bytes| reader.read_to_end(bytes).is_ok());
            }
        })
    }

    fn is_still_up(&self, tablet: Tablet, life: u64) -> bool {
        self.is_up(tablet) && self.machines[tablet.host.0].life == life
    }
}
