//! The rival design: redb as the base under the same overlay. It keeps no commit log and no digests, which favours it.

use std::{collections::BTreeMap, path::Path};

use redb::{Database, ReadableDatabase, ReadableTable, TableDefinition};

use crate::{
    meter::{folder_mb, measure},
    trees::{MISSED_UPDATES, TYPES, Trees},
};

/// A type's number and a tree id.
type Key = [u8; 33];

const STUBS: TableDefinition<Key, &[u8]> = TableDefinition::new("stubs");
const ROOTS: TableDefinition<Key, [u8; 48]> = TableDefinition::new("roots");
/// About what a device's overlay holds.
const OVERLAY_ENTRIES: usize = 86_000;
const CACHE_BYTES: usize = 16 << 20;

fn key(trees: &Trees, number: u64) -> Key {
    let mut key = [(number % TYPES) as u8; 33];
    key[1..].copy_from_slice(&trees.root(number).id().0);
    key
}

fn write(base: &Database, entries: impl Iterator<Item = (Key, [u8; 32])>, with_roots: bool) {
    let transaction = base.begin_write().unwrap();
    let (mut stubs, mut roots) = (transaction.open_table(STUBS).unwrap(), transaction.open_table(ROOTS).unwrap());
    for (key, head) in entries {
        stubs.insert(key, &head[..]).unwrap();
        if with_roots {
            roots.insert(key, [2; 48]).unwrap();
        }
    }
    drop((stubs, roots));
    transaction.commit().unwrap();
}

fn update(base: &Database, overlay: &mut BTreeMap<Key, [u8; 32]>, trees: &mut Trees, count: u64) {
    let read = || base.begin_read().unwrap().open_table(STUBS).unwrap();
    let mut stubs = read();
    for _ in 0..count {
        let number = trees.pick();
        let mut prefix = key(trees, number);
        prefix[9..].fill(0);
        let found = stubs.range(prefix..).unwrap().next().unwrap().unwrap().0.value();
        assert_eq!(found[..9], prefix[..9]);
        overlay.insert(found, trees.heads()[0].0);
        if overlay.len() == OVERLAY_ENTRIES {
            drop(stubs);
            write(base, std::mem::take(overlay).into_iter(), false);
            stubs = read();
        }
    }
}

pub fn run(dir: &Path, count: u64) {
    let base = Database::builder().set_cache_size(CACHE_BYTES).create(dir.join("base")).unwrap();
    let (mut trees, mut overlay) = (Trees::new(count, 1), BTreeMap::new());
    let listing: Vec<_> = (0..TYPES).flat_map(|ty| trees.listing(ty)).collect();
    measure("join, in id order", count, || {
        for page in listing.chunks(OVERLAY_ENTRIES / 2) {
            write(&base, page.iter().map(|&number| (key(&trees, number.into()), trees.heads()[0].0)), true);
        }
    });
    drop(listing);
    println!("on disk: {:.0} MB", folder_mb(dir));
    for _ in 0..3 {
        measure("catch up by prefix", MISSED_UPDATES, || update(&base, &mut overlay, &mut trees, MISSED_UPDATES));
    }
    println!("on disk: {:.0} MB", folder_mb(dir));
    measure("scan stubs", count, || {
        let stubs = base.begin_read().unwrap().open_table(STUBS).unwrap();
        assert_eq!(
            stubs.iter().unwrap().map(|entry| entry.unwrap().0.value()).map(std::hint::black_box).count() as u64,
            count
        );
    });
}
