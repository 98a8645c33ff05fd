//! What the served store lacks of the replica's: which trees differ, and which changes one of them needs.

use std::collections::BTreeSet;

use instep_model::{Change, Payload, Prefix, TreeId, TypeName};
use instep_replica::Relayed;
use instep_store::{Fit, Offset, Result, Stub, Tip};

use crate::served::Served;

/// So much of a history is kept in memory between finding it and logging it. The rest is read again.
const KEPT_BYTES: usize = 4 << 20;

/// Compares about so many `stubs` of a type, starting `from` a prefix. Gives the trees that differ, and where to go on.
pub(crate) fn differing_trees(
    (relayed, served): (&Relayed<'_>, &Served),
    ty: &TypeName,
    from: Prefix,
    stubs: usize,
) -> Result<(Vec<TreeId>, Option<Prefix>)> {
    let mut own = served.store.scan(served.id, ty, from).peekable();
    let (mut trees, mut last) = (Vec::new(), None);
    for (count, stub) in relayed.store().scan(served.id, ty, from).enumerate() {
        let Stub { id, known, .. } = stub?;
        if last.replace(id.prefix()) != Some(id.prefix()) && count >= stubs {
            return Ok((trees, last));
        }
        let mut is_same = false;
        while let Some(own) = own.next_if(|own| !own.as_ref().is_ok_and(|own| own.id > id)).transpose()? {
            is_same = own.id == id && own.known == known;
        }
        if !is_same {
            trees.push(id);
        }
    }
    Ok((trees, None))
}

/// Up to so many `trees` of a type that the served store has without all their history, starting `from` a prefix. Also says where
/// to go on, which after the last is the start.
pub(crate) fn unfilled_trees(
    served: &Served,
    ty: &TypeName,
    from: Prefix,
    trees: usize,
) -> Result<(Vec<TreeId>, Prefix)> {
    let (mut unfilled, mut stubs) = (Vec::new(), served.store.scan(served.id, ty, from));
    for stub in stubs.by_ref().take(trees) {
        unfilled.extend(Some(stub?).filter(|stub| !stub.is_present()).map(|stub| stub.id));
    }
    Ok((unfilled, stubs.next().transpose()?.map_or(Prefix::MIN, |next| next.id.prefix())))
}

/// A change that is to be copied.
#[derive(Debug)]
pub(crate) enum Lacked {
    Here(Box<Change>),
    /// Its place in the replica's store.
    At(Offset),
}

/// The changes that take a history from its served `tip` to the known heads of the replica's `stub`, the last first. `None` if the
/// replica does not have them all.
pub(crate) fn changes(
    (relayed, served): (&Relayed<'_>, &Served),
    ty: &TypeName,
    stub: &Stub,
    tip: &Tip,
) -> Result<Option<Vec<Lacked>>> {
    let mut sought = BTreeSet::from_iter(stub.known.difference(&tip.heads));
    let waiting = relayed.waiting(stub.id).iter().rev().map(|change| Ok((change.clone(), None)));
    let held = relayed.store().history(served.id, ty, stub.id, &stub.held);
    let mut all = waiting.chain(held.map(|stored| stored.map(|stored| (stored.change, Some(stored.offset)))));
    let (mut lacked, mut bytes) = (Vec::new(), 0);
    while !sought.is_empty() {
        // Damage in the replica is for the replica to mend.
        let Some(Ok((change, offset))) = all.next() else { return Ok(None) };
        if !sought.remove(&change.id()) {
            continue;
        }
        // A purge is all of its tree's history. Without a history here, every change is lacked.
        if !change.is_purge() {
            let fit = tip.last.map(|_| served.store.fit(served.id, ty, tip, &change)).transpose()?;
            match fit {
                Some(Fit::Held) => continue,
                Some(Fit::New) => {}
                Some(Fit::MissingParents(parents)) => sought.extend(parents),
                None => sought.extend(change.parents.iter().filter(|parent| **parent != stub.id.as_change())),
            }
        }
        bytes += size_of::<Change>() + if let Payload::Inline(inline) = &change.payload { inline.len() } else { 0 };
        lacked.push(offset.filter(|_| bytes > KEPT_BYTES).map_or_else(|| Lacked::Here(change.into()), Lacked::At));
    }
    Ok(Some(lacked))
}
