//! Puts of named objects.

use instep_model::{Root, TreeId};
use instep_replica::{Edit, Error, Put, Puts, Result, Staged, Written};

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
        let Put::Write(Staged { target, mut contents }) =
            replica.stager().put((tablet.space, &ty, &name), row.as_bytes(), earlier)?
        else {
            return Ok(None);
        };
        let (edit, time_ms) = (Edit { target, content: contents.remove(0) }, self.time_ms(tablet));
        let made = self.call(tablet, |replica, now| {
            let (commit, mut written) = replica.write(tablet.space, vec![edit], time_ms, now)?;
            let written = written.remove(0);
            let mut payload = Vec::new();
            std::io::Read::read_to_end(&mut replica.payload(tablet.space, object, written.change)?, &mut payload)?;
            Ok((commit, written, payload.into()))
        });
        self.note_write(tablet, &ty, made).map(Some)
    }
}
