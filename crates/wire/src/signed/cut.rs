//! A node's word for the states of all types at one cut, and the message that carries it.

use std::collections::BTreeMap;

use instep_model::{Attested, ClusterMap, Digest, SetHash, SpaceId, TypeName};
use serde::{Deserialize, Serialize};

use super::{Seal, Signer, Unproven, Word};
use crate::{Cut, Position, TypeState};

/// What a space was at one cut. One that comes from a peer is [checked](CutUpdate::open) as it is made.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedCut {
    seal: Seal,
    types: BTreeMap<TypeName, TypeState>,
}

fn hash_of(types: &BTreeMap<TypeName, TypeState>) -> Digest {
    Attested::Types.hash(&crate::encode(types))
}

impl SignedCut {
    /// Signs the states of all `types` of a space at `cut`, which includes the `earlier` places too.
    pub fn sign(
        signer: Signer<'_>,
        space: SpaceId,
        (cut, earlier): (Cut, Vec<Position>),
        time_ms: u64,
        types: impl IntoIterator<Item = (TypeName, TypeState)>,
    ) -> Self {
        let types = BTreeMap::from_iter(types.into_iter().filter(|(_, state)| state.trees > 0));
        let hash = hash_of(&types);
        let word = signer.sign(Attested::Cut, space, (&cut, &earlier, time_ms, hash));
        Self { seal: Seal { cut, earlier, time_ms, types: hash, word }, types }
    }

    /// Where it lies, and who has signed it.
    pub fn seal(&self) -> &Seal {
        &self.seal
    }

    /// The types that have trees, `$members` among them. A period may be left out once it has expired, even if that was after the cut.
    pub fn types(&self) -> &BTreeMap<TypeName, TypeState> {
        &self.types
    }

    /// The state of any type.
    pub fn state(&self, ty: &TypeName) -> TypeState {
        self.types.get(ty).copied().unwrap_or_else(|| TypeState { digest: SetHash::default().digest(), trees: 0 })
    }

    /// The message for a channel on which `last` was the last signed cut.
    pub fn update_from(&self, last: Option<&Self>) -> CutUpdate {
        let old = |ty| last.and_then(|last| last.types.get(ty));
        let changed = self.types.iter().filter(|(ty, state)| old(*ty) != Some(*state));
        let gone = last.into_iter().flat_map(|last| last.types.keys()).filter(|ty| !self.types.contains_key(*ty));
        let Seal { cut, earlier, time_ms, word, .. } = self.seal.clone();
        CutUpdate {
            cut,
            earlier,
            time_ms,
            word,
            is_whole: last.is_none(),
            types: changed
                .map(|(ty, state)| (ty.clone(), Some(*state)))
                .chain(gone.map(|ty| (ty.clone(), None)))
                .collect(),
        }
    }
}

/// A [`SignedCut`], as its difference from the last one on the same channel.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct CutUpdate {
    /// As in its [`Seal`].
    pub cut: Cut,
    /// As in its [`Seal`].
    pub earlier: Vec<Position>,
    /// As in its [`Seal`].
    pub time_ms: u64,
    /// As in its [`Seal`].
    pub word: Word,
    /// Whether it owes nothing to the last one.
    pub is_whole: bool,
    /// The types that differ. One that has no trees any more has no state.
    pub types: Vec<(TypeName, Option<TypeState>)>,
}

impl CutUpdate {
    /// The signed cut, if a node of the `map` has signed it for `space`. `last` is the last one on the same channel.
    pub fn open(self, last: Option<&SignedCut>, space: SpaceId, map: &ClusterMap) -> Result<SignedCut, Unproven> {
        let Self { cut, earlier, time_ms, word, is_whole, types: changed } = self;
        let mut types = last.filter(|_| !is_whole).map(|last| last.types.clone()).unwrap_or_default();
        for (ty, state) in changed {
            match state {
                Some(state) => types.insert(ty, state),
                None => types.remove(&ty),
            };
        }
        let seal = Seal { cut, earlier, time_ms, types: hash_of(&types), word };
        seal.check(space, map)?;
        Ok(SignedCut { seal, types })
    }
}
