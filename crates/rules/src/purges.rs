//! The purges of one space. There can be millions, so each is kept once, with an index of eight bytes.

use std::collections::BTreeSet;

use instep_model::TreeId;

use crate::Listing;

/// The list grows in blocks of this many, and so is never copied.
const BLOCK: usize = 256;

/// A list that only grows.
#[derive(Debug, Clone, Default)]
pub struct Purges {
    /// Each block with the [sum](Purges::sum_of_first) of those before it.
    blocks: Vec<(u64, Vec<(TreeId, Listing)>)>,
    /// The first bytes of each tree's id, and its place in the list.
    places: BTreeSet<(u32, u32)>,
}

fn key(tree: TreeId) -> u32 {
    u32::from_le_bytes([tree.0[0], tree.0[1], tree.0[2], tree.0[3]])
}

impl Purges {
    /// Adds one at the end. A repeat changes nothing.
    pub fn add(&mut self, tree: TreeId, listing: Listing) {
        if self.of(tree).any(|known| known.end == listing.end) {
            return;
        }
        let at = self.count();
        if at.is_multiple_of(BLOCK) {
            self.blocks.push((self.sum_of_first(at), Vec::new()));
        }
        self.blocks[at / BLOCK].1.push((tree, listing));
        self.places.insert((key(tree), u32::try_from(at).expect("no memory holds that many")));
    }

    /// How many there are.
    pub fn count(&self) -> usize {
        self.places.len()
    }

    /// The one that was added after so many others.
    pub fn get(&self, at: usize) -> Option<&(TreeId, Listing)> {
        self.blocks.get(at / BLOCK)?.1.get(at % BLOCK)
    }

    /// The wrapping sum of the prefixes of the first `count` trees, or of all if they are fewer. It tells whether two lists agree so far.
    pub fn sum_of_first(&self, count: usize) -> u64 {
        let Some(last) = count.min(self.count()).checked_sub(1) else { return 0 };
        let (before, block) = &self.blocks[last / BLOCK];
        block[..=last % BLOCK].iter().fold(*before, |sum, (tree, _)| sum.wrapping_add(tree.prefix().0))
    }

    /// Those of one tree, oldest first.
    pub(crate) fn of(&self, tree: TreeId) -> impl Iterator<Item = &Listing> {
        let alike =
            self.places.range((key(tree), 0)..=(key(tree), u32::MAX)).filter_map(|(_, at)| self.get(*at as usize));
        alike.filter(move |(other, _)| *other == tree).map(|(_, listing)| listing)
    }
}

#[test]
fn trees_with_like_ids_are_told_apart_and_sums_run_across_blocks() {
    let tree = |number: u64| {
        let mut id = [0; 32];
        id[3..11].copy_from_slice(&number.to_le_bytes());
        TreeId(id)
    };
    let listing = |end| Listing { start: 0, end, commit: 0 };
    let mut purges = Purges::default();
    for number in (0..600).chain(0..600) {
        purges.add(tree(number), listing(number));
    }
    purges.add(tree(7), listing(1000));
    assert_eq!((purges.count(), purges.get(300), purges.get(601)), (601, Some(&(tree(300), listing(300))), None));
    let ends = |number| Vec::from_iter(purges.of(tree(number)).map(|listing| listing.end));
    assert_eq!([7, 263, 775].map(ends), [vec![7, 1000], vec![263], vec![]]);
    for count in [0, 1, 256, 257, 600] {
        let sum = (0..count).fold(0, |sum: u64, number| sum.wrapping_add(tree(number).prefix().0));
        assert_eq!(purges.sum_of_first(count as usize), sum);
    }
}
