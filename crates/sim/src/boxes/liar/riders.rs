//! Lies that ride in a true step, and are meant to leave its digest as it is. A step that moves nothing would not be looked at.

use instep_model::Heads;
use instep_wire::{BatchWriter, HeadSum, ToDevice, Told, TreeRef};
use rand::Rng;

use super::{
    Index, Lie, Scene,
    contraband::put,
    forgeries::{batch_of, heads_of},
};

/// A digest has lanes of 16 bits.
const OVERFLOW: usize = 1 << 16;
/// More changes than a tablet applies at once.
const LONG_PRELUDE: usize = 3000;

impl Scene<'_> {
    /// What goes in place of the frame that ends a step.
    pub(super) fn ride(&mut self, lie: Lie, end: &ToDevice) -> Option<Vec<ToDevice>> {
        let (ToDevice::Feed { ty, state: state @ Some(_), .. }, Some(cut)) = (end, self.victim.cut.clone()) else {
            return None;
        };
        let tablet = self.victim.tablet;
        let index = self.world.index_at(tablet.space, ty, &cut).filter(|_| !ty.is_members())?;
        let (still, moved): (Index, Index) =
            index.into_iter().partition(|(tree, heads)| self.world.heads(tablet, *tree) == *heads);
        moved.first_key_value()?;
        let record = self.contraband(ty, &still, lie != Lie::TrailingContent)?;
        let (tree, head) = (record.change.tree(), Heads::one(record.change.id()));
        let (mut frames, mut last) = (Vec::new(), BatchWriter::default());
        match lie {
            Lie::TrailingContent => {
                let told = if self.world.random.random_bool(0.5) { Told::Nothing } else { Told::Among(HeadSum(0)) };
                return Some(vec![self.feed(ty, batch_of(&record, &told), &cut, None), end.clone()]);
            }
            Lie::Overflow => (0..OVERFLOW).for_each(|_| last.heads(TreeRef::Id(tree), &head)),
            Lie::SlowOverflow => frames = vec![self.feed(ty, heads_of([(&tree, &head)]), &cut, None); OVERFLOW],
            _ => {
                match lie {
                    Lie::PutRight => put(&mut last, &record, &Told::Alone),
                    _ => last.heads(TreeRef::Id(tree), &head),
                }
                if self.world.random.random_bool(0.7) {
                    frames.push(self.feed(ty, std::mem::take(&mut last).finish(), &cut, None));
                }
                last.heads(TreeRef::Id(tree), &still[&tree]);
            }
        }
        for (tree, heads) in &moved {
            let root = self.world.record.roots.get(tree)?;
            last.root(&root.author, &root.nonce, heads);
        }
        frames.push(self.feed(ty, last.finish(), &cut, *state));
        Some(frames)
    }

    pub(super) fn prelude(&mut self, message: &ToDevice) -> Option<Vec<ToDevice>> {
        let (ToDevice::Feed { ty, .. }, Some(cut)) = (message, self.victim.cut.clone()) else { return None };
        let erased = self.world.record.erased.clone();
        let is_doomed = |tree| erased.contains(&tree);
        let entries = self.world.list(self.victim.tablet).ok()?.into_iter();
        let entry = entries.filter(|it| it.period == *ty && !it.is_erased()).max_by_key(|it| is_doomed(it.id))?;
        let is_long = is_doomed(entry.id) && self.liar.percent == 100;
        // Only a purge can take contraband away again, so other trees are seldom worth the box's credit.
        if !is_doomed(entry.id) && self.world.random.random_bool(0.95) {
            return None;
        }
        let (mut batch, mut heads) = (BatchWriter::default(), entry.heads);
        for _ in 0..if is_long { LONG_PRELUDE } else { 1 } {
            let record = self.forge_edit(ty, entry.id, &heads)?;
            heads = Heads::one(record.change.id());
            put(&mut batch, &record, &Told::Alone);
        }
        Some(vec![self.feed(ty, batch.finish(), &cut, None), message.clone()])
    }
}
