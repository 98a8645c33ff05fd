//! Where a device's cursor lies in the box's own log.
//!
//! A cursor is a cut in the owners' logs. A *mark* says at which offset the box's store came to such a cut. A device is sent all
//! that follows the last mark which its cursor reaches. Old marks are thinned out, which sends it a little again.

use std::collections::BTreeMap;

use instep_store::{Offset, Result, Store};
use instep_wire::Cut;
use serde::{Deserialize, Serialize};

const KEY: u8 = b'm';
/// A device is sent at most about one part in this many again.
const SPARE_SHARE: u64 = 64;
/// They are thinned out whenever this many have been added.
const THINNING: u64 = 64;

fn key(number: u64) -> Vec<u8> {
    [&[KEY][..], &number.to_be_bytes()].concat()
}

/// Whether two cuts were taken in the same boot of one owner. Only such can be compared.
fn is_of_one_log(one: &Cut, other: &Cut) -> bool {
    let log = |cut: &Cut| cut.0.first().map(|place| (place.node, place.boot));
    log(one) == log(other)
}

#[derive(Debug, Serialize, Deserialize)]
struct Mark {
    offset: Offset,
    cut: Cut,
    /// When its owner took the cut.
    time_ms: u64,
}

/// By their numbers, which grow with their offsets.
#[derive(Debug, Default)]
pub(crate) struct Marks(BTreeMap<u64, Mark>);

impl Marks {
    pub fn load(store: &Store) -> Result<Self> {
        let mut marks = BTreeMap::new();
        for entry in store.scan_meta(&[KEY], &[KEY]) {
            let (key, value) = entry?;
            let number = key.last_chunk().copied().map_or(0, u64::from_be_bytes);
            marks.insert(number, instep_wire::decode(&value)?);
        }
        Ok(Self(marks))
    }

    /// Adds one to the store's next commit.
    pub fn add(&mut self, store: &mut Store, offset: Offset, cut: &Cut, time_ms: u64) -> Result<()> {
        let number = match self.0.last_key_value() {
            // Of the cuts that stand for the same changes, most cursors reach the first.
            Some((_, last)) if last.offset == offset && is_of_one_log(&last.cut, cut) => return Ok(()),
            last => last.map_or(0, |(number, _)| number + 1),
        };
        let mark = Mark { offset, cut: cut.clone(), time_ms };
        store.put_meta(&key(number), &instep_wire::encode(&mark))?;
        self.0.insert(number, mark);
        if number.is_multiple_of(THINNING) {
            for spare in self.spare(offset) {
                store.remove_meta(&key(spare))?;
                self.0.remove(&spare);
            }
        }
        Ok(())
    }

    /// Those whose cursors can go by an earlier mark at little cost, in a log that ends at `end`.
    fn spare(&self, end: Offset) -> Vec<u64> {
        let (mut spare, mut marks) = (Vec::new(), self.0.iter().peekable());
        let Some((_, mut kept)) = marks.next() else { return spare };
        while let Some((number, mark)) = marks.next() {
            let is_near = |(_, next): &(_, &Mark)| next.offset - kept.offset <= (end - next.offset) / SPARE_SHARE;
            if marks.peek().is_some_and(is_near) && is_of_one_log(&kept.cut, &mark.cut) {
                spare.push(*number);
            } else {
                kept = mark;
            }
        }
        spare
    }

    /// The offset after which follows all that a device with this `cursor` lacks.
    pub fn locate(&self, cursor: &Cut) -> Offset {
        self.0.values().rev().find(|mark| cursor.reaches(&mark.cut)).map_or(0, |mark| mark.offset)
    }

    /// The time of the last mark at or before `offset`, or else 0.
    pub fn time_ms_at(&self, offset: Offset) -> u64 {
        self.0.values().rev().find(|mark| mark.offset <= offset).map_or(0, |mark| mark.time_ms)
    }
}

#[cfg(test)]
mod tests {
    use instep_wire::{BootId, Position};

    use super::*;

    fn cut(boot: u64, offset: u64) -> Cut {
        Cut(vec![Position { node: 1, boot: BootId(boot), offset }])
    }

    #[test]
    fn few_marks_place_any_cursor_a_little_early_and_never_late() {
        let mut store = Store::open(instep_disk::SimDisk::new(0).shared(), instep_store::Config::node(0)).unwrap();
        let (mut marks, end, boot) = (Marks::default(), 20_000, |offset| offset / 7000);
        for offset in 100..=end {
            marks.add(&mut store, offset, &cut(boot(offset), 3 * offset), offset).unwrap();
        }
        store.commit().unwrap();
        let marks = Marks::load(&store).unwrap();
        assert!(marks.0.len() < 1000, "{}", marks.0.len());
        for offset in 100..=end {
            let found = marks.locate(&cut(boot(offset), 3 * offset + 1));
            assert!(
                (offset.saturating_sub((end - offset) / SPARE_SHARE)..=offset).contains(&found),
                "{offset}: {found}"
            );
        }
        assert_eq!([cut(0, 299), cut(9, 5000)].map(|cursor| marks.locate(&cursor)), [0, 0]);
    }
}
