//! Replacing the ids in JSON by those of the objects that stand for them.

use std::collections::{BTreeMap, BTreeSet};

use instep_device::TreeId;
use instep_model::Json;

/// What has taken the place of each id.
pub type NewIds = BTreeMap<TreeId, TreeId>;

/// How many of the objects are named that a [`Stray`] may have stood for.
const MOST_CANDIDATES: usize = 5;

fn is_no_digit(letter: char) -> bool {
    !letter.is_ascii_hexdigit()
}

/// The ids that a `text` has.
pub fn ids_in(text: &str) -> impl Iterator<Item = TreeId> {
    text.split(is_no_digit).filter_map(|digits| digits.parse().ok())
}

/// The `text` with the `new_ids` wherever it has the old ones.
pub fn with_new_ids(text: &str, new_ids: &NewIds) -> String {
    let mut relinked = String::with_capacity(text.len());
    for piece in text.split_inclusive(is_no_digit) {
        let (digits, rest) = piece.split_at(piece.trim_end_matches(is_no_digit).len());
        match digits.parse().ok().and_then(|old| new_ids.get(&old)) {
            Some(new) => relinked += &format!("{new}{rest}"),
            None => relinked += piece,
        }
    }
    relinked
}

/// Mends the links of an object that has been brought back earlier. It changes only what still says the same as in the
/// export, and so no edit.
pub struct Relinker<'a> {
    /// For the ids of the export.
    pub exported: &'a NewIds,
    /// For those, and for the dead ids that earlier imports have given to the same objects.
    pub all: &'a NewIds,
    /// Whether the object has its exported id. What it has just as exported is then no import's work.
    pub has_own_id: bool,
}

/// An id that stands where the export has that of an object which has been brought back.
#[derive(Debug, PartialEq, Eq)]
pub struct Stray {
    pub found: TreeId,
    /// The ids of such objects that its field lacks.
    pub lacking: Vec<TreeId>,
}

impl Relinker<'_> {
    /// What the value `now` is to become.
    pub fn relinked(&self, now: &Json, exported: &Json) -> Json {
        let (Json::Object(fields), Json::Object(exported)) = (now, exported) else {
            return self
                .text(&now.to_string(), &exported.to_string())
                .and_then(|it| it.parse().ok())
                .unwrap_or(now.clone());
        };
        let exported = BTreeMap::from_iter(exported.iter().map(|field| (with_new_ids(field.0, self.exported), field)));
        let mut relinked = fields.clone();
        for (name, value) in fields {
            let Some((old_name, old_value)) = exported.get(&with_new_ids(name, self.all)) else { continue };
            let new_name = self.text(name, old_name).filter(|new| !relinked.contains_key(new));
            relinked.remove(name);
            relinked.insert(new_name.unwrap_or(name.clone()), self.relinked(value, old_value));
        }
        Json::Object(relinked)
    }

    /// The ids in a `relinked` value that an earlier import may have written, and that could not be replaced. An app may as
    /// well have written them, so only those of dead objects matter.
    pub fn strays(&self, relinked: &Json, exported: &Json) -> Vec<Stray> {
        let (Json::Object(fields), Json::Object(exported)) = (relinked, exported) else {
            return self.strays_in(&relinked.to_string(), &exported.to_string());
        };
        let names = |fields: &BTreeMap<String, Json>| Vec::from_iter(fields.keys().map(String::as_str)).join(" ");
        let mut strays = self.strays_in(&names(fields), &names(exported));
        for (name, old_value) in exported {
            if let Some(value) = fields.get(&with_new_ids(name, self.exported)) {
                strays.extend(self.strays(value, old_value));
            }
        }
        strays
    }

    fn strays_in(&self, now: &str, exported: &str) -> Vec<Stray> {
        let (now, exported) = (BTreeSet::from_iter(ids_in(now)), BTreeSet::from_iter(ids_in(exported)));
        let wanted = BTreeSet::from_iter(exported.iter().filter_map(|old| self.exported.get(old)).copied());
        let lacking = &wanted - &now;
        let stray = |found: TreeId| {
            let lacking = match self.all.get(&found) {
                Some(successor) => Vec::from_iter(lacking.get(successor).copied()),
                None => Vec::from_iter(lacking.iter().copied().take(MOST_CANDIDATES)),
            };
            (!lacking.is_empty()).then_some(Stray { found, lacking })
        };
        now.difference(&exported).copied().filter(|id| !wanted.contains(id)).filter_map(stray).collect()
    }

    fn text(&self, now: &str, exported: &str) -> Option<String> {
        let wanted = with_new_ids(exported, self.exported);
        (with_new_ids(now, self.all) == wanted && !(self.has_own_id && now == exported)).then_some(wanted)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const OLD: TreeId = TreeId([1; 32]);
    const DEAD: TreeId = TreeId([2; 32]);
    const NEW: TreeId = TreeId([3; 32]);
    const GONE: TreeId = TreeId([4; 32]);

    fn json(text: &str) -> Json {
        let ids = [("OLD", OLD), ("DEAD", DEAD), ("NEW", NEW), ("GONE", GONE)];
        ids.iter().fold(text.to_owned(), |text, (word, id)| text.replace(word, &id.to_string())).parse().unwrap()
    }

    #[test]
    fn only_what_is_as_exported_is_relinked() {
        let (exported, all) = (&[(OLD, NEW)].into(), &[(OLD, NEW), (DEAD, NEW)].into());
        let was = json(r#"{"a": "OLD", "b": ["OLD"], "c": {"OLD": 1}, "d": "see OLD", "e": "DEAD"}"#);
        let now = json(r#"{"a": "OLD", "b": ["DEAD"], "c": {"DEAD": 2}, "d": "not OLD", "e": "DEAD", "f": "OLD"}"#);
        for (has_own_id, a) in [(false, "NEW"), (true, "OLD")] {
            let expected = r#"{"a": "A", "b": ["NEW"], "c": {"NEW": 2}, "d": "not OLD", "e": "DEAD", "f": "OLD"}"#;
            let expected = json(&expected.replace("\"A\"", &format!("{a:?}")));
            assert_eq!(Relinker { exported, all, has_own_id }.relinked(&now, &was), expected);
        }
    }

    #[test]
    fn an_id_is_a_stray_only_where_the_field_lacks_one_that_has_been_brought_back() {
        let (exported, all) = (&[(OLD, NEW)].into(), &[(OLD, NEW), (DEAD, NEW)].into());
        for (was, now, found) in [
            (r#"{"a": "OLD"}"#, r#"{"a": "GONE"}"#, Some(GONE)),
            (r#"{"a": {"OLD": 1}}"#, r#"{"a": {"GONE": 1}}"#, Some(GONE)),
            (r#"{"a": ["OLD"]}"#, r#"{"a": ["DEAD", "added"]}"#, Some(DEAD)),
            (r#"{"a": ["OLD"]}"#, r#"{"a": ["NEW", "GONE"]}"#, None),
            (r#"{"a": "OLD"}"#, r#"{"b": "GONE"}"#, None),
            (r#"{"a": ["OLD", "GONE"]}"#, r#"{"a": ["GONE"]}"#, None),
        ] {
            let strays = Relinker { exported, all, has_own_id: false }.strays(&json(now), &json(was));
            assert_eq!(strays, Vec::from_iter(found.map(|found| Stray { found, lacking: vec![NEW] })), "{now}");
        }
    }
}
