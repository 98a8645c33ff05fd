//! Reads an object's changes, and finds the one that the start of an id means.

use std::collections::BTreeSet;

use anyhow::Result;
use instep_api::{
    Code,
    bodies::{Change, Changes, Refusals},
    limits::PAGE_ITEMS,
};
use instep_device::{ChangeId, TreeId};

use super::Space;
use crate::exit::{code_of, failure};

impl Space {
    /// The held or refused change of `object` whose id is, or starts with, `text`.
    pub fn change(&self, object: TreeId, text: &str) -> Result<ChangeId> {
        let candidates = || {
            let refused = self.refused(Some(object))?;
            match self.history(object) {
                // All of its changes were refused.
                Err(error) if code_of(&error).is_some() && !refused.is_empty() => Ok(refused),
                held => Ok(held?.into_iter().chain(refused).collect()),
            }
        };
        Ok(find(&[text], "change of the object", candidates)?[0])
    }

    /// The whole ids of the changes of `object` in `list`. Both are joined by commas.
    pub fn heads(&self, object: TreeId, list: &str) -> Result<String> {
        let texts = Vec::from_iter(list.split(',').filter(|_| !list.is_empty()));
        let heads = find(&texts, "change of the object", || self.history(object))?;
        Ok(Vec::from_iter(heads.iter().map(ToString::to_string)).join(","))
    }

    /// The refused change whose id is, or starts with, `text`.
    pub fn refused_change(&self, text: &str) -> Result<ChangeId> {
        Ok(find(&[text], "refused change", || self.refused(None))?[0])
    }

    fn history(&self, object: TreeId) -> Result<BTreeSet<ChangeId>> {
        self.each_change(object, None, |_| Ok(()))
    }

    /// Shows `each` the held changes of `object` that `since` does not cover, parents first, and returns their ids.
    ///
    /// A new host does not know where the last one's pages ended. The history is then read again, for what is left.
    pub fn each_change(
        &self,
        object: TreeId,
        since: Option<String>,
        mut each: impl FnMut(&[Change]) -> Result<()>,
    ) -> Result<BTreeSet<ChangeId>> {
        let request =
            self.get(&format!("/objects/{object}/changes")).query_if("since", since).query("limit", PAGE_ITEMS);
        let mut shown = BTreeSet::new();
        loop {
            let before = shown.len();
            let outcome = self.each_page(request.clone(), |mut page: Changes| {
                page.changes.retain(|change| shown.insert(change.id));
                each(&page.changes)
            });
            match outcome {
                Err(error) if code_of(&error) == Some(Code::CursorExpired) && shown.len() > before => {}
                outcome => return outcome.map(|()| shown),
            }
        }
    }

    /// The refused changes of one object, or of all.
    pub fn refused(&self, object: Option<TreeId>) -> Result<BTreeSet<ChangeId>> {
        let mut ids = BTreeSet::new();
        self.each_page(self.get("/refused").query("limit", PAGE_ITEMS), |page: Refusals| {
            ids.extend(
                page.changes.iter().filter(|it| object.is_none_or(|object| it.object == object)).map(|it| it.id),
            );
            Ok(())
        })?;
        Ok(ids)
    }
}

/// The change that each of `texts` means. The `candidates` are read only if one is not a whole id.
fn find(texts: &[&str], what: &str, candidates: impl FnOnce() -> Result<BTreeSet<ChangeId>>) -> Result<Vec<ChangeId>> {
    let are_whole = texts.iter().all(|text| text.parse::<ChangeId>().is_ok());
    let candidates = if are_whole { BTreeSet::new() } else { candidates()? };
    let find_one = |text: &&str| {
        let padded = |digit: &str| (text.to_string() + &digit.repeat(64_usize.saturating_sub(text.len()))).parse();
        let (Ok(lowest), Ok(highest), false) = (padded("0"), padded("f"), text.is_empty()) else {
            return Err(failure(Code::Invalid, format!("{text:?} is not the start of a change's id")));
        };
        match Vec::from_iter(candidates.range::<ChangeId, _>(lowest..=highest))[..] {
            _ if lowest == highest => Ok(lowest),
            [only] => Ok(*only),
            [] => Err(failure(Code::NotFound, format!("no {what} starts with {text}"))),
            ref all => {
                Err(failure(Code::Invalid, format!("{} changes start with {text}; give more digits", all.len())))
            }
        }
    };
    texts.iter().map(find_one).collect()
}
