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
    exit::{code_of, failure},
    link::Turn,
    output::{Format, count, note, plain},
};

pub const EXAMPLES: &str = "\
Examples:
  instep select work_order signoff --space depot  join, and keep these two types
  instep select --add photo                       widen
  instep select --remove photo                    narrow, and free the disk
  instep select --on-demand photo                 take photos, and keep only the pinned ones
  instep select --all";

#[derive(Args)]
#[command(group = ArgGroup::new("choice"))]
#[command(group = ArgGroup::new("any").args(["types", "all", "none", "add", "remove", "on_demand"]).multiple(true).required(true))]
pub struct Select {
    /// The types to keep, most urgent first, in place of those kept so far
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
    /// Select these types object by object: the device can create their objects, and keeps and can change the pinned ones
    #[arg(long, value_name = "TYPE", num_args = 1.., conflicts_with = "all")]
    on_demand: Vec<String>,
}

impl Select {
    /// What these arguments make of the selection `before`.
    fn apply_to(self, before: Option<&Status>) -> Result<bodies::Select> {
        let is_edit = self.types.is_empty() && !self.all && !self.none;
        let before = before.filter(|_| is_edit);
        let old_on_demand = before.iter().flat_map(|before| &before.on_demand);
        let still_on_demand = old_on_demand.filter(|name| !self.add.contains(name) && !self.remove.contains(name));
        let on_demand = still_on_demand.chain(&self.on_demand).cloned().collect();
        let stays = |name: &&String| !self.remove.contains(name) && !self.on_demand.contains(name);
        let types = match before.map(|before| &before.types) {
            None if self.all => Types::All(AllTypes::All),
            None => Types::Only([self.types, self.add].concat()),
            Some(Types::Only(names)) => Types::Only(names.iter().filter(stays).chain(&self.add).cloned().collect()),
            Some(all) if self.remove.is_empty() && self.on_demand.is_empty() => all.clone(),
            Some(_) => return Err(failure(Code::Invalid, "every type is selected; name the ones to keep instead")),
        };
        Ok(bodies::Select { types, on_demand })
    }
}

impl Action for Select {
    const JOINS: bool = true;

    fn run(self, space: &Space, format: Format) -> Result<()> {
        if let Some(name) = self.types.iter().chain(&self.add).chain(&self.on_demand).find(|name| name.contains(',')) {
            note(format_args!("warning: {name:?} is taken as one type; put spaces between types"));
        }
        let named: Vec<_> =
            self.types.iter().chain(&self.add).chain(&self.remove).chain(&self.on_demand).cloned().collect();
        let _turn = space.client.link.take_turn(Turn::Select)?;
        let before = match space.status() {
            Err(error) if code_of(&error) == Some(Code::NotFound) => None,
            status => Some(status?),
        };
        let selection = self.apply_to(before.as_ref())?;
        let status: Status = space.client.write_json(space.request(Method::PUT, ""), &selection)?;
        warn_of_unknown_types(&named, &status, true);
        for (ty, counts) in before.iter().flat_map(|before| &before.by_type) {
            let dropped = counts.present.saturating_sub(status.by_type.get(ty).map_or(0, |now| now.present));
            if dropped > 0 && !status.types.contains(ty) {
                note(format_args!("no longer keeping {} of type {ty:?}", count(dropped, "object")));
            }
        }
        if !space.client.link.is_run() && (status.pending > 0 || !status.index_complete) {
            note("`instep sync` fetches the content");
        }
        format.print(&status, format_args!("selected: {}", describe_types(&status)))
    }
}

/// A type may be selected before its first object is written, but a name that the space lacks is more often misspelt.
/// Unless that `is_news`, it is only said of a name that is much like a type which is not selected.
pub fn warn_of_unknown_types(names: &[String], status: &Status, is_news: bool) {
    if status.by_type.is_empty() {
        return;
    }
    let so_far = if status.index_complete { "" } else { " so far" };
    for name in names.iter().filter(|name| !status.by_type.contains_key(*name)) {
        let likeness = |ty: &&String| strsim::jaro(&ty.to_lowercase(), &name.to_lowercase());
        let nearest = status.by_type.keys().max_by(|one, other| likeness(one).total_cmp(&likeness(other)));
        let meant = nearest.filter(|ty| likeness(ty) > 0.8);
        if is_news || meant.is_some_and(|ty| !names.contains(ty)) {
            let hint = meant.map_or(String::new(), |ty| format!("; did you mean {ty:?}?"));
            note(format_args!("warning: the space has no type {name:?}{so_far}{hint}"));
        }
    }
}

#[derive(Args)]
pub struct Leave {}

impl Action for Leave {
    fn run(self, space: &Space, format: Format) -> Result<()> {
        let _turn = space.client.link.take_turn(Turn::Select)?;
        let Status { id, name, .. } = space.status()?;
        space.client.remove(space.request(Method::DELETE, ""))?;
        let name = name.unwrap_or_else(|| id.to_string());
        format.print(&bodies::Resolved { id: id.to_string() }, format_args!("left {}", plain(&name)))
    }
}
