//! Objects whose ids follow from their names.

use std::{collections::HashMap, fmt::Display, io::Read};

use instep_model::{Name, Root, TreeId, TypeName};
use instep_replica::{Put, Puts};

use crate::{ChangeInfo, Entry, Error, Result, Space, Written, batch::Batch};

/// How often a batch is prepared again because one of its new objects has just come from elsewhere.
const TRIES: usize = 8;

/// # Named objects
impl Space {
    /// The id of the object with this type and name. It is the same on every device, whether or not the object exists.
    pub fn named_id(&self, ty: &str, name: &str) -> Result<TreeId> {
        Ok(Root::named(self.id(), ty.parse()?, &parse_name(name)?).id())
    }

    /// Starts or updates the object with this type and name. `row` is a JSON object.
    ///
    /// It writes only the fields that differ from the earlier puts that this device holds, and removes those that the row
    /// has lost. So putting a row again undoes no edit, and writes nothing: it gives the last put.
    pub fn put_named(&self, ty: &str, name: &str, row: &(impl Display + ?Sized)) -> Result<Written> {
        Ok(self.put_all_named(ty, &[(name, row)])?.remove(0))
    }

    /// [`Space::put_named`] for each name and row, as one [batch](Space::batch). Of rows with one name, the last counts.
    pub fn put_all_named(&self, ty: &str, rows: &[(impl AsRef<str>, impl Display)]) -> Result<Vec<Written>> {
        let ty: TypeName = ty.parse()?;
        let names = rows.iter().map(|(name, _)| parse_name(name.as_ref())).collect::<Result<Vec<_>>>()?;
        let last_places = HashMap::<_, _>::from_iter(names.iter().zip(0..));
        let lasts = names.iter().zip(rows).enumerate().filter(|(at, (name, _))| last_places[name] == *at);
        let lasts = Vec::from_iter(lasts.map(|(_, (name, (_, row)))| (name, row.to_string())));
        for _ in 0..TRIES {
            if let Some(written) = self.try_puts(&ty, &lasts)? {
                return Ok(names.iter().map(|name| written[name].clone()).collect());
            }
        }
        Err(Error::NotHeld("objects with these names keep arriving; try again after a sync".into()))
    }

    /// Gives `None`, and writes nothing, if an object that it would start has come meanwhile.
    fn try_puts<'a>(&self, ty: &TypeName, rows: &[(&'a Name, String)]) -> Result<Option<HashMap<&'a Name, Written>>> {
        let (driver, space) = (&*self.driver, self.id());
        driver.ensure_writable()?;
        let (mut batch, mut written) = (Batch::new(driver, space), HashMap::new());
        let (mut changed, mut new) = (Vec::new(), Vec::new());
        for (name, row) in rows {
            let object = Root::named(space, ty.clone(), name).id();
            let is_new = !is_held(&driver.read(|replica| replica.entries(space, ty, &[object]))?[0]);
            let earlier = if is_new { Puts::default() } else { self.puts_of(object)? };
            if row.len() > instep_model::limits::INLINE_PAYLOAD_BYTES {
                batch.expect_large_payload()?;
            }
            match driver.stager.put((space, ty, name), row.as_bytes(), earlier)? {
                Put::Same(last) => _ = written.insert(*name, (&last).into()),
                Put::Write(staged) => {
                    batch.push(staged)?;
                    changed.push(*name);
                    new.extend(is_new.then_some(object));
                }
            }
        }
        if changed.is_empty() {
            // The last put may still be waiting for its fsync.
            return driver.make_durable().map(|()| Some(written));
        }
        let batch = batch.close()?;
        let made = driver.write(|replica, now| {
            if replica.entries(space, ty, &new)?.iter().any(is_held) {
                return Ok((replica.make_durable(now), None));
            }
            batch.commit(replica, now).map(|(commit, made)| (commit, Some(made)))
        })?;
        Ok(made.map(|made| changed.into_iter().zip(made).chain(written).collect()))
    }

    fn puts_of(&self, object: TreeId) -> Result<Puts> {
        let history = self.history(object, Some(object.as_change()), usize::MAX)?;
        Puts::of(object, &history.items, |change: &ChangeInfo| {
            let mut bytes = Vec::new();
            self.payload(object, change.id)?.read_to_end(&mut bytes)?;
            Ok(bytes.into())
        })
    }
}

fn is_held(entry: &Option<Entry>) -> bool {
    entry.as_ref().is_some_and(|entry| !entry.held_heads.is_empty())
}

fn parse_name(name: &str) -> Result<Name> {
    name.parse().map_err(|error: instep_model::InvalidName| Error::Invalid(error.to_string()))
}
