//! All objects of some types, or an error. An export must leave none out, and an import must not take one for new.

use anyhow::{Result, ensure};
use instep_api::{
    Code, MOMENT_HEADER,
    bodies::{Content, Contents, State, Status},
};

use crate::{
    everyday::Space,
    exit::failure,
    output::{count, object_bar},
    signals,
};

const INCOMPLETE: &str = "the index is not complete, so objects may be missing";

/// Objects that were all present when this was made.
pub struct Holdings<'a> {
    pub space: &'a Space,
    /// Each with the number of its objects.
    types: Vec<(&'a str, u64)>,
    /// The types of which the objects count that happen to be present.
    on_demand: &'a [String],
    needs_index: bool,
    /// Names this reading to the device, so that no page has a later one of its batches.
    moment: u64,
}

/// No sync, selection or pin brings in a type that the device may not read.
pub fn ensure_readable(status: &Status, ty: &str) -> Result<()> {
    let message = || format!("this device may not read the type {ty:?}");
    ensure!(!status.forbidden.iter().any(|it| it == ty), failure(Code::NotPermitted, message()));
    Ok(())
}

impl<'a> Holdings<'a> {
    /// The objects of the types that are wanted. Fails unless all of them are present.
    pub fn of(space: &'a Space, status: &'a Status, is_wanted: impl Fn(&str) -> bool) -> Result<Self> {
        ensure!(status.index_complete, failure(Code::NotHeld, INCOMPLETE));
        Self::listed(space, status, is_wanted)
    }

    /// [`Holdings::of`], if the device has never reached the space and holds nothing but its own writes.
    pub fn of_offline_work(space: &'a Space, status: &'a Status, is_wanted: impl Fn(&str) -> bool) -> Result<Self> {
        ensure!(status.only_own_writes && !status.by_type.is_empty(), failure(Code::NotHeld, INCOMPLETE));
        Self::listed(space, status, is_wanted)
    }

    fn listed(space: &'a Space, status: &'a Status, is_wanted: impl Fn(&str) -> bool) -> Result<Self> {
        let mut types = Vec::new();
        for (ty, counts) in status.by_type.iter().filter(|(ty, _)| is_wanted(ty)) {
            ensure_readable(status, ty)?;
            for (missing, state) in [(counts.skipped, "skipped"), (counts.pending, "pending")] {
                let message = || format!("{} of type {ty:?} {state}", count(missing, "object"));
                ensure!(missing == 0, failure(Code::NotHeld, message()));
            }
            types.push((ty.as_str(), counts.present));
        }
        Ok(Self {
            space,
            types,
            on_demand: &[],
            needs_index: status.index_complete,
            moment: instep_net::fresh_random(),
        })
    }

    /// Adds the present objects of the on-demand types. The device may have their only copies.
    pub fn with_on_demand(self, status: &'a Status) -> Self {
        Self { on_demand: &status.on_demand, ..self }
    }

    /// Shows `each` those that are not deleted, by type and then id. Fails once any has stopped being present.
    pub fn each(&self, doing: &'static str, mut each: impl FnMut(&Content) -> Result<()>) -> Result<()> {
        self.each_even_if_deleted(doing, |content| if content.deleted { Ok(()) } else { each(content) })
    }

    /// [`Holdings::each`], with those that are deleted or erased too.
    pub fn each_even_if_deleted(
        &self,
        doing: &'static str,
        mut each: impl FnMut(&Content) -> Result<()>,
    ) -> Result<()> {
        let bar = object_bar(doing, self.types.iter().map(|(_, objects)| objects).sum());
        let contents = |ty: &str| self.space.get("/contents").query("type", ty).header(MOMENT_HEADER, self.moment);
        for &(ty, objects) in &self.types {
            let mut seen = 0;
            self.space.each_page(contents(ty), |page: Contents| {
                ensure!(page.index_complete || !self.needs_index, failure(Code::NotHeld, INCOMPLETE));
                for content in &page.objects {
                    signals::check()?;
                    let message = || format!("{} became {} meanwhile", content.id, content.state.as_str());
                    ensure!(content.state == State::Present, failure(Code::NotHeld, message()));
                    seen += 1;
                    bar.inc(1);
                    each(content)?;
                }
                Ok(())
            })?;
            let message = || format!("{} of type {ty:?} left the device meanwhile", count(objects - seen, "object"));
            ensure!(seen >= objects, failure(Code::NotHeld, message()));
        }
        for ty in self.on_demand {
            let request = contents(ty).query("state", State::Present.as_str());
            self.space.each_page(request, |page: Contents| {
                for content in page.objects.iter().filter(|content| content.state == State::Present) {
                    signals::check()?;
                    each(content)?;
                }
                Ok(())
            })?;
        }
        Ok(())
    }
}
