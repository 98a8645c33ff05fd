//! Finding the changes in a stopped device's outbox, refused list and backstop that it knows to have been saved.

use std::collections::BTreeSet;

use instep_model::{ChangeId, SpaceId};
use instep_store::device::Store;
use instep_wire::Record;

use super::{Lane, RefusedList, Seq, backstop, decode_record, marks};
use crate::{
    Result,
    meta::{self, Table},
};

/// Those of a space, in no order. A local write counts only with its verdict, or if it is among the `proven`.
pub(crate) fn once_saved(store: &Store, space: SpaceId, proven: &BTreeSet<ChangeId>) -> Result<Vec<Record>> {
    let mut confirmed = BTreeSet::<ChangeId>::new();
    for entry in Table::Verdicts.scan(store, space) {
        confirmed.extend(meta::decode::<ChangeId>(&entry?.1).ok());
    }
    let was_saved = |record: &Record, seq: Option<Seq>| {
        let id = record.change.id();
        seq.is_some_and(|seq| Lane::of(seq) != Lane::Local) || confirmed.contains(&id) || proven.contains(&id)
    };
    let mut records = backstop::records(store, space)?;
    for entry in Table::Outbox.scan(store, space) {
        let (name, value) = entry?;
        let seq = name.try_into().ok().map(Seq::from_be_bytes);
        let is_fetched = marks::split_tag(&value).0 == Some(marks::FETCHED);
        records.extend(decode_record(&value, space).ok().filter(|record| is_fetched || was_saved(record, seq)));
    }
    for entry in Table::Refused.scan(store, space) {
        if let Ok((_, record, place)) = RefusedList::decode(&entry?.1, space)
            && was_saved(&record, place.map(|place| place.seq))
        {
            records.push(record);
        }
    }
    Ok(records)
}
