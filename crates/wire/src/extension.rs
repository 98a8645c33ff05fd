//! How messages grow without locking an earlier release out. `docs/internals/wire-format.md` has the rules.
//!
//! The encoding is positional, so something new goes at the end of what has a known length: a frame, or a type that is
//! [`extensible`](crate::extensible).
//!
//! | to add | write | an earlier reader |
//! |---|---|---|
//! | a field | it last, with `#[serde(with = "instep_wire::added")]` | skips it |
//! | a message | a last variant | skips it |
//! | a variant of an extensible enum | it last | takes it for the enum's stated stand-in |
//! | anything else, or whatever must not be skipped | a [capability](crate::Capabilities), and send it only to peers that have that | never gets it |

use std::{fmt, marker::PhantomData};

use serde::{
    Deserialize, Deserializer, Serialize, Serializer,
    de::{self, DeserializeOwned, SeqAccess, Visitor},
};

use crate::Malformed;

/// The message in a frame that is not empty, without the fields that a later release has added. `None` if a later release
/// has added the message itself.
pub fn read<T: DeserializeOwned>(frame: &[u8]) -> Result<Option<T>, Malformed> {
    match postcard::from_bytes(frame) {
        Ok(message) => Ok(Some(message)),
        Err(_) if is_later_variant::<T>(frame) => Ok(None),
        Err(_) => Err(Malformed("not a message of this protocol")),
    }
}

/// Whether `T` is an enum, and `bytes` begin with the number of a variant that it does not have.
fn is_later_variant<T: DeserializeOwned>(bytes: &[u8]) -> bool {
    let mut variants = None;
    _ = T::deserialize(CountVariants(&mut variants));
    let number = postcard::from_bytes::<u32>(bytes).ok();
    number.zip(variants).is_some_and(|(number, variants)| number as usize >= variants)
}

/// Notes how many variants an enum has, and gives no value.
struct CountVariants<'a>(&'a mut Option<usize>);

impl<'de> Deserializer<'de> for CountVariants<'_> {
    type Error = postcard::Error;

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> postcard::Result<V::Value> {
        Err(postcard::Error::WontImplement)
    }

    fn deserialize_enum<V: Visitor<'de>>(self, _: &str, variants: &[&str], visitor: V) -> postcard::Result<V::Value> {
        *self.0 = Some(variants.len());
        self.deserialize_any(visitor)
    }

    serde::forward_to_deserialize_any! {
        bool i8 i16 i32 i64 u8 u16 u32 u64 f32 f64 char str string bytes byte_buf option unit unit_struct newtype_struct
        seq tuple tuple_struct map struct identifier ignored_any
    }
}

/// For a field that an earlier release does not send: `#[serde(with = "instep_wire::added")]`.
///
/// It is the type's default where the bytes end before it, and that default takes one byte. Only other such fields may
/// follow it in its frame or [`extensible`](crate::extensible) type.
pub mod added {
    use super::*;

    /// Writes the field.
    pub fn serialize<T: Serialize + Default + PartialEq, S: Serializer>(value: &T, out: S) -> Result<S::Ok, S::Error> {
        if out.is_human_readable() {
            return value.serialize(out);
        }
        Some(value).filter(|value| **value != T::default()).serialize(out)
    }

    /// Reads the field.
    pub fn deserialize<'de, T: Deserialize<'de> + Default, D: Deserializer<'de>>(input: D) -> Result<T, D::Error> {
        if input.is_human_readable() {
            return T::deserialize(input);
        }
        input.deserialize_tuple(2, Field(PhantomData))
    }

    struct Field<T>(PhantomData<T>);

    impl<'de, T: Deserialize<'de> + Default> Visitor<'de> for Field<T> {
        type Value = T;

        fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
            f.write_str("an added field")
        }

        fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<T, A::Error> {
            // Reading one byte can fail only because there is none.
            match parts.next_element::<u8>() {
                Ok(Some(1..)) => Ok(parts.next_element()?.unwrap_or_default()),
                _ => Ok(T::default()),
            }
        }
    }
}

/// Puts a type's length before it in messages, so that it can grow wherever it lies. Formats for people are not affected.
///
/// The type derives `Serialize` and `Deserialize` with `#[serde(remote = "Self")]`. An enum names the value that stands in
/// for the variants of later releases: `extensible!(Verdict, unknown = Verdict::Unavailable)`.
#[macro_export]
macro_rules! extensible {
    ($type:ty $(, unknown = $unknown:expr)?) => {
        impl $crate::Extensible for $type {
            fn write_fields<S: serde::Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
                Self::serialize(self, out)
            }

            fn read_fields<'de, D: serde::Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
                Self::deserialize(input)
            }

            $(fn unknown() -> Option<Self> {
                Some($unknown)
            })?
        }

        impl serde::Serialize for $type {
            fn serialize<S: serde::Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
                $crate::Extensible::write_framed(self, out)
            }
        }

        impl<'de> serde::Deserialize<'de> for $type {
            fn deserialize<D: serde::Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
                $crate::Extensible::read_framed(input)
            }
        }
    };
}

/// What [`extensible`](crate::extensible) implements.
#[doc(hidden)]
pub trait Extensible: Sized {
    fn write_fields<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error>;

    fn read_fields<'de, D: Deserializer<'de>>(input: D) -> Result<Self, D::Error>;

    fn unknown() -> Option<Self> {
        None
    }

    fn write_framed<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        if out.is_human_readable() {
            return self.write_fields(out);
        }
        // These are the bytes of a byte string, without a buffer for it.
        let fields = Fields(self);
        (crate::encoded_len(&fields), fields).serialize(out)
    }

    fn read_framed<'de, D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        if input.is_human_readable() {
            return Self::read_fields(input);
        }
        input.deserialize_newtype_struct("Extensible", Framed(PhantomData))
    }
}

/// An extensible value without its length.
struct Fields<T>(T);

impl<T: Extensible> Serialize for Fields<&T> {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        self.0.write_fields(out)
    }
}

impl<'de, T: Extensible> Deserialize<'de> for Fields<T> {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        T::read_fields(input).map(Self)
    }
}

struct Framed<T>(PhantomData<T>);

impl<'de, T: Extensible> Visitor<'de> for Framed<T> {
    type Value = T;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a value behind its length")
    }

    fn visit_newtype_struct<D: Deserializer<'de>>(self, input: D) -> Result<T, D::Error> {
        let known = read::<Fields<T>>(<&[u8]>::deserialize(input)?).map_err(de::Error::custom)?;
        known.map(|fields| fields.0).or_else(T::unknown).ok_or_else(|| de::Error::custom("an unknown variant"))
    }

    /// For a source that has values and no bytes, as that of the pinned samples does.
    fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<T, A::Error> {
        let fields = parts.next_element::<Fields<T>>()?;
        fields.map(|fields| fields.0).ok_or_else(|| de::Error::invalid_length(0, &self))
    }
}
