//! An index in memory, and a driver that compares two of them until they agree.

use std::{
    collections::BTreeMap,
    ops::ControlFlow,
    time::{Duration, Instant},
};

use instep_compare::{Comparison, Index, Repairs, Rooted, answer};
use instep_model::{ChangeId, DeviceId, Heads, Nonce, Prefix, Root, SpaceId, TreeId, TypeName};
use instep_store::Result;
use instep_wire::TreeRef;
use rand::{Rng, rngs::StdRng};

#[derive(Debug, Clone, PartialEq)]
pub struct Memory {
    ty: TypeName,
    /// Each tree's author (one of 32), nonce and heads.
    pub entries: BTreeMap<TreeId, (u8, Nonce, Heads)>,
}

pub fn random_heads(rng: &mut StdRng) -> Heads {
    Heads::one(ChangeId(rng.random()))
}

impl Memory {
    pub fn random(trees: usize, rng: &mut StdRng) -> Self {
        let mut index = Self { ty: TypeName::new("photo").unwrap(), entries: BTreeMap::new() };
        index.entries = (0..trees).map(|_| index.random_entry(rng)).collect();
        index
    }

    pub fn random_entry(&self, rng: &mut StdRng) -> (TreeId, (u8, Nonce, Heads)) {
        let entry = (rng.random_range(0..32), rng.random(), random_heads(rng));
        (self.root_of(&entry).id(), entry)
    }

    fn root_of(&self, (author, nonce, _): &(u8, Nonce, Heads)) -> Root {
        Root { space: self.space(), ty: self.ty.clone(), author: DeviceId([*author; 32]), nonce: *nonce }
    }

    pub fn from(&self, prefix: Prefix) -> impl Iterator<Item = (&TreeId, &(u8, Nonce, Heads))> {
        let mut first = TreeId::default();
        first.0[..8].copy_from_slice(&prefix.0.to_be_bytes());
        self.entries.range(first..)
    }

    fn apply(&mut self, repairs: Repairs) {
        for item in repairs.items {
            let tree = match item.tree {
                TreeRef::Id(tree) => Some(tree),
                TreeRef::Prefix(prefix) => {
                    self.from(prefix).next().map(|(tree, _)| *tree).filter(|tree| tree.prefix() == prefix)
                }
            };
            let (Some(tree), root) = (tree, item.root.clone()) else { continue };
            let heads = item.open(tree).unwrap().1.unwrap();
            match root {
                Some(root) => drop(self.entries.insert(tree, (root.author.0[0], root.nonce, heads))),
                None => self.entries.get_mut(&tree).unwrap().2 = heads,
            }
        }
        for tree in repairs.remove {
            self.entries.remove(&tree);
        }
    }
}

impl Index for Memory {
    fn space(&self) -> SpaceId {
        SpaceId([1; 32])
    }

    fn ty(&self) -> &TypeName {
        &self.ty
    }

    fn trees(&self) -> u64 {
        self.entries.len() as u64
    }

    fn scan(&self, from: Prefix, mut visit: impl FnMut(&TreeId, &Heads) -> ControlFlow<()>) -> Result<()> {
        let _ = self.from(from).try_for_each(|(tree, entry)| visit(tree, &entry.2));
        Ok(())
    }
}

impl Rooted for Memory {
    fn scan_with_roots(
        &self,
        from: Prefix,
        mut visit: impl FnMut(&TreeId, &Heads, &Root) -> ControlFlow<()>,
    ) -> Result<()> {
        let _ = self.from(from).try_for_each(|(tree, entry)| visit(tree, &entry.2, &self.root_of(entry)));
        Ok(())
    }

    fn roots(&self) -> impl FnMut(TreeId) -> Result<Option<Root>> {
        |tree| Ok(self.entries.get(&tree).map(|entry| self.root_of(entry)))
    }
}

/// What it took to agree.
#[derive(Debug, Default)]
pub struct Cost {
    pub bytes: usize,
    pub rounds: usize,
    pub passes: u32,
    pub node_time: Duration,
    pub device_time: Duration,
}

/// Runs passes until `device` equals `node`. `meanwhile` runs before each answer, and stands for the feed.
pub fn settle(
    device: &mut Memory,
    node: &mut Memory,
    rng: &mut StdRng,
    mut meanwhile: impl FnMut(&mut Memory, &mut Memory),
) -> Cost {
    let mut cost = Cost::default();
    while device != node {
        assert!(cost.passes < 4, "the fourth pass lists everything");
        let began = Instant::now();
        let mut comparison = Comparison::new(node.trees(), cost.passes, rng.random());
        while !comparison.is_done() {
            for (id, ask) in std::iter::from_fn(|| comparison.next_ask(device).unwrap()).collect::<Vec<_>>() {
                meanwhile(device, node);
                let asked = Instant::now();
                let answer = answer(node, &ask).unwrap();
                cost.node_time += asked.elapsed();
                cost.bytes += ask.len() + answer.len();
                let repairs = comparison.answered(device, id, &answer).unwrap();
                device.apply(repairs);
            }
            cost.rounds += 1;
        }
        cost.passes += 1;
        cost.device_time += began.elapsed();
    }
    cost.device_time -= cost.node_time;
    cost
}
