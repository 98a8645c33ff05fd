//! A number that is kept as text, and compared by its exact value.

use std::fmt;

use serde::{Serialize, Serializer, ser};
use serde_json::value::RawValue;

/// A JSON number. Two are equal if they have the same value, however they are spelled.
#[derive(Debug, Clone)]
pub struct Number(pub(super) Box<str>);

impl Number {
    /// The number as it was written.
    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// The number, if it is written as an integer and fits.
    pub fn as_u64(&self) -> Option<u64> {
        self.0.parse().ok()
    }

    /// The number, if it is written as an integer and fits.
    pub fn as_i64(&self) -> Option<i64> {
        self.0.parse().ok()
    }

    /// The nearest float, if the number is within their range.
    pub fn as_f64(&self) -> Option<f64> {
        self.0.parse().ok().filter(|number: &f64| number.is_finite())
    }

    /// A text that equal numbers share, and no others.
    pub(super) fn spelled_one_way(&self) -> String {
        match normal_form(&self.0) {
            Some((is_negative, digits, power)) => format!("{}{digits}^{power}", if is_negative { "-" } else { "" }),
            None => self.0.to_string(),
        }
    }

    /// Whether `other`, which is spelled as in JSON, has the same value.
    pub(super) fn equals(&self, other: &str) -> bool {
        *self.0 == *other || normal_form(&self.0).is_some_and(|form| Some(form) == normal_form(other))
    }
}

/// Whether a number is negative, its digits with no zero at either end, and the power of ten of the last of them.
/// There is none if the exponent has 39 digits or so.
fn normal_form(number: &str) -> Option<(bool, String, i128)> {
    let (mantissa, exponent) = number.split_once(['e', 'E']).unwrap_or((number, "0"));
    let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
    let digits = [whole.trim_start_matches('-'), fraction].concat();
    let significant = digits.trim_matches('0');
    if significant.is_empty() {
        return Some(Default::default());
    }
    let shift = (digits.len() - digits.trim_end_matches('0').len()) as i128 - fraction.len() as i128;
    Some((whole.starts_with('-'), significant.into(), exponent.parse::<i128>().ok()?.checked_add(shift)?))
}

impl PartialEq for Number {
    fn eq(&self, other: &Self) -> bool {
        self.equals(&other.0)
    }
}

impl Eq for Number {}

impl fmt::Display for Number {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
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
