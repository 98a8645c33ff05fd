//! Pins the bytes of a format, and the order of a crate's modules, so that a test fails when they change by accident.
//!
//! The samples are made from the types themselves, so no variant or field can be forgotten. The crate is for tests, and
//! depends on no other of instep's.

mod invent;
mod sources;

use std::{collections::BTreeSet, fmt::Debug, fs};

use serde::{Serialize, de::DeserializeOwned};

use crate::invent::Inventor;
pub use crate::sources::Sources;

/// The samples of some types, as text.
#[derive(Default)]
pub struct Golden {
    text: String,
    /// The variants that some sample has, each with the name of its enum.
    covered: BTreeSet<(&'static str, &'static str)>,
}

impl Golden {
    /// Adds samples of `T`, until each variant of each enum in it has occurred. Every option is set and every list has one
    /// item, and each sample must read back as it was written.
    pub fn add<T: Serialize + DeserializeOwned + Debug>(mut self) -> Self {
        let mut first = 0;
        loop {
            let mut inventor = Inventor::new(&mut self.covered, first);
            match T::deserialize(&mut inventor) {
                Ok(sample) => {
                    let bytes = postcard::to_stdvec(&sample).expect("a sample can be encoded");
                    let read: T = postcard::from_bytes(&bytes).expect("a sample can be decoded");
                    assert_eq!(format!("{read:?}"), format!("{sample:?}"));
                    self.text += &format!("{sample:?}\n  {}\n", hex::encode(bytes));
                }
                Err(error) => self.text += &format!("{:?}\n  has no sample: {error}\n", inventor.path),
            }
            if !inventor.has_more {
                first += 1;
            }
            if first >= inventor.first_variants {
                return self;
            }
        }
    }

    /// [`Golden::add`] for the type of a field, under a `title`.
    pub fn add_field<W, T: Serialize + DeserializeOwned + Debug>(mut self, title: &str, _: fn(&W) -> &T) -> Self {
        self.text += &format!("# {title}\n");
        self.add::<T>()
    }

    /// Panics unless the file at `path` has these samples. With `INSTEP_PIN=1` it writes them there.
    pub fn check(self, path: &str) {
        if std::env::var_os("INSTEP_PIN").is_some() {
            fs::write(path, &self.text).expect("the samples can be written");
        }
        let pinned = fs::read_to_string(path).unwrap_or_default();
        let difference = pinned.lines().zip(self.text.lines()).find(|(pinned, now)| pinned != now);
        assert!(
            pinned == self.text,
            "a format is not as {path} has it: {difference:#?}\nIf the change keeps to the rules in docs/internals/wire-format.md, \
             run this test with INSTEP_PIN=1 and check the file's difference."
        );
    }
}
