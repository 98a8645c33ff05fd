//! Where in a payload the next symbol stands, which picks the table for it.

use super::lexemes::is_alphanumeric;

/// A field, and a step within its value.
///
/// A step's top three bits count the separators so far, and the others the bytes since the last. So each digit of a time, a
/// decimal or a UUID has a table of its own. All words of a text lead to one step, and all spaces after them to another.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub(super) struct Context {
    /// Zero where the field is not known.
    pub field: u16,
    pub step: u8,
}

/// What a token does to the context.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub(super) enum Role {
    /// It is a word, or a whole value.
    Word,
    /// It is glue between two values of one field.
    Between,
    /// It is glue that leads into this field.
    Into(u16),
}

impl Context {
    /// The context with this [place](Self::place).
    pub fn at(place: usize) -> Self {
        Self { field: (place >> 8) as u16, step: place as u8 }
    }

    pub fn place(self) -> usize {
        usize::from(self.field) << 8 | usize::from(self.step)
    }

    #[inline]
    pub fn after_byte(self, byte: u8) -> Self {
        let (separators, bytes) = (self.step >> 5, self.step & 31);
        let step =
            if is_alphanumeric(byte) { separators << 5 | (bytes + 1).min(30) } else { (separators + 1).min(7) << 5 };
        Self { step, ..self }
    }

    #[inline]
    pub fn after_token(self, role: Role) -> Self {
        match role {
            Role::Word => Self { step: u8::MAX, ..self },
            Role::Between => Self { step: 0, ..self },
            Role::Into(field) => Self { field, step: 0 },
        }
    }
}
