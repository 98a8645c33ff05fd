//! Puts of named objects.

use std::io::Read;

use bytes::Bytes;
use instep_model::{Root, TreeId};
use instep_replica::{Commit, Edit, Error, Put, Puts, Replica, Result, Staged, Written};

use crate::{Tablet, World, app::type_name};

impl World {
    /// The id of a named object.
    pub fn named_id(&self, tablet: Tablet, ty: &str, name: &str) -> TreeId {
        Root::named(tablet.space, type_name(ty), &name.parse().expect("a name")).id()
    }

    /// Puts a small `row` under a name, as the library does if the object has only just become pending, or is not.
    /// Gives `None` if that writes nothing.
    pub fn put_named(&mut self, tablet: Tablet, ty: &str, name: &str, row: &str) -> Result<Option<Written>> {
        let (object, replica) = (self.named_id(tablet, ty, name), self.replica(tablet));
        let (ty, name) = (type_name(ty), name.parse().expect("a name"));
        let mut earlier = Puts::default();
        if replica.entries(tablet.space, &ty, &[object])?[0].as_ref().is_some_and(|entry| !entry.held_heads.is_empty())
        {
            let history = replica.history(tablet.space, object, Some(object.as_change()), usize::MAX)?;
            earlier = Puts::of::<Error>(object, &history.items, |_| panic!("a row is small"))?;
        }
        let (heads, time_ms) = (earlier.heads().clone(), self.time_ms(tablet));
        let edit = match replica.stager().put((tablet.space, &ty, &name), row.as_bytes(), earlier)? {
            Put::Write(Staged { target, mut contents }) => Edit { target, content: contents.remove(0) },
            Put::Same(_) => {
                self.call(tablet, |replica, now| {
                    replica.write_puts(tablet.space, vec![(object, heads)], (None, Vec::new()), time_ms, now)
                })?;
                return Ok(None);
            }
            Put::Deleted(_) => return Ok(None),
        };
        let made = self.call(tablet, |replica, now| {
            let (commit, mut written) = replica.write(tablet.space, vec![edit], time_ms, now)?;
            with_payload(replica, tablet, commit, written.remove(0))
        });
        self.record.puts.insert(object);
        self.note_write(tablet, &ty, made).map(Some)
    }

    /// Records a change that a device has written by itself.
    pub(crate) fn note_empty_put(&mut self, tablet: Tablet, commit: Commit, written: Written) {
        let ty = self.record.trees[&written.object].ty.clone();
        let made = with_payload(self.replica(tablet), tablet, commit, written);
        self.note_write(tablet, &ty, made).expect("a change that has just been written can be read");
    }
}

fn with_payload(
    replica: &Replica,
    tablet: Tablet,
    commit: Commit,
    written: Written,
) -> Result<(Commit, Written, Bytes)> {
    let payload = payload_of(replica, tablet, &written)?;
    Ok((commit, written, payload))
}

pub(crate) fn payload_of(replica: &Replica, tablet: Tablet, written: &Written) -> Result<Bytes> {
    let mut payload = Vec::new();
    replica.payload(tablet.space, written.object, written.change)?.read_to_end(&mut payload)?;
    Ok(payload.into())
}
