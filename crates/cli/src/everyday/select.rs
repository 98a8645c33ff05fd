//! `instep select` and `instep leave`.

use anyhow::Result;
use clap::{ArgGroup, Args};
use instep_api::{
    Code,
    bodies::{self, AllTypes, Status, Types},
};
use ureq::http::Method;

use super::{Action, Space, sync::describe_types};
use crate::{
    exit::failure,
    output::{Format, note, plain},
};

pub const EXAMPLES: &str = "\
Examples:
  instep select workorder signoff --space depot   join, and keep these two types
  instep select --add photo                       widen
  instep select --remove photo                    narrow, and free the disk
  instep select --all";

#[derive(Args)]
#[command(group = ArgGroup::new("choice").required(true))]
pub struct Select {
    /// The types to keep, in place of those kept so far
    #[arg(value_name = "TYPE", group = "choice")]
    types: Vec<String>,
    /// Keep every type, future ones included
    #[arg(long, group = "choice")]
    all: bool,
    /// Keep no content, only heads
    #[arg(long, group = "choice")]
    none: bool,
    /// Keep these types too
    #[arg(long, value_name = "TYPE", num_args = 1.., group = "choice")]
    add: Vec<String>,
    /// Stop keeping these types
    #[arg(long, value_name = "TYPE", num_args = 1.., group = "choice")]
    remove: Vec<String>,
}

impl Action for Select {
    const JOINS: bool = true;

    fn run(self, space: &Space, format: Format) -> Result<()> {
        if let Some(name) = self.types.iter().chain(&self.add).find(|name| name.contains(',')) {
            note(format_args!("warning: {name:?} is taken as one type; put spaces between types"));
        }
        let is_edit = !(self.add.is_empty() && self.remove.is_empty());
        let start = match () {
            () if self.all => Types::All(AllTypes::All),
            () if is_edit && space.joined => space.status()?.types,
            () => Types::Only(self.types),
        };
        let types = match start {
            Types::Only(names) => {
                Types::Only(names.into_iter().chain(self.add).filter(|name| !self.remove.contains(name)).collect())
            }
            all if self.remove.is_empty() => all,
            _ => return Err(failure(Code::Invalid, "every type is selected; name the ones to keep instead")),
        };
        let status: Status = space.client.write_json(space.request(Method::PUT, ""), &bodies::Select { types })?;
        if !space.client.link.is_run() && (status.pending > 0 || !status.index_complete) {
            note("`instep sync` fetches the content");
        }
        format.print(&status, format_args!("selected: {}", describe_types(&status.types)))
    }
}

#[derive(Args)]
pub struct Leave {}

impl Action for Leave {
    fn run(self, space: &Space, format: Format) -> Result<()> {
        let Status { id, name, .. } = space.status()?;
        space.client.open(space.request(Method::DELETE, ""))?;
        let name = name.unwrap_or_else(|| id.to_string());
        format.print(&bodies::Resolved { id: id.to_string() }, format_args!("left {}", plain(&name)))
    }
}
