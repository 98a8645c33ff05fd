//! A node's signed word that changes were saved.
//!
//! A restored cluster cannot tell a change that it has lost from one that is signed today, beyond its author's present rights.
//! So a device keeps the signatures that come with its verdicts, and shows them if such a change is refused.

use instep_model::{ChangeId, DeviceId, SecretKey, Signature, SpaceId};
use serde::{Deserialize, Serialize};

/// Shows to any node that some changes were once saved.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SaveProof {
    /// The key of the node that said so.
    pub node: DeviceId,
    /// At most [`SaveProof::CHANGES`].
    pub changes: Vec<ChangeId>,
    /// That node's, of the space and the changes.
    pub signature: Signature,
}

impl SaveProof {
    /// How many changes share a signature. A proof then crosses a thin link in one frame.
    pub const CHANGES: usize = 256;

    /// Whether its `node` has signed it for this space.
    pub fn is_signed(&self, space: SpaceId) -> bool {
        self.changes.len() <= Self::CHANGES && self.signature.proves_saved(&self.node, space, &self.changes)
    }
}

/// The [`SaveProof`]s of the saved batches in one message of verdicts, without the ids, which the device has.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SaveSignatures {
    /// The place among the saved batches, and the length, of each that has several changes.
    lengths: Vec<(u32, u32)>,
    /// One for each [`SaveProof::CHANGES`] of all their changes.
    signatures: Vec<Signature>,
}

impl SaveSignatures {
    /// Signs batches, each given as the changes before its last, and that one.
    pub fn sign<'a>(key: &SecretKey, space: SpaceId, saved: impl Iterator<Item = (&'a [ChangeId], ChangeId)>) -> Self {
        let (mut lengths, mut changes) = (Vec::new(), Vec::new());
        for (place, (earlier, last)) in (0..).zip(saved) {
            if !earlier.is_empty() {
                lengths.push((place, earlier.len() as u32 + 1));
            }
            changes.extend(earlier.iter().copied().chain([last]));
        }
        Self { lengths, signatures: changes.chunks(SaveProof::CHANGES).map(|it| key.sign_saved(space, it)).collect() }
    }

    /// The proofs, from the `lasts` of the saved batches. Those with a batch for which `changes_of` has no answer are left out.
    pub fn proofs(
        &self,
        node: DeviceId,
        lasts: impl Iterator<Item = ChangeId>,
        changes_of: impl Fn(ChangeId) -> Option<Vec<ChangeId>>,
    ) -> Vec<SaveProof> {
        let mut lists = vec![Some(Vec::new()); self.signatures.len()];
        let (mut lengths, mut start) = (self.lengths.iter().peekable(), 0_usize);
        for (place, last) in (0..).zip(lasts) {
            let length = lengths.next_if(|(at, _)| *at == place).map_or(1, |(_, length)| *length as usize);
            let end = start.saturating_add(length);
            let changes = if length == 1 { Some(vec![last]) } else { changes_of(last) };
            if let Some(changes) = changes.filter(|changes| changes.len() == length) {
                for (at, change) in (start..end).zip(changes) {
                    if let Some(Some(list)) = lists.get_mut(at / SaveProof::CHANGES) {
                        list.push(change);
                    }
                }
            } else {
                for list in lists.iter_mut().take(end.div_ceil(SaveProof::CHANGES)).skip(start / SaveProof::CHANGES) {
                    *list = None;
                }
            }
            start = end;
        }
        let proof = |(changes, &signature): (Option<_>, _)| Some(SaveProof { node, changes: changes?, signature });
        lists.into_iter().zip(&self.signatures).filter_map(proof).collect()
    }
}

#[test]
fn a_device_rebuilds_the_proofs_that_no_forgotten_batch_is_in() {
    let (key, space) = (SecretKey::from_seed([1; 32]), SpaceId([2; 32]));
    let mut ids = (0_u32..).map(|number| ChangeId(instep_model::chunk_hash(&number.to_le_bytes())));
    let batches = [1, 300, 1, 10, 400].map(|length| Vec::from_iter(ids.by_ref().take(length)));
    let split = || batches.iter().map(|batch| (&batch[..batch.len() - 1], batch[batch.len() - 1]));
    let signatures = SaveSignatures::sign(&key, space, split());
    for (forgotten, lengths) in [(0, &[256, 256, 200][..]), (10, &[256, 200]), (300, &[200])] {
        let changes_of = |last| batches.iter().find(|it| it.contains(&last) && it.len() != forgotten).cloned();
        let proofs = signatures.proofs(key.id(), split().map(|(_, last)| last), changes_of);
        assert_eq!(Vec::from_iter(proofs.iter().map(|proof| proof.changes.len())), lengths);
        assert!(proofs.iter().all(|proof| proof.is_signed(space) && !proof.is_signed(SpaceId([3; 32]))));
    }
}
