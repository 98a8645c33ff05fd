//! JSON that keeps every number as it was written.
//!
//! `serde_json::Value` rounds long numbers, and what it makes of a text depends on which of its features any crate in the
//! build has turned on. So here `serde_json` only checks the grammar and decodes strings.

mod equality;
mod hash;
mod number;

use std::{collections::BTreeMap, fmt, ops::Index, str::FromStr};

pub use number::Number;
use serde::{Serialize, de};
use serde_json::Value;

use crate::limits::JSON_DEPTH;

/// A JSON value. It prints as compact JSON with sorted keys, or with `{:#}` indented. Numbers compare by value, so `1.50` equals `1.5`.
#[derive(Clone, Default, PartialEq, Eq, Serialize)]
#[serde(untagged)]
pub enum Json {
    /// `null`.
    #[default]
    Null,
    /// `true` or `false`.
    Bool(bool),
    /// A number of any length.
    Number(Number),
    /// A string.
    String(String),
    /// An array.
    Array(Vec<Json>),
    /// An object. Of two fields with one name, the last counts.
    Object(BTreeMap<String, Json>),
}

impl Json {
    /// The value as a type of the app's. `to::<serde_json::Value>()` rounds the numbers that do not fit in 64 bits.
    pub fn to<T: de::DeserializeOwned>(&self) -> serde_json::Result<T> {
        serde_json::from_str(&self.to_string())
    }

    /// The field of this name, or the item at this place, if there is one.
    pub fn get(&self, index: impl JsonIndex) -> Option<&Self> {
        index.part_of(self)
    }

    /// The part that an RFC 6901 pointer such as `/crew/0` leads to.
    pub fn pointer(&self, pointer: &str) -> Option<&Self> {
        let mut steps = pointer.split('/');
        steps.next().filter(|before| before.is_empty())?;
        steps.try_fold(self, |part, step| match part {
            Self::Array(items) => items.get(step.parse().ok().filter(|place: &usize| place.to_string() == step)?),
            _ => part.get(step.replace("~1", "/").replace("~0", "~")),
        })
    }

    /// Whether this is `null`.
    pub fn is_null(&self) -> bool {
        matches!(self, Self::Null)
    }

    /// Whether this is `true` or `false`.
    pub fn is_boolean(&self) -> bool {
        self.as_bool().is_some()
    }

    /// Whether this is a number.
    pub fn is_number(&self) -> bool {
        self.as_number().is_some()
    }

    /// Whether this is a string.
    pub fn is_string(&self) -> bool {
        self.as_str().is_some()
    }

    /// Whether this is an array.
    pub fn is_array(&self) -> bool {
        self.as_array().is_some()
    }

    /// Whether this is an object.
    pub fn is_object(&self) -> bool {
        self.as_object().is_some()
    }

    /// Whether this is an integer that fits.
    pub fn is_u64(&self) -> bool {
        self.as_u64().is_some()
    }

    /// Whether this is an integer that fits.
    pub fn is_i64(&self) -> bool {
        self.as_i64().is_some()
    }

    /// Whether this is a number that only a float can stand for.
    pub fn is_f64(&self) -> bool {
        self.as_f64().is_some() && !self.is_u64() && !self.is_i64()
    }

    /// Something, if this is `null`.
    pub fn as_null(&self) -> Option<()> {
        self.is_null().then_some(())
    }

    /// The value, if it is `true` or `false`.
    pub fn as_bool(&self) -> Option<bool> {
        if let Self::Bool(value) = self { Some(*value) } else { None }
    }

    /// The value, if it is a string.
    pub fn as_str(&self) -> Option<&str> {
        if let Self::String(text) = self { Some(text) } else { None }
    }

    /// The value, if it is a number.
    pub fn as_number(&self) -> Option<&Number> {
        if let Self::Number(number) = self { Some(number) } else { None }
    }

    /// The value, if it is an integer that fits.
    pub fn as_u64(&self) -> Option<u64> {
        self.as_number()?.as_u64()
    }

    /// The value, if it is an integer that fits.
    pub fn as_i64(&self) -> Option<i64> {
        self.as_number()?.as_i64()
    }

    /// The nearest float, if the value is a number within their range.
    pub fn as_f64(&self) -> Option<f64> {
        self.as_number()?.as_f64()
    }

    /// The items, if this is an array.
    pub fn as_array(&self) -> Option<&Vec<Self>> {
        if let Self::Array(items) = self { Some(items) } else { None }
    }

