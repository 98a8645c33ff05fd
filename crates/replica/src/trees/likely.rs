//! Which types to try first for a tree that is known by its id alone. Each wrong try probes every run of the index.

use std::sync::{Mutex, MutexGuard, PoisonError};

use instep_model::TypeName;

const TYPES: usize = 16;
/// Each find takes this part off the weight of the earlier ones.
const FADING: u32 = 32;
const FIND_WEIGHT: u32 = 1 << 16;

/// The types in which trees were found lately, the most frequent first.
#[derive(Debug, Default)]
pub(super) struct LikelyTypes(Mutex<Ranking>);

#[derive(Debug, Default)]
pub(super) struct Ranking(Vec<(TypeName, u32)>);

impl LikelyTypes {
    pub fn lock(&self) -> MutexGuard<'_, Ranking> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Ranking {
    pub fn iter(&self) -> impl Iterator<Item = &TypeName> {
        self.0.iter().map(|(ty, _)| ty)
    }

    pub fn note_found(&mut self, ty: &TypeName) {
        for (_, weight) in &mut self.0 {
            *weight -= *weight / FADING;
        }
        let at = self.0.iter().position(|(other, _)| other == ty).unwrap_or_else(|| {
            self.0.truncate(TYPES - 1);
            self.0.push((ty.clone(), 0));
            self.0.len() - 1
        });
        self.0[at].1 += FIND_WEIGHT;
        let ahead = self.0[..at].partition_point(|(_, weight)| *weight > self.0[at].1);
        self.0[ahead..=at].rotate_right(1);
    }
}

#[test]
fn a_rare_type_does_not_displace_a_frequent_one_but_a_run_of_it_does() {
    let ([log, order], mut ranking) = (["log", "order"].map(|name| TypeName::new(name).unwrap()), Ranking::default());
    for ty in [&order, &log, &log, &log, &order] {
        ranking.note_found(ty);
    }
    assert!(ranking.iter().eq([&log, &order]));
    for ty in [&order; 2] {
        ranking.note_found(ty);
    }
    assert!(ranking.iter().eq([&order, &log]));
}
