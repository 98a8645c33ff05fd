//! A deserializer that makes its values up. Numbers count upwards, so that no two fields look alike.

use std::collections::BTreeSet;

use serde::de::{
    DeserializeSeed, Deserializer, EnumAccess, IntoDeserializer, MapAccess, SeqAccess, VariantAccess, Visitor,
    value::Error,
};

type Names = &'static [&'static str];

pub(crate) struct Inventor<'a> {
    covered: &'a mut BTreeSet<(&'static str, &'static str)>,
    count: u8,
    /// Which variant to take of the first enum that is met, and how many that has.
    first: usize,
    pub first_variants: usize,
    /// The variants taken.
    pub path: Vec<&'static str>,
    /// Whether a later enum has a variant that no sample has had.
    pub has_more: bool,
}

impl<'a> Inventor<'a> {
    pub fn new(covered: &'a mut BTreeSet<(&'static str, &'static str)>, first: usize) -> Self {
        Self { covered, count: 0, first, first_variants: 0, path: Vec::new(), has_more: false }
    }

    /// From 1 to 127, which fits every type of number.
    fn next(&mut self) -> u8 {
        self.count = self.count % 127 + 1;
        self.count
    }

    fn choose(&mut self, name: &'static str, variants: Names) -> usize {
        let chosen = if self.path.is_empty() {
            self.first_variants = variants.len();
            self.first
        } else {
            let mut left = (0..variants.len()).filter(|at| !self.covered.contains(&(name, variants[*at])));
            let chosen = left.next();
            self.has_more |= left.next().is_some();
            chosen.unwrap_or(0)
        };
        self.covered.insert((name, variants[chosen]));
        self.path.push(variants[chosen]);
        chosen
    }
}

impl<'de> Deserializer<'de> for &mut Inventor<'_> {
    type Error = Error;

    fn is_human_readable(&self) -> bool {
        false
    }

    /// Only numbers come here. They are large enough to show a fixed width from a varying one.
    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_u16(128 + u16::from(self.next()))
    }

    serde::forward_to_deserialize_any! { i8 i16 i32 i64 u16 u32 u64 f32 f64 char identifier ignored_any }

    fn deserialize_u8<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_u8(self.next())
    }

    fn deserialize_bool<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_bool(self.next() % 2 == 1)
    }

    fn deserialize_str<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_string(format!("s{}", self.next()))
    }

    fn deserialize_string<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_str(visitor)
    }

    fn deserialize_bytes<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_byte_buf(vec![self.next()])
    }

    fn deserialize_byte_buf<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_bytes(visitor)
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_some(self)
    }

    fn deserialize_unit<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_unit()
    }

    fn deserialize_unit_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_unit()
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_tuple(1, visitor)
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_tuple(1, visitor)
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, len: usize, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_seq(Items { inventor: self, left: len })
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(self, _: &str, len: usize, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_tuple(len, visitor)
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_map(Items { inventor: self, left: 1 })
    }

    fn deserialize_struct<V: Visitor<'de>>(self, _: &str, fields: Names, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_tuple(fields.len(), visitor)
    }

    fn deserialize_enum<V: Visitor<'de>>(self, name: &'static str, all: Names, visitor: V) -> Result<V::Value, Error> {
        let number = self.choose(name, all) as u32;
        visitor.visit_enum(Variant { inventor: self, number })
    }
}

struct Items<'a, 'b> {
    inventor: &'a mut Inventor<'b>,
    left: usize,
}

impl<'de> SeqAccess<'de> for Items<'_, '_> {
    type Error = Error;

    fn next_element_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<Option<T::Value>, Error> {
        let Some(left) = self.left.checked_sub(1) else { return Ok(None) };
        self.left = left;
        seed.deserialize(&mut *self.inventor).map(Some)
    }
}

impl<'de> MapAccess<'de> for Items<'_, '_> {
    type Error = Error;

    fn next_key_seed<K: DeserializeSeed<'de>>(&mut self, seed: K) -> Result<Option<K::Value>, Error> {
        self.next_element_seed(seed)
    }

    fn next_value_seed<V: DeserializeSeed<'de>>(&mut self, seed: V) -> Result<V::Value, Error> {
        seed.deserialize(&mut *self.inventor)
    }
}

struct Variant<'a, 'b> {
    inventor: &'a mut Inventor<'b>,
    number: u32,
}

impl<'de> EnumAccess<'de> for Variant<'_, '_> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<V: DeserializeSeed<'de>>(self, seed: V) -> Result<(V::Value, Self), Error> {
        Ok((seed.deserialize(self.number.into_deserializer())?, self))
    }
}

impl<'de> VariantAccess<'de> for Variant<'_, '_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<T: DeserializeSeed<'de>>(self, seed: T) -> Result<T::Value, Error> {
        seed.deserialize(self.inventor)
    }

    fn tuple_variant<V: Visitor<'de>>(self, len: usize, visitor: V) -> Result<V::Value, Error> {
        self.inventor.deserialize_tuple(len, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(self, fields: Names, visitor: V) -> Result<V::Value, Error> {
        self.inventor.deserialize_tuple(fields.len(), visitor)
    }
}
