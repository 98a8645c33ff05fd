//! Reading a list from a request without letting its length decide the memory. An item of two bytes can take hundreds.

use std::{fmt, marker::PhantomData};

use serde::{
    Deserialize, Deserializer,
    de::{IgnoredAny, SeqAccess, Visitor},
};

/// The first `MOST` items of a list. Give one more than the limit, so that the route can tell and refuse a longer one.
pub fn list<'de, D: Deserializer<'de>, T: Deserialize<'de>, const MOST: usize>(input: D) -> Result<Vec<T>, D::Error> {
    input.deserialize_seq(First::<T, MOST>(PhantomData))
}

struct First<T, const MOST: usize>(PhantomData<T>);

impl<'de, T: Deserialize<'de>, const MOST: usize> Visitor<'de> for First<T, MOST> {
    type Value = Vec<T>;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a list")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut list: A) -> Result<Vec<T>, A::Error> {
        let items = std::iter::from_fn(|| list.next_element().transpose()).take(MOST).collect::<Result<Vec<_>, _>>()?;
        while items.len() == MOST && list.next_element::<IgnoredAny>()?.is_some() {}
        Ok(items)
    }
}