    /// The fields, if this is an object.
    pub fn as_object(&self) -> Option<&BTreeMap<String, Self>> {
        if let Self::Object(fields) = self { Some(fields) } else { None }
    }
}

impl FromStr for Json {
    type Err = serde_json::Error;

    fn from_str(text: &str) -> serde_json::Result<Self> {
        serde_json::from_str::<de::IgnoredAny>(text)?;
        Checked(text).value(0)
    }
}

/// The rest of a text that is known to be JSON.
struct Checked<'a>(&'a str);

impl Checked<'_> {
    /// The first byte of the next token. Commas and colons say nothing any more.
    fn peek(&mut self) -> Option<u8> {
        self.0 = self.0.trim_start_matches([' ', '\t', '\n', '\r', ',', ':']);
        self.0.bytes().next()
    }

    /// Takes the next token if it is this bracket.
    fn takes(&mut self, bracket: u8) -> bool {
        let is_next = self.peek() == Some(bracket);
        self.0 = &self.0[usize::from(is_next)..];
        is_next
    }

    fn string(&mut self) -> serde_json::Result<String> {
        let mut strings = serde_json::Deserializer::from_str(self.0).into_iter();
        let string = strings.next().and_then(Result::ok);
        self.0 = &self.0[strings.byte_offset()..];
        string.ok_or_else(|| de::Error::custom("a string has half of a surrogate pair, which is not Unicode"))
    }

    /// Takes a value that lies within `depth` arrays and objects.
    fn value(&mut self, depth: usize) -> serde_json::Result<Json> {
        if depth == JSON_DEPTH && matches!(self.peek(), Some(b'{' | b'[')) {
            Err(de::Error::custom(format_args!("it nests more than {JSON_DEPTH} deep")))
        } else if self.takes(b'{') {
            let mut fields = BTreeMap::new();
            while !self.takes(b'}') {
                fields.insert(self.string()?, self.value(depth + 1)?);
            }
            Ok(Json::Object(fields))
        } else if self.takes(b'[') {
            let mut items = Vec::new();
            while !self.takes(b']') {
                items.push(self.value(depth + 1)?);
            }
            Ok(Json::Array(items))
        } else if self.peek() == Some(b'"') {
            self.string().map(Json::String)
        } else {
            let word = self.0.split([' ', '\t', '\n', '\r', ',', ']', '}']).next().unwrap_or_default();
            self.0 = &self.0[word.len()..];
            Ok(match word {
                "null" => Json::Null,
                "true" | "false" => Json::Bool(word == "true"),
                number => Json::Number(Number(number.into())),
            })
        }
    }
}

impl fmt::Display for Json {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let text = if f.alternate() { serde_json::to_string_pretty(self) } else { serde_json::to_string(self) };
        f.write_str(&text.map_err(|_| fmt::Error)?)
    }
}

impl fmt::Debug for Json {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

impl From<&Value> for Json {
    fn from(value: &Value) -> Self {
        match value {
            Value::Null => Self::Null,
            Value::Bool(value) => Self::Bool(*value),
            Value::Number(number) => Self::Number(Number(number.to_string().into())),
            Value::String(text) => Self::String(text.clone()),
            Value::Array(items) => Self::Array(items.iter().map(Self::from).collect()),
            Value::Object(fields) => {
                Self::Object(fields.iter().map(|(name, part)| (name.clone(), part.into())).collect())
            }
        }
    }
}

/// What finds a part of a [`Json`]: a field's name, or a place in an array.
pub trait JsonIndex {
    /// That part of `whole`, if it has one.
    fn part_of<'a>(&self, whole: &'a Json) -> Option<&'a Json>;
}

impl JsonIndex for str {
    fn part_of<'a>(&self, whole: &'a Json) -> Option<&'a Json> {
        whole.as_object()?.get(self)
    }
}

impl JsonIndex for String {
    fn part_of<'a>(&self, whole: &'a Json) -> Option<&'a Json> {
        self.as_str().part_of(whole)
    }
}

impl JsonIndex for usize {
    fn part_of<'a>(&self, whole: &'a Json) -> Option<&'a Json> {
        whole.as_array()?.get(*self)
    }
}

impl<I: JsonIndex + ?Sized> JsonIndex for &I {
    fn part_of<'a>(&self, whole: &'a Json) -> Option<&'a Json> {
        (**self).part_of(whole)
    }
}

/// What is not there is `null`.
impl<I: JsonIndex> Index<I> for Json {
    type Output = Self;

    fn index(&self, index: I) -> &Self {
        self.get(index).unwrap_or(&Self::Null)
    }
}
