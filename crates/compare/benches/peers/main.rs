//! instep's comparison beside negentropy and rateless IBLTs, on the same data, with every result checked.
//!
//! `cargo bench -p instep-compare --bench peers [-- TREES]`. Bytes count both directions, without framing. instep ends
//! with the device holding the new heads. The peers end with the 32-byte hashes of the entries that differ.

#[path = "../../tests/memory/mod.rs"]
mod memory;
mod sketch;

use std::time::Instant;

use instep_model::{Heads, TreeId};
use memory::{Cost, Memory, random_heads, settle};
use negentropy::{Id, Negentropy, NegentropyStorageVector};
use rand::{SeedableRng, rngs::StdRng};
use sketch::Sketch;

/// One entry, as the peers see it.
#[derive(Clone, Copy)]
struct Item([u8; 32]);

impl do_riblt::Symbol<32> for Item {
    fn to_bytes(&self) -> [u8; 32] {
        self.0
    }

    fn from_bytes(bytes: &[u8; 32]) -> Self {
        Self(*bytes)
    }
}

fn item(tree: &TreeId, heads: &Heads) -> Item {
    Item(std::array::from_fn(|at| tree.0[at] ^ heads[0].0[at]))
}

fn items(index: &Memory) -> impl Iterator<Item = Item> {
    index.entries.iter().map(|(tree, entry)| item(tree, &entry.2))
}

/// Entries are ordered by the time of their last change, so all that is new lies together: negentropy's best case.
fn negentropy(device: &Memory, node: &Memory, changed: usize) -> Cost {
    let storage = |index: &Memory| {
        let mut storage = NegentropyStorageVector::new();
        for ((tree, entry), old) in index.entries.iter().zip(device.entries.values()) {
            let time = (tree.prefix().0 & 0xffff_ffff) + (u64::from(entry.2 != old.2) << 32);
            storage.insert(time, Id::from_byte_array(item(tree, &entry.2).0)).unwrap();
        }
        storage.seal().unwrap();
        Negentropy::owned(storage, 0).unwrap()
    };
    let (mut device, mut node) = (storage(device), storage(node));
    let (mut cost, mut have, mut need) = (Cost::default(), Vec::new(), Vec::new());
    let began = Instant::now();
    let mut next = Some(device.initiate().unwrap());
    while let Some(ask) = next {
        let asked = Instant::now();
        let answer = node.reconcile(&ask).unwrap();
        cost.node_time += asked.elapsed();
        cost.bytes += ask.len() + answer.len();
        cost.rounds += 1;
        next = device.reconcile_with_ids(&answer, &mut have, &mut need).unwrap();
    }
    cost.device_time = began.elapsed() - cost.node_time;
    assert_eq!((have.len(), need.len()), (changed, changed));
    cost
}

/// The `do-riblt` crate, which goes through the whole set for each symbol.
fn riblt_crate(device: &Memory, node: &Memory, changed: usize) -> Cost {
    let (mut encoder, mut decoder) = (do_riblt::Encoder::new(items(node)), do_riblt::Decoder::new(items(device)));
    let (mut cost, mut found) = (Cost { rounds: 1, ..Cost::default() }, 0);
    while found < 2 * changed {
        let began = Instant::now();
        let symbol = encoder.next_symbol();
        let made = Instant::now();
        found += decoder.next_symbol(symbol).1.len();
        cost.node_time += made - began;
        cost.device_time += made.elapsed();
        cost.bytes += Sketch::<32>::CELL_BYTES;
    }
    cost
}

/// A sketch of `N`-byte items. Building it is not counted, since it could be kept up with each change.
fn riblt_cached<const N: usize>(device: &Memory, node: &Memory, changed: usize) -> Cost {
    let began = Instant::now();
    let sketch = |index| Sketch::<N>::new(3 * changed + 200, items(index).map(|item| *item.0.last_chunk().unwrap()));
    let (device, node) = (sketch(device), sketch(node));
    let built = Instant::now();
    let (found, symbols) = device.difference(&node).expect("enough symbols");
    assert_eq!(found.len(), 2 * changed);
    let cost =
        Cost { bytes: symbols * Sketch::<N>::CELL_BYTES, rounds: 1, device_time: built.elapsed(), ..Cost::default() };
    eprintln!("(building one sketch of {N}-byte items: {:.2?})", (built - began) / 2);
    cost
}

fn report(name: &str, changed: usize, cost: &Cost) {
    let (bytes, node, device) = (cost.bytes / changed, cost.node_time.as_secs_f64(), cost.device_time.as_secs_f64());
    println!("| {name} | {changed} | {bytes} | {} | {node:.2} | {device:.2} |", cost.rounds);
}

fn main() {
    let trees = std::env::args().find_map(|arg| arg.parse().ok()).unwrap_or(3_000_000);
    let rng = &mut StdRng::seed_from_u64(1);
    let device = Memory::random(trees, rng);
    println!("| method | changed trees | bytes each | round trips | node s | device s |\n|---|---|---|---|---|---|");
    for changed in [1, 100, 10_000, 150_000].into_iter().filter(|changed| *changed <= trees) {
        let mut node = device.clone();
        let mut entries: Vec<_> = node.entries.values_mut().collect();
        for at in rand::seq::index::sample(rng, trees, changed) {
            entries[at].2 = random_heads(rng);
        }
        report("instep", changed, &settle(&mut device.clone(), &mut node, rng, |_, _| {}));
        report("negentropy", changed, &negentropy(&device, &node, changed));
        if changed <= 100 {
            report("do-riblt", changed, &riblt_crate(&device, &node, changed));
        }
        report("cached rateless IBLT", changed, &riblt_cached::<32>(&device, &node, changed));
        // As instep would use it: find 8-byte hashes, send back those that are new, and get a 40-byte stub for each.
        let mut short = riblt_cached::<8>(&device, &node, changed);
        short.bytes += 48 * changed;
        short.rounds = 2;
        report("cached rateless IBLT of 8-byte hashes, then stubs", changed, &short);
    }
    report("instep, from empty", trees, &settle(&mut Memory::random(0, rng), &mut device.clone(), rng, |_, _| {}));
}
