//! Keeping the tables' rows equal to the device's objects.

use std::collections::{BTreeMap, BTreeSet};

use instep_device::{ChangedCursor, Error, Space, Status};
use instep_model::{TreeId, TypeName};

use super::{Writer, making};
use crate::{
    error::{Failure, Result},
    rows::{put_row, saved_since},
    schema::{self, quoted},
};

/// The changed objects that are read at a time.
const PAGE: usize = 8192;
/// A table is made afresh once more than one in so many of its rows have changed, which is then quicker,
const REMAKE_SHARE: u64 = 5;
/// unless they are fewer than this.
const REMAKE_ROWS: u64 = 256;
/// How often one query makes the tables afresh, because the device has forgotten what has changed meanwhile.
const FRESH_STARTS: u32 = 4;

/// What of a table is out of date.
enum Outdated {
    Rows(BTreeSet<TreeId>),
    Most,
}

impl Writer {
    /// Brings the rows that the tables have up to what the device had at the call, with its own batches whole. It finishes the tables of the
    /// `needed` types, and may leave others to be made afresh. Gives the types whose tables lack objects.
    pub fn catch_up(&mut self, space: &Space, needed: &BTreeSet<TypeName>) -> Result<BTreeSet<TypeName>> {
        let mut fresh_starts = 0;
        let status = loop {
            // Writes may wait for a pass, so this comes before.
            self.finish(space, needed)?;
            let pass = || {
                // What is not pending by now has its row after the pass.
                let status = space.status()?;
                self.pass(space, &status, needed).map(|()| status)
            };
            match space.read_whole(pass) {
                Err(Failure::Other(Error::CursorExpired(_))) if fresh_starts < FRESH_STARTS => self.state.cursor = None,
                Err(Failure::Other(Error::CursorExpired(_))) => {
                    return Err(
                        Error::NotHeld("objects are arriving faster than their tables can be made".into()).into()
                    );
                }
                outcome => break outcome.map_err(Failure::of_our_own)?,
            }
            fresh_starts += 1;
        };
        Ok(self.state.incomplete(&status))
    }

    /// The tables' sizes are taken from a recent `status`.
    fn pass(&mut self, space: &Space, status: &Status, needed: &BTreeSet<TypeName>) -> Result<()> {
        if self.state.tables.is_empty() {
            return Ok(());
        }
        let saves = space.saves()?;
        self.apply_changes(space, status)?;
        self.finish(space, needed)?;
        if self.saves != Some(saves) {
            self.clear_saved(space)?;
            self.saves = Some(saves);
        }
        Ok(())
    }

    /// Applies all that has changed since the cursor, in one commit.
    fn apply_changes(&mut self, space: &Space, status: &Status) -> Result<()> {
        let (outdated, next) = self.find_outdated(space, status)?;
        if self.state.cursor.as_ref() == Some(&next) {
            return Ok(());
        }
        let (transaction, mut state) = (self.connection.transaction()?, self.state.clone());
        for (ty, outdated) in outdated {
            match (outdated, state.tables.get_mut(&ty).expect("only tables are out of date")) {
                (Outdated::Rows(ids), _) => ids.into_iter().try_for_each(|id| put_row(&transaction, space, &ty, id))?,
                (Outdated::Most, built) => {
                    transaction.execute_batch(&schema::drop_table(&ty, &built.table).join(";"))?;
                    built.stage = making::begin(&transaction, &ty, &built.table)?.stage;
                }
            }
            self.editions.note_change(&ty);
        }
        state.cursor = Some(next);
        state.commit(transaction, space)?;
        self.state = state;
        Ok(())
    }

    fn find_outdated(&self, space: &Space, status: &Status) -> Result<(BTreeMap<TypeName, Outdated>, ChangedCursor)> {
        let sizes =
            BTreeMap::from_iter(status.by_type.iter().map(|(ty, counts)| (ty, counts.present + counts.pending)));
        let (mut outdated, mut after) = (BTreeMap::new(), self.state.cursor.clone());
        loop {
            let (objects, next) = space.changed(after.as_ref(), PAGE)?;
            for object in objects.iter().filter(|object| self.state.tables.contains_key(&object.ty)) {
                let of_type = outdated.entry(object.ty.clone()).or_insert(Outdated::Rows(BTreeSet::new()));
                if let Outdated::Rows(ids) = of_type {
                    ids.insert(object.id);
                    if ids.len() as u64 > REMAKE_ROWS.max(sizes.get(&object.ty).unwrap_or(&0) / REMAKE_SHARE) {
                        *of_type = Outdated::Most;
                    }
                }
            }
            if objects.len() < PAGE {
                return Ok((outdated, next));
            }
            after = Some(next);
        }
    }

    fn clear_saved(&mut self, space: &Space) -> Result<()> {
        let transaction = self.connection.transaction()?;
        for ty in self.state.tables.keys() {
            let clear = format!("UPDATE {} SET unsaved = 0 WHERE id = ?", quoted(ty.as_str()));
            for id in saved_since(&transaction, space, ty)? {
                transaction.prepare_cached(&clear)?.execute([id])?;
                self.editions.note_change(ty);
            }
        }
        Ok(transaction.commit()?)
    }
}
