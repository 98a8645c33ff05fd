//! `instep changed`, of one space or of all.

use std::collections::HashSet;

use anyhow::Result;
use clap::Args;
use instep_api::{
    bodies::{self, ChangedInSpace, ChangedInSpaces, ChangedObjects, State},
    limits::{self, PAGE_ITEMS},
};
use ureq::http::Method;

use super::{
    Action, OnSpace, Space,
    lists::{Ending, Listing},
};
use crate::{
    link::{Client, Request},
    output::{Format, plain, print},
};

pub const EXAMPLES: &str = "\
Examples:
  instep changed --json
  instep changed --after CURSOR
  instep changed --all-spaces --values --follow --json  a line for each page, with its cursor";

#[derive(Args)]
pub struct Changed {
    /// The cursor that an earlier run gave [default: list all kept objects]
    #[arg(long, value_name = "CURSOR")]
    after: Option<String>,
    /// List all the device's spaces together, under one cursor
    #[arg(long)]
    all_spaces: bool,
    /// With --all-spaces: only objects of this type
    #[arg(long = "type", short, value_name = "TYPE", requires = "all_spaces")]
    ty: Option<String>,
    /// With --all-spaces: print each object's value too
    #[arg(long, requires = "all_spaces")]
    values: bool,
    /// With --all-spaces: go on printing changes as they come, until interrupted
    #[arg(long, requires = "all_spaces")]
    follow: bool,
}

impl OnSpace<Changed> {
    pub(super) fn run_on_one_or_all(self) -> Result<()> {
        if !self.action.all_spaces {
            return self.run();
        }
        let Self { action, format, target } = self;
        target.with_device::<Changed>(action.follow, |client| {
            if action.follow { action.follow(client, format) } else { action.list_all(client, format) }
        })
    }
}

impl Action for Changed {
    const OFFLINE: bool = true;

    fn run(mut self, space: &Space, format: Format) -> Result<()> {
        let mut listing = Listing::new(format, "objects");
        loop {
            let request = space.get("/changed").query_if("after", self.after).query("limit", PAGE_ITEMS);
            let ChangedObjects { objects, next } = space.client.call(request)?;
            listing.add(&objects, describe)?;
            if objects.len() < PAGE_ITEMS {
                return listing.finish_at(Some(&next), None);
            }
            self.after = Some(next);
        }
    }
}

impl Changed {
    fn next_page(&mut self, client: &Client) -> Result<ChangedInSpaces> {
        let request = Request::new(Method::GET, "changed")
            .query_if("after", self.after.as_ref())
            .query_if("type", self.ty.as_ref())
            .query_if("with", self.values.then_some("value"))
            .query_if("timeout_ms", self.follow.then_some(limits::DEFAULT_WAIT.as_millis()));
        let page: ChangedInSpaces = client.call(request.query("limit", PAGE_ITEMS))?;
        self.after = Some(page.next.clone());
        Ok(page)
    }

    fn list_all(mut self, client: &Client, format: Format) -> Result<()> {
        let (mut listing, mut left) = (Listing::new(format, "objects"), Vec::new());
        let mut listed = HashSet::new();
        loop {
            let before = self.after.clone();
            let page = self.next_page(client)?;
            // A reader of the JSON applies `left` first, and would then put those objects back.
            if format.json && page.left.iter().any(|space| listed.contains(space)) {
                return listing.finish_at(before.as_deref(), Some(Ending { left: &left, more: true }));
            }
            listed.extend(page.objects.iter().map(|object| object.space));
            if !format.json {
                listing.add(&page.left, |space| format!("left {space}"))?;
            }
            listing.add(&page.objects, describe_with_space)?;
            left.extend(page.left);
            if !page.more {
                return listing.finish_at(Some(&page.next), Some(Ending { left: &left, more: false }));
            }
        }
    }

    fn follow(mut self, client: &Client, format: Format) -> Result<()> {
        loop {
            let before = self.after.clone();
            let page = self.next_page(client)?;
            if self.after == before {
                continue;
            }
            if format.json {
                print(serde_json::to_string(&page)?)?;
            } else {
                let mut listing = Listing::new(format, "objects");
                listing.add(&page.left, |space| format!("left {space}"))?;
                listing.add(&page.objects, describe_with_space)?;
                listing.finish_at(Some(&page.next), None)?;
            }
        }
    }
}

fn describe(object: &bodies::Changed) -> String {
    let mark = if object.erased {
        "  (erased)"
    } else if object.gone {
        "  (gone)"
    } else if object.deleted {
        "  (deleted)"
    } else {
        ""
    };
    format!("{}  {}{mark}", object.id, object.ty)
}

fn describe_with_space(ChangedInSpace { space, changed, state, value, .. }: &ChangedInSpace) -> String {
    let mark = if *state == Some(State::Pending) { "  (pending)" } else { "" };
    let value = value.as_ref().map_or(String::new(), |value| format!("  {}", plain(&value.0)));
    format!("{space}  {}{mark}{value}", describe(changed))
}
