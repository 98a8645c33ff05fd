//! Segments: the short packs of a backup that follows, which count without a catalog until they are merged into a pack.
//!
//! They are numbered without gaps, and the catalog has the number of the last that it knows. So a reader finds the rest by
//! listing their folder, and whoever writes them never waits for whoever merges and prunes.

use std::ops::Range;

use super::{
    Archive,
    catalog::{Pack, Run},
    pack::{self, PackReader, Tail},
};
use crate::{Error, Result, dead::Dead, storage::side_by_side};

/// A merged pack ends with the segment that takes it past this size.
pub(crate) const MERGED_BYTES: u64 = 1 << 30;
/// Long work stops to merge once so many segments have come. A backup that follows makes them in about four minutes.
const MANY_SEGMENTS: u64 = 480;

impl Archive {
    fn last_stored_segment(&self) -> Result<u64> {
        let names = self.place.list(pack::SEGMENTS_FOLDER)?;
        let counts = names.iter().filter_map(|name| name.parse().ok());
        Ok(counts.filter(|count| *count < self.catalog.end_of_numbers()).max().unwrap_or(0))
    }

    /// Adds the segments that the catalog does not know to its copy in memory.
    pub(crate) fn take_in_segments(&mut self) -> Result<()> {
        let (last, is_reader) = (self.last_stored_segment()?, self.lock.is_none());
        let (place, mut lost) = (self.place.clone(), Vec::new());
        let read = |count: &u64| match Tail::read(&*place, pack::SEGMENTS + count) {
            Err(Error::Damaged(_)) => Ok(None),
            // A reader reports it, and does with the rest.
            Err(Error::Unreadable(..)) if is_reader => Ok(None),
            outcome => outcome.map(Some),
        };
        while self.catalog.last_segment < last {
            let counts = Vec::from_iter((self.catalog.last_segment + 1..=last).take(place.at_once()));
            for (count, tail) in counts.iter().zip(side_by_side(place.at_once(), &counts, read)?) {
                match tail {
                    Some(Tail { pack, run, notes }) => self.take_in(run, Some(pack), notes),
                    None => lost.push(pack::SEGMENTS + count),
                }
                self.catalog.last_segment = *count;
            }
        }
        // That comes last, since the cuts of later segments rest on what is lost.
        for number in lost {
            self.catalog.packs.push(Pack { number, run: self.catalog.run, index: Default::default() });
            self.catalog.note_lost_pack(number);
        }
        Ok(())
    }

    /// A merge may remove them at any time.
    pub(super) fn hold_segments_in_memory(&self) -> Result<()> {
        let segments = Vec::from_iter(self.catalog.packs.iter().filter(|pack| pack.is_segment()));
        let (place, mut held_bytes) = (&self.place, 0);
        for some in segments.chunks(place.at_once()) {
            if held_bytes < MERGED_BYTES {
                let lengths = side_by_side(place.at_once(), some, |it| place.hold(&pack::path(it.number)))?;
                held_bytes += lengths.iter().sum::<u64>();
            }
        }
        Ok(())
    }

    pub(super) fn merge_if_many_have_come(&mut self) -> Result<()> {
        if self.last_stored_segment()? >= self.catalog.last_segment + MANY_SEGMENTS {
            self.take_in_segments()?;
            self.merge_segments()?;
        }
        Ok(())
    }

    /// Replaces the segments that have been taken in by packs. It can be killed and repeated.
    pub(crate) fn merge_segments(&mut self) -> Result<()> {
        while let Some(places) = self.next_to_merge() {
            self.merge(places)?;
            self.commit()?;
            self.remove_unlisted_packs()?;
        }
        Ok(())
    }

    /// A pack has one run, since that is what tells a full run from the changes that it replaces.
    fn next_to_merge(&self) -> Option<Range<usize>> {
        let packs = &self.catalog.packs;
        let can_be_merged = |pack: &Pack| pack.is_segment() && !self.catalog.lost_packs.contains_key(&pack.number);
        let start = packs.iter().position(can_be_merged)?;
        let run = packs[start].run;
        let (mut end, mut bytes) = (start, 0);
        for pack in &packs[start..] {
            let is_of_that_run = (pack.run.number, pack.run.era) == (run.number, run.era);
            if bytes >= MERGED_BYTES || !is_of_that_run || !can_be_merged(pack) {
                break;
            }
            bytes += pack.index.end();
            end += 1;
        }
        Some(start..end)
    }

    fn merge(&mut self, places: Range<usize>) -> Result<()> {
        let segments = self.catalog.packs[places.clone()].to_vec();
        let time_ms = segments.iter().map(|segment| segment.run.time_ms).min().unwrap_or_default();
        let mut writer = self.new_pack(Run { time_ms, ..segments[0].run })?;
        let mut damaged = Vec::new();
        for segment in &segments {
            let reader = match PackReader::open(&*self.place, segment) {
                Err(Error::Damaged(_)) => {
                    self.catalog.note_lost_pack(segment.number);
                    return Ok(());
                }
                reader => reader?,
            };
            damaged.extend(self.copy_blocks(segment, &reader, &reader.index, &Dead::default(), &mut writer)?.damaged);
        }
        let merged = (writer.record_bytes > 0).then(|| writer.finish(&*self.place)).transpose()?;
        self.catalog.packs.splice(places, merged);
        for space in damaged {
            self.catalog.take_again(space, &segments[0]);
        }
        Ok(())
    }
}
