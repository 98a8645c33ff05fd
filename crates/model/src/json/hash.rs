//! A hash that is the same for equal values, however they are spelled.

use super::Json;
use crate::{PayloadHash, ids::Domain};

impl Json {
    /// Stands for the value as a payload's hash stands for its bytes, and is no payload's. Stored data depends on it.
    pub fn value_hash(&self) -> PayloadHash {
        let mut text = String::new();
        self.spell_one_way(&mut text);
        PayloadHash(Domain::Value.hash(text.as_bytes()))
    }

    fn spell_one_way(&self, out: &mut String) {
        let put = |out: &mut String, form: char, text: &str| out.push_str(&format!("{form}{}:{text}", text.len()));
        match self {
            Self::Null => out.push('n'),
            Self::Bool(value) => out.push(if *value { 't' } else { 'f' }),
            Self::Number(number) => put(out, '#', &number.spelled_one_way()),
            Self::String(text) => put(out, '"', text),
            Self::Array(items) => {
                out.push('[');
                for item in items {
                    item.spell_one_way(out);
                }
                out.push(']');
            }
            Self::Object(fields) => {
                out.push('{');
                for (name, part) in fields {
                    put(out, '"', name);
                    part.spell_one_way(out);
                }
                out.push('}');
            }
        }
    }
}
