//! JSON that keeps every number as it was written.
//!
//! `serde_json::Value` rounds long numbers, and what it makes of a text depends on which of its features any crate in the
//! build has turned on. So here `serde_json` only checks the grammar and decodes strings.

use std::{collections::BTreeMap, fmt, ops::Index, str::FromStr};

use serde::{Serialize, Serializer, de, ser};
use serde_json::{Value, value::RawValue};

use crate::limits::JSON_DEPTH;

/// A JSON value. It prints as compact JSON with sorted keys, or with `{:#}` indented.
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

/// A JSON number. Two are equal if they are spelled alike.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Number(Box<str>);

impl Number {
    /// The number as it was written.
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl Serialize for Number {
    /// As an ordinary number, which any format takes, wherever that prints the same.
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        match (self.0.parse::<u64>(), self.0.parse::<i64>(), self.0.parse::<f64>()) {
            (Ok(number), ..) => out.serialize_u64(number),
            (_, Ok(number @ ..0), _) => out.serialize_i64(number),
            (.., Ok(number)) if serde_json::to_string(&number).is_ok_and(|text| text == *self.0) => {
                out.serialize_f64(number)
            }
            _ => serde_json::from_str::<&RawValue>(&self.0).map_err(ser::Error::custom)?.serialize(out),
        }
    }
}

impl Json {
    /// The value as a type of the app's. `to::<serde_json::Value>()` rounds the numbers that do not fit in 64 bits.
    pub fn to<T: de::DeserializeOwned>(&self) -> serde_json::Result<T> {
        serde_json::from_str(&self.to_string())
    }

    /// The field of this name, if this is an object that has it.
    pub fn get(&self, name: &str) -> Option<&Self> {
        self.as_object()?.get(name)
    }

    /// Whether this is `null`.
    pub fn is_null(&self) -> bool {
        matches!(self, Self::Null)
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
        self.as_number()?.0.parse().ok()
    }

    /// The value, if it is an integer that fits.
    pub fn as_i64(&self) -> Option<i64> {
        self.as_number()?.0.parse().ok()
    }

    /// The nearest float, if the value is a number within their range.
    pub fn as_f64(&self) -> Option<f64> {
        self.as_number()?.0.parse().ok().filter(|number: &f64| number.is_finite())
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

/// What is not there is `null`.
impl Index<&str> for Json {
    type Output = Self;

    fn index(&self, name: &str) -> &Self {
        self.get(name).unwrap_or(&Self::Null)
    }
}

/// What is not there is `null`.
impl Index<usize> for Json {
    type Output = Self;

    fn index(&self, place: usize) -> &Self {
        self.as_array().and_then(|items| items.get(place)).unwrap_or(&Self::Null)
    }
}

impl PartialEq<Value> for Json {
    fn eq(&self, other: &Value) -> bool {
        self.eq(&Self::from(other))
    }
}

macro_rules! equals {
    ($($other:ty: $read:ident),*) => {$(
        impl PartialEq<$other> for Json {
            fn eq(&self, other: &$other) -> bool {
                self.$read().is_some_and(|value| Some(value) == (*other).try_into().ok())
            }
        }
    )*};
}

equals!(bool: as_bool, &str: as_str, f64: as_f64, i32: as_i64, i64: as_i64, u32: as_u64, u64: as_u64, usize: as_u64);
