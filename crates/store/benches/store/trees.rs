//! The trees of the benchmarks, and which of them change.

use instep_model::{ChangeId, DeviceId, Heads, Root, SpaceId, TypeName};
use rand::{Rng, SeedableRng, rngs::SmallRng};

pub const TYPES: u64 = 12;
/// The heads that change in a second, and those that a device misses in a minute away.
pub const UPDATES_PER_S: u64 = 4400;
pub const MISSED_UPDATES: u64 = 222_800;
const ZIPF: f64 = 0.6;

pub struct Trees {
    pub count: u64,
    pub spaces: u64,
    pub types: Vec<TypeName>,
    pub random: SmallRng,
}

impl Trees {
    pub fn new(count: u64, spaces: u64) -> Self {
        let types = (0..TYPES).map(|number| TypeName::new(&format!("type_{number:02}")).unwrap()).collect();
        Self { count, spaces, types, random: SmallRng::seed_from_u64(1) }
    }

    pub fn root(&self, number: u64) -> Root {
        let mut space = SpaceId([1; 32]);
        space.0[..8].copy_from_slice(&(number / TYPES % self.spaces).to_le_bytes());
        let ty = self.types[(number % TYPES) as usize].clone();
        Root { space, ty, author: DeviceId([2; 32]), nonce: u128::from(number).to_le_bytes() }
    }

    /// The number of a tree that changes.
    pub fn pick(&mut self) -> u64 {
        (self.random.random::<f64>().powf(1.0 / (1.0 - ZIPF)) * self.count as f64) as u64
    }

    pub fn heads(&mut self) -> Heads {
        Heads::one(ChangeId(self.random.random()))
    }

    /// The numbers of a type's trees, in id order.
    pub fn listing(&self, ty: u64) -> Vec<u32> {
        let mut numbers: Vec<_> = (ty..self.count).step_by(TYPES as usize).map(|number| number as u32).collect();
        numbers.sort_by_cached_key(|&number| (self.root(number.into()).id().prefix().0 >> 32) as u32);
        numbers
    }
}
