//! Making good from the commits what a device's files of content, or of the outbox, have lost before their flush.
//!
//! Until then only the commit is fsynced. The system may fail to write the files' pages back, tell nobody, and later drop them.

use super::{Index, jobs::copy_content, outbox_files::COPY_NUMBERS};
use crate::{Offset, Result, locked, log::Segments};

/// Says whether the files lacked these bytes. If not, those may still be only in the system's cache, so they are written anyway.
fn write_again(files: &Segments, offset: Offset, bytes: &[u8]) -> bool {
    let were_lost = !files.has(offset, bytes);
    if were_lost {
        files.write_or_owe(offset, bytes);
    } else {
        files.write(offset, bytes).ok();
    }
    were_lost
}

impl Index {
    /// The `len` bytes at `offset` in the outbox's files, if a commit still has them. All such records are written again.
    #[cold]
    pub(super) fn recover_outbox_record(&self, offset: Offset, len: usize) -> Result<Option<Vec<u8>>> {
        let Some(from) = self.jobs.commits_with(COPY_NUMBERS[0], offset) else { return Ok(None) };
        let mut record = None;
        copy_content(self.commits.view(), from, |number, start, bytes| {
            if number != COPY_NUMBERS[0] {
                return Ok(());
            }
            for copy in self.outbox.copies_at(start) {
                write_again(copy, start, bytes);
            }
            let within = offset.checked_sub(start).and_then(|at| usize::try_from(at).ok());
            if let Some(found) = within.and_then(|at| bytes.get(at..)?.get(..len)) {
                record = Some(found.to_vec());
            }
            Ok(())
        })?;
        Ok(record)
    }

    /// Follows a failed read at `offset` in the content of the type with this `number`. Says whether it has mended anything.
    #[cold]
    pub fn recover_content(&self, number: u64, offset: Offset) -> Result<bool> {
        let Some(from) = self.jobs.commits_with(number, offset) else { return Ok(false) };
        let Some(state) = self.catalog.get(number) else { return Ok(false) };
        let Some(files) = &state.files else { return Ok(false) };
        let mut intact = locked(&self.jobs.intact_content);
        if intact.contains(&number) {
            return Ok(false);
        }
        let mut has_mended = false;
        copy_content(self.commits.view(), from, |other, start, bytes| {
            if other == number && start >= state.content.start {
                has_mended |= write_again(files, start, bytes);
            }
            Ok(())
        })?;
        if has_mended {
            self.folder.mends.note(&format!("store/content/{number}"));
        } else {
            intact.insert(number);
        }
        Ok(has_mended)
    }
}
