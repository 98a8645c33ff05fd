//! Replacing the ids in JSON by those of the objects that stand for them.

use std::collections::BTreeMap;

use instep_device::TreeId;
use instep_model::Json;

/// What has taken the place of each id.
pub type NewIds = BTreeMap<TreeId, TreeId>;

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

    fn text(&self, now: &str, exported: &str) -> Option<String> {
        let wanted = with_new_ids(exported, self.exported);
        (with_new_ids(now, self.all) == wanted && !(self.has_own_id && now == exported)).then_some(wanted)
    }
}

#[test]
fn only_what_is_as_exported_is_relinked() {
    let [old, dead, new] = [1, 2, 3].map(|byte| TreeId([byte; 32]));
    let json = |text: &str| {
        let text = text.replace("OLD", &old.to_string()).replace("DEAD", &dead.to_string());
        text.replace("NEW", &new.to_string()).parse::<Json>().unwrap()
    };
    let (exported, all) = (&[(old, new)].into(), &[(old, new), (dead, new)].into());
    let was = json(r#"{"a": "OLD", "b": ["OLD"], "c": {"OLD": 1}, "d": "see OLD", "e": "DEAD"}"#);
    let now = json(r#"{"a": "OLD", "b": ["DEAD"], "c": {"DEAD": 2}, "d": "not OLD", "e": "DEAD", "f": "OLD"}"#);
    for (has_own_id, a) in [(false, "NEW"), (true, "OLD")] {
        let expected = r#"{"a": "A", "b": ["NEW"], "c": {"NEW": 2}, "d": "not OLD", "e": "DEAD", "f": "OLD"}"#;
        let expected = json(&expected.replace("\"A\"", &format!("{a:?}")));
        assert_eq!(Relinker { exported, all, has_own_id }.relinked(&now, &was), expected);
    }
}
