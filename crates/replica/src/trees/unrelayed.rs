//! On a site's box, the trees that have changed since it last copied a cut.

use std::collections::BTreeMap;

use instep_model::{TreeId, TypeName};

/// A scan of the type costs less than looking up so many of its trees.
const MOST_TREES: usize = 1 << 16;

/// A hint at the trees that may have changed. The digests decide.
#[derive(Debug, Default)]
pub struct Unrelayed(BTreeMap<TypeName, Option<Vec<TreeId>>>);

impl Unrelayed {
    pub(super) fn add(&mut self, ty: &TypeName, trees: &[TreeId]) {
        let listed = self.0.entry(ty.clone()).or_insert(Some(Vec::new()));
        listed.take_if(|listed| listed.len() + trees.len() > MOST_TREES);
        if let Some(listed) = listed {
            listed.extend(trees);
        }
    }

    /// Those of one type, in order and each once, unless they are too many to list.
    pub fn take(&mut self, ty: &TypeName) -> Option<Vec<TreeId>> {
        let mut trees = self.0.remove(ty).unwrap_or(Some(Vec::new()))?;
        trees.sort_unstable();
        trees.dedup();
        Some(trees)
    }
}
