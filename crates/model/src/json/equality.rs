//! `==` between a [`Json`] and all that a `serde_json::Value` can be compared with, either way round.
//!
//! An integer is compared exactly. A float stands for every number that rounds to it, as the literal `0.1` does.

use serde_json::Value;

use super::Json;

impl Json {
    fn is_integer(&self, integer: impl ToString) -> bool {
        self.as_number().is_some_and(|number| number.equals(&integer.to_string()))
    }

    fn is_value(&self, other: &Value) -> bool {
        match other {
            Value::Null => self.is_null(),
            Value::Bool(other) => self == other,
            Value::Number(other) if other.is_f64() => self.as_f64() == other.as_f64(),
            Value::Number(other) => self.is_integer(other),
            Value::String(other) => self == other,
            Value::Array(others) => self.as_array().is_some_and(|items| items == others),
            Value::Object(others) => self.as_object().is_some_and(|fields| {
                fields.len() == others.len()
                    && fields.iter().all(|(name, part)| others.get(name).is_some_and(|other| part == other))
            }),
        }
    }
}

macro_rules! equal_if {
    (|$json:ident, $other:ident: $($ty:ty),*| $test:expr) => {$(
        impl PartialEq<$ty> for Json {
            fn eq(&self, $other: &$ty) -> bool {
                let $json = self;
                $test
            }
        }

        impl PartialEq<Json> for $ty {
            fn eq(&self, json: &Json) -> bool {
                <Json as PartialEq<$ty>>::eq(json, self)
            }
        }
    )*};
}

macro_rules! also_by_reference {
    ($($ty:ty),*) => {$(
        impl PartialEq<$ty> for &Json {
            fn eq(&self, other: &$ty) -> bool {
                **self == *other
            }
        }

        impl PartialEq<$ty> for &mut Json {
            fn eq(&self, other: &$ty) -> bool {
                **self == *other
            }
        }
    )*};
}

equal_if!(|json, other: Value| json.is_value(other));
equal_if!(|json, other: str, &str, String| json.as_str().is_some_and(|text| text.as_bytes() == other.as_bytes()));
equal_if!(|json, other: bool| json.as_bool() == Some(*other));
equal_if!(|json, other: i8, i16, i32, i64, isize, u8, u16, u32, u64, usize| json.is_integer(other));
equal_if!(|json, other: f32, f64| json.as_number().is_some_and(|number| number.as_str().parse() == Ok(*other)));
also_by_reference!(bool, i8, i16, i32, i64, isize, u8, u16, u32, u64, usize, f32, f64);
