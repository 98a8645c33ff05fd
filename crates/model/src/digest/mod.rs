//! Digests of heads: LtHash over a type's trees, and a plain hash over a space's types.

mod four_lanes;
mod sum;

use std::fmt;

use rscrypto::{Digest as _, Xof as _};

pub use self::sum::DigestSum;
use crate::{Digest, Heads, TreeId, TypeName, ids::Domain};

/// Whether `rscrypto` makes long outputs with vectors. Building with `--cfg instep_128_bits` measures Arm's path on x86.
const HAS_LIBRARY_KERNEL: bool = cfg!(all(target_arch = "x86_64", not(instep_128_bits)));
const LANES: usize = 1024;
/// Many heads are hashed this many at a time, which is several times faster than one by one.
const PIECE_IDS: usize = 512;

/// The LtHash (1,024 lanes of 16 bits) of a set of (tree, known heads). Updates take constant time, and a writer
/// cannot craft two sets that collide.
#[derive(Clone, PartialEq, Eq)]
pub struct SetHash(Box<[u16; LANES]>);

impl SetHash {
    /// The size of the stored form.
    pub const BYTES: usize = 2 * LANES;

    /// Adds a tree.
    pub fn insert(&mut self, tree: &TreeId, heads: &Heads) {
        self.combine(tree, heads, u16::wrapping_add);
    }

    /// Takes out a tree that was added with these heads.
    pub fn remove(&mut self, tree: &TreeId, heads: &Heads) {
        self.combine(tree, heads, u16::wrapping_sub);
    }

    /// Gives a tree that was added with `old` heads `new` ones.
    pub fn replace(&mut self, tree: &TreeId, old: &Heads, new: &Heads) {
        let mut terms = [[0; Self::BYTES]; 2];
        let [leaving, entering] = &mut terms;
        Self::term(tree, old, leaving);
        Self::term(tree, new, entering);
        for ((lane, old), new) in self.0.iter_mut().zip(leaving.as_chunks().0).zip(entering.as_chunks().0) {
            *lane = lane.wrapping_sub(u16::from_le_bytes(*old)).wrapping_add(u16::from_le_bytes(*new));
        }
    }

    /// Adds all the trees of another set.
    pub fn add(&mut self, other: &Self) {
        for (lane, more) in self.0.iter_mut().zip(other.0.iter()) {
            *lane = lane.wrapping_add(*more);
        }
    }

    /// The short form, which replicas exchange.
    pub fn digest(&self) -> Digest {
        Digest(Domain::TypeDigest.hash(&self.to_bytes()))
    }

    /// The stored form.
    pub fn to_bytes(&self) -> [u8; Self::BYTES] {
        let mut bytes = [0; Self::BYTES];
        for (pair, lane) in bytes.as_chunks_mut().0.iter_mut().zip(self.0.iter()) {
            *pair = lane.to_le_bytes();
        }
        bytes
    }

    /// Reads the stored form.
    pub fn from_bytes(bytes: &[u8; Self::BYTES]) -> Self {
        let pairs = bytes.as_chunks().0;
        Self(Box::new(std::array::from_fn(|lane| u16::from_le_bytes(pairs[lane]))))
    }

    #[inline]
    fn combine(&mut self, tree: &TreeId, heads: &Heads, op: impl Fn(u16, u16) -> u16) {
        let mut bytes = [0; Self::BYTES];
        Self::term(tree, heads, &mut bytes);
        for (lane, pair) in self.0.iter_mut().zip(bytes.as_chunks().0) {
            *lane = op(*lane, u16::from_le_bytes(*pair));
        }
    }

