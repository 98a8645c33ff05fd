//! `instep space erase`.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use clap::Args;
use instep_api::{Code, as_utf8};
use instep_backup::Intent;
use instep_model::{Name, Role, Root, SECRET_MARK, SpaceId, TreeId, TypeName};
use instep_net::FoundObject;

use super::journal::deletions::Deleting;
use super::space::{Access, in_space, space_id};
use crate::exit::{bad_input, failure};
use crate::output::{count, is_answered_yes, note};
use crate::transfer::open_input;

#[derive(Args)]
pub struct Erase {
    /// The space's name, or its whole id
    space: String,
    /// The objects' whole ids, as `instep ls` prints them
    #[arg(value_name = "OBJECT", required_unless_present = "from")]
    objects: Vec<String>,
    /// Read the objects from a file, one on each line; `-` is standard input, and needs --yes
    #[arg(long, value_name = "FILE")]
    from: Option<PathBuf>,
    /// The objects are given by their names, in this type
    #[arg(long, value_name = "TYPE")]
    named: Option<TypeName>,
    /// Do not ask first
    #[arg(long)]
    yes: bool,
    #[command(flatten)]
    access: Access,
}

impl Erase {
    pub async fn run(self) -> Result<()> {
        let client = self.access.client()?;
        let space = space_id(&client, &self.space);
        let given = self.read_objects(space)?;
        let members = client.members_among(space, &[client.id()]).await.map_err(in_space(&self.space))?;
        ensure!(
            client.id() == client.map().admin || members.role(&client.id()) == Some(Role::Admin),
            failure(Code::NotPermitted, "nothing was erased: only the space's admins erase objects")
        );
        let found =
            client.find_objects(space, &given.keys().copied().collect()).await.map_err(in_space(&self.space))?;
        let unknown = Vec::from_iter(given.iter().filter(|(object, _)| !found.contains_key(object)));
        if let Some((_, first)) = unknown.first() {
            let message =
                format!("nothing was erased: the space lacks {} of the objects, such as {first:?}", unknown.len());
            return Err(failure(Code::NotFound, message));
        }
        let live = Vec::from_iter(found.values().filter(|object| !object.is_erased));
        let name = members.name().unwrap_or(&self.space);
        if !live.is_empty() && !self.yes {
            confirm(name, &live)?;
        }
        // A run that was cut short may have erased the others.
        let all = Intent::Erase(found.values().map(|object| object.root.clone()).collect());
        let deleting = Deleting::begin(self.access.journal(&client), &client, space, name, all).await?;
        let roots = Vec::from_iter(live.iter().map(|object| object.root.clone()));
        client.erase(space, &roots).await.map_err(in_space(&self.space))?;
        deleting.confirm()?;
        if live.len() < found.len() {
            note(format_args!("{} had been erased already", count((found.len() - live.len()) as u64, "object")));
        }
        note(format_args!(
            "erased {}; nodes and devices wipe their files in the background",
            count(live.len() as u64, "object")
        ));
        Ok(())
    }

    /// Each with the text that stands for it.
    fn read_objects(&self, space: SpaceId) -> Result<BTreeMap<TreeId, String>> {
        let listed = match &self.from {
            None => String::new(),
            Some(path) => {
                let text = io::read_to_string(as_utf8(open_input(path)?));
                text.map_err(|error| bad_input(format!("nothing was erased: cannot read {}: {error}", path.display())))?
            }
        };
        let mut objects = BTreeMap::new();
        for text in self.objects.iter().map(String::as_str).chain(listed.lines().filter(|line| !line.trim().is_empty()))
        {
            ensure!(!text.contains(SECRET_MARK), bad_input("nothing was erased: that is a secret, and no object"));
            let id = match &self.named {
                Some(ty) => {
                    text.parse::<Name>().map(|name| Root::named(space, ty.clone(), &name).id()).map_err(|_| "a name")
                }
                None => text.trim().parse().map_err(|_| "an object's whole id"),
            };
            objects.insert(
                id.map_err(|what| bad_input(format!("nothing was erased: {text:?} is not {what}")))?,
                text.into(),
            );
        }
        ensure!(!objects.is_empty(), bad_input("nothing was erased: the list is empty"));
        Ok(objects)
    }
}

fn confirm(space: &str, objects: &[&FoundObject]) -> Result<()> {
    for ty in BTreeSet::from_iter(objects.iter().map(|object| object.root.ty.plain())) {
        let of_type = objects.iter().filter(|object| object.root.ty.plain() == ty).count();
        note(format_args!("{} of type {ty}", count(of_type as u64, "object")));
    }
    note(format_args!("Erasing that from space {space:?} cannot be undone. Go on? [y/N]"));
    ensure!(is_answered_yes()?, bad_input("nothing was erased: answer y, or give --yes"));
    Ok(())
}
