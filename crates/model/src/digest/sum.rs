//! A short digest of a space that can be kept up to date one type at a time.

use std::{
    fmt,
    iter::Sum,
    ops::{Add, AddAssign, Sub, SubAssign},
    sync::LazyLock,
};

use serde::{Deserialize, Serialize};

use super::SetHash;
use crate::{
    Digest, TypeName,
    ids::{Domain, hash},
};

/// The sum of a 64-bit hash of each type's name and digest. Types without trees add nothing.
///
/// It shows faults, and not forgeries: whoever can choose the digests of many types can make it collide. So it only adds to the
/// check of each type's full digest, and whatever is signed has to name those or the [`space_digest`](super::space_digest).
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DigestSum([u8; 8]);

impl DigestSum {
    /// What one type adds.
    pub fn of(ty: &TypeName, digest: &Digest) -> Self {
        static EMPTY: LazyLock<Digest> = LazyLock::new(|| SetHash::default().digest());
        if *digest == *EMPTY {
            return Self::default();
        }
        let hash = hash(Domain::DigestSum, &[&digest.0, ty.as_str().as_bytes()]);
        Self(std::array::from_fn(|at| hash[at]))
    }

    fn number(self) -> u64 {
        u64::from_le_bytes(self.0)
    }
}

impl Add for DigestSum {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self(self.number().wrapping_add(other.number()).to_le_bytes())
    }
}

impl Sub for DigestSum {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self(self.number().wrapping_sub(other.number()).to_le_bytes())
    }
}

impl AddAssign for DigestSum {
    fn add_assign(&mut self, other: Self) {
        *self = *self + other;
    }
}

impl SubAssign for DigestSum {
    fn sub_assign(&mut self, other: Self) {
        *self = *self - other;
    }
}

impl Sum for DigestSum {
    fn sum<I: Iterator<Item = Self>>(terms: I) -> Self {
        terms.fold(Self::default(), Self::add)
    }
}

impl fmt::Debug for DigestSum {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.number())
    }
}