    #[inline]
    fn term(tree: &TreeId, heads: &Heads, out: &mut [u8; Self::BYTES]) {
        if let Some(head) = heads.sole().filter(|_| !HAS_LIBRARY_KERNEL) {
            return four_lanes::keyed_output(&Domain::Entry.key(), &[tree.0, head.0], out);
        }
        // This is most of what a device works out for a stub. `rscrypto` makes BLAKE3's long outputs several blocks at a
        // time on every x86 processor, where the `blake3` crate does so only with AVX-512.
        let mut output = match heads.sole().filter(|_| is_one_shot_quicker()) {
            Some(head) => rscrypto::Blake3::keyed_xof(&Domain::Entry.key(), [tree.0, head.0].as_flattened()),
            None => Self::hash_many(tree, heads),
        };
        output.squeeze(out);
    }

    fn hash_many(tree: &TreeId, heads: &Heads) -> rscrypto::Blake3XofReader {
        let mut hasher = rscrypto::Blake3::new_keyed(&Domain::Entry.key());
        if heads.len() < PIECE_IDS / 4 {
            hasher.update(&tree.0);
            for head in heads.iter() {
                hasher.update(&head.0);
            }
        } else {
            let mut piece = Vec::with_capacity(PIECE_IDS);
            piece.push(tree.0);
            for head in heads.iter() {
                piece.push(head.0);
                if piece.len() == PIECE_IDS {
                    hasher.update(piece.as_flattened());
                    piece.clear();
                }
            }
            hasher.update(piece.as_flattened());
        }
        hasher.finalize_xof()
    }
}

/// A hasher is 2 KB to set up and to wipe. But where AVX2 is the best there is, only a hasher uses it for a short input.
fn is_one_shot_quicker() -> bool {
    #[cfg(target_arch = "x86_64")]
    return is_x86_feature_detected!("avx512vl") || !is_x86_feature_detected!("avx2");
    #[cfg(not(target_arch = "x86_64"))]
    true
}

impl Default for SetHash {
    /// The hash of no trees.
    fn default() -> Self {
        Self(Box::new([0; LANES]))
    }
}

impl fmt::Debug for SetHash {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.digest().fmt(f)
    }
}

/// The digest of a space, from its types' digests in any order. Types without trees make no difference.
pub fn space_digest(types: impl IntoIterator<Item = (TypeName, Digest)>) -> Digest {
    let empty = SetHash::default().digest();
    let mut types: Vec<_> = types.into_iter().filter(|(_, digest)| *digest != empty).collect();
    types.sort_unstable();
    let mut hasher = Domain::SpaceDigest.hasher();
    for (ty, digest) in &types {
        hasher.update(&[ty.as_str().len() as u8]).update(ty.as_str().as_bytes()).update(&digest.0);
    }
    Digest(hasher.finalize().into())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ChangeId;

    proptest::proptest! {
        #[test]
        fn four_lanes_give_what_the_reference_gives(key: [u8; 32], input: [[u8; 32]; 2]) {
            let [mut output, mut expected] = [[0; SetHash::BYTES]; 2];
            four_lanes::keyed_output(&key, &input, &mut output);
            blake3::Hasher::new_keyed(&key).update(input.as_flattened()).finalize_xof().fill(&mut expected);
            assert_eq!(output, expected);
        }
    }

    #[test]
    fn many_heads_hash_as_their_ids_in_a_row_do() {
        for count in [1, 2, 31, 32, 127_u32, 128, 511, 512, 1300] {
            let tree = TreeId([1; 32]);
            let heads: Heads = (0..count).map(|number| ChangeId(blake3::hash(&number.to_le_bytes()).into())).collect();
            let (mut hash, mut hasher, mut expected) =
                (SetHash::default(), Domain::Entry.hasher(), [0; SetHash::BYTES]);
            hash.insert(&tree, &heads);
            for id in std::iter::once(tree.0).chain(heads.iter().map(|head| head.0)) {
                _ = hasher.update(&id);
            }
            hasher.finalize_xof().fill(&mut expected);
            assert_eq!(hash.to_bytes(), expected);
            SetHash::hash_many(&tree, &heads).squeeze(&mut expected);
            assert_eq!(hash.to_bytes(), expected);
        }
    }
}
