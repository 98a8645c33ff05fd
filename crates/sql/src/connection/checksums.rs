//! The checksum at the end of each page, in the database and in its log.
//!
//! It is only on the disk. SQLite always sees zeros there, so the log's own checksums, which it takes before a page is
//! written, hold when that is read again.

use xxhash_rust::xxh3::xxh3_64_with_seed;

pub(super) const PAGE_BYTES: usize = 4096;
pub(super) const SUM_BYTES: usize = 8;
/// What comes before each page in the log.
const FRAME_HEADER_BYTES: usize = 24;
/// SQLite has no smaller pages. It reads the database's header again as part of a page, and checks the log's itself.
const HEADERS_BELOW_BYTES: usize = 512;

/// It covers the page's place too, since a disk can put a write in the wrong one.
fn sum_of(content: &[u8], offset: u64) -> [u8; SUM_BYTES] {
    xxh3_64_with_seed(content, offset).to_le_bytes()
}

/// A page as it is stored at this offset.
pub(super) fn summed(mut page: [u8; PAGE_BYTES], offset: u64) -> [u8; PAGE_BYTES] {
    let (content, sum) = page.split_at_mut(PAGE_BYTES - SUM_BYTES);
    sum.copy_from_slice(&sum_of(content, offset));
    page
}

/// Takes the checksum out of what was read at this offset, and says whether that is sound.
pub(super) fn check_and_strip(read: &mut [u8], offset: u64) -> bool {
    let Some(start @ (0 | FRAME_HEADER_BYTES)) = read.len().checked_sub(PAGE_BYTES) else {
        return read.len() < HEADERS_BELOW_BYTES;
    };
    let (content, sum) = read[start..].split_at_mut(PAGE_BYTES - SUM_BYTES);
    let is_sound = *sum == sum_of(content, offset + start as u64);
    sum.fill(0);
    // A page is read with its header only when the log is recovered. SQLite checks it then, and drops a torn end.
    is_sound || start == FRAME_HEADER_BYTES
}
