//! Making an object again, as an export has it.

use instep_model::{Name, Origin, Root, TypeName};
use instep_replica::Target;

use crate::{
    Content, Error, Host, Result, Space, Written,
    write::{Start, Write},
};

/// How a later import knows an object that has been brought back.
#[doc(hidden)]
pub enum Identity {
    /// It stands for the objects with this origin.
    Origin(Origin),
    /// It has this name. Its first content is its row, and the others are edits.
    Name(Name),
}

impl<H: Host> Space<'_, H> {
    /// Starts an object with all its `contents`, as one batch. It fails if the device holds an object of that name.
    pub async fn bring_back(self, ty: TypeName, identity: Identity, contents: Vec<Content<'_>>) -> Result<Written> {
        if contents.is_empty() {
            return Err(Error::Invalid("an object needs JSON or bytes".into()));
        }
        let space = self.id;
        let (named, start) = match identity {
            Identity::Origin(origin) => (None, Start::InPlaceOf(origin)),
            Identity::Name(name) => (Some(Root::named(space, ty.clone(), &name).id()), Start::Put(space, name)),
        };
        let batch = self.stage(None, [Write { target: Target::Create(ty.clone()), contents, start }]).await?;
        let written = self
            .commit(|replica, now| {
                if replica.entries(space, &ty, named.as_slice())?.iter().flatten().any(|it| !it.held_heads.is_empty()) {
                    return Ok((replica.make_durable(now), Vec::new()));
                }
                batch.commit(replica, now)
            })
            .await?;
        written.into_iter().next().ok_or_else(|| Error::NotHeld("an object with its name has just come".into()))
    }
}
