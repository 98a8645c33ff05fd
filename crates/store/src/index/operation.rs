//! The body of a commit record: a flag, then operations.

use instep_model::codec::{Malformed, Reader, put_varint};

use super::TableId;
use crate::{
    Offset, plausible,
    table::{KEY_BYTES, shared_len},
};

/// The first byte of a record after which the stored catalog describes the stubs exactly.
pub const SETTLED: u8 = 1;
const CONTENT: u8 = 6;
const AMEND: u8 = 7;
/// The tables that can have a growing run, and the codes that add a slab to it.
const SLAB: [(TableId, u8); 2] = [(TableId::Stubs, 10), (TableId::Roots, 11)];
/// By table, the code that sets a key. One more removes it.
const SET: [u8; 4] = [0, 2, 4, 8];

pub enum Operation<'a> {
    /// Sets or removes a key.
    Put(TableId, &'a [u8], Option<&'a [u8]>),
    /// Changes the stub at a key by a difference.
    Amend(&'a [u8], &'a [u8]),
    /// Bytes of a type's content.
    Content(u64, Offset, &'a [u8]),
    /// Adds a slab to the growing run of stubs, or of skip records.
    Slab(TableId, &'a [u8]),
}

/// The operations of the commit being made.
#[derive(Debug, Default)]
pub struct Draft {
    pub bytes: Vec<u8>,
    last_key: Vec<u8>,
    /// If the last operation sets a stub, where its value begins, and how long that is.
    last_stub: Option<(usize, usize)>,
}

impl Draft {
    /// A history sets its stub once for each change. Only the last counts, so it takes the others' place. The draft never shrinks.
    pub fn push(&mut self, operation: Operation<'_>) {
        let (out, last_stub) = (&mut self.bytes, self.last_stub.take());
        let is_stub = matches!(operation, Operation::Put(TableId::Stubs, _, Some(_)));
        let replaced = |key, value: &[u8]| last_stub.filter(|(_, len)| key == self.last_key && value.len() >= *len);
        if let Operation::Put(TableId::Stubs, key, Some(value)) = operation
            && let Some((start, _)) = replaced(key, value)
        {
            out.truncate(start);
            put_counted(out, value);
            self.last_stub = Some((start, value.len()));
            return;
        }
        let mut put_key = |code: u8, key: &[u8]| {
            let shared = shared_len(&self.last_key, key);
            out.push(code);
            put_varint(out, shared as u64);
            put_counted(out, &key[shared..]);
            key.clone_into(&mut self.last_key);
        };
        let bytes = match operation {
            Operation::Put(table, key, value) => {
                put_key(SET[table as usize] + u8::from(value.is_none()), key);
                value
            }
            Operation::Amend(key, amendment) => {
                put_key(AMEND, key);
                Some(amendment)
            }
            Operation::Content(number, offset, bytes) => {
                out.push(CONTENT);
                put_varint(out, number);
                put_varint(out, offset);
                Some(bytes)
            }
            Operation::Slab(table, slab) => {
                out.push(SLAB.iter().find(|(of, _)| *of == table).expect("no other table grows").1);
                Some(slab)
            }
        };
        self.last_stub = bytes.filter(|_| is_stub).map(|value| (out.len(), value.len()));
        bytes.inspect(|bytes| put_counted(out, bytes));
    }

    /// Takes over the operations of another, whose first key depends on none before it.
    pub fn append(&mut self, other: &mut Self) {
        self.bytes.append(&mut other.bytes);
        other.last_stub = None;
        self.last_key.clear();
        self.last_stub = None;
    }

    pub fn clear(&mut self) {
        self.bytes.clear();
        self.bytes.shrink_to(256 << 10);
        self.last_key.clear();
        self.last_stub = None;
    }
}

pub fn put_counted(out: &mut Vec<u8>, bytes: &[u8]) {
    put_varint(out, bytes.len() as u64);
    out.extend_from_slice(bytes);
}

pub fn counted<'a>(input: &mut Reader<'a>) -> Result<&'a [u8], Malformed> {
    let len = input.count(1)?;
    input.slice(len)
}

/// Calls `each` with the operations in a record's body.
pub fn for_each(body: &[u8], mut each: impl FnMut(Operation<'_>) -> crate::Result<()>) -> crate::Result<()> {
    let (input, mut key) = (&mut Reader::new(body), Vec::new());
    input.byte()?;
    while !input.is_empty() {
        let code = input.byte()?;
        if code == CONTENT {
            each(Operation::Content(input.varint()?, plausible(input.varint()?)?, counted(input)?))?;
            continue;
        }
        if let Some(&(table, _)) = SLAB.iter().find(|(_, its)| *its == code) {
            each(Operation::Slab(table, counted(input)?))?;
            continue;
        }
        key.truncate(input.varint()? as usize);
        key.extend_from_slice(counted(input)?);
        if key.len() > KEY_BYTES {
            return Err(Malformed("a key is too long").into());
        }
        if code == AMEND {
            each(Operation::Amend(&key, counted(input)?))?;
            continue;
        }
        let table = TableId::ALL.into_iter().find(|table| SET[*table as usize] == code & !1);
        let table = table.ok_or(Malformed("unknown operation in a commit"))?;
        each(Operation::Put(table, &key, (code % 2 == 0).then(|| counted(input)).transpose()?))?;
    }
    Ok(())
}

#[test]
fn a_stub_that_is_set_again_at_once_is_logged_once() {
    use TableId::{Roots, Stubs};
    let long = "x".repeat(200);
    let first = [(Stubs, "a", "1"), (Stubs, "a", "2"), (Stubs, "a", &long)];
    let rest =
        [(Stubs, "a", "shorter"), (Roots, "a", "another table"), (Stubs, "a", "after that"), (Stubs, "ab", &long)];
    let (mut draft, mut logged) = (Draft::default(), Vec::new());
    for (table, key, value) in first.into_iter().chain(rest) {
        draft.push(Operation::Put(table, key.as_bytes(), Some(value.as_bytes())));
    }
    let note = |operation: Operation<'_>| {
        let Operation::Put(table, key, Some(value)) = operation else { unreachable!() };
        logged.push((table, key.to_vec(), value.to_vec()));
        Ok(())
    };
    for_each(&[&[0], &draft.bytes[..]].concat(), note).unwrap();
    let expected = [first[2]].into_iter().chain(rest).map(|(table, key, value)| (table, key.into(), value.into()));
    assert_eq!(logged, Vec::from_iter(expected));
}
