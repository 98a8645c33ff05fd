//! A family of seeds in which two of the three types are private, and who may read them changes at any moment.

use instep_model::Role;

use super::{Outcome, Run, mixed::play_mixed, names::SIGN_OFF, options_of, sites::with_sites};
use crate::{Options, Tablet, World};

const TYPES: [&str; 3] = ["private/order", "private/photo", "log"];

/// Like [`run_mixed_seed`](super::run_mixed_seed), with a [snoop](World::add_snoop). Odd seeds have sites, and even ones mostly relays.
pub fn run_private_seed(seed: u64, trace: bool) -> Outcome {
    let options = Options { types: TYPES, ..options_of(seed / 2, [3, 4, 4, 5, 5], trace) };
    let mut run = Run::new(World::new(with_sites(seed, options)));
    if seed % 2 == 1 {
        run.build_sites(false);
    }
    let (spaces, site) = (run.world.spaces.clone(), run.world.sites().first().copied());
    let snoop = run.world.add_snoop(&spaces);
    run.world.move_to(snoop, site);
    for space in spaces {
        run.grant_reading(Tablet { host: snoop, space });
    }
    play_mixed(run, seed / 2)
}

impl Run {
    pub(super) fn has_private_types(&self) -> bool {
        self.types() == TYPES
    }

    fn some_of(&mut self, types: &[&'static str]) -> Vec<&'static str> {
        types.iter().copied().filter(|_| self.chance(55)).collect()
    }

    fn grant_reading(&mut self, reader: Tablet) {
        match &self.some_of(&TYPES[..2])[..] {
            [] => self.world.grant(&[reader], Some(Role::Reader)),
            read => self.world.grant_rights(reader, [&[], &[], read]),
        };
    }

    /// Now and then gives a tablet, a box or the snoop other private types. It waits for nothing.
    pub(super) fn change_readers(&mut self) {
        if !self.chance(15) || !self.world.record.deletions.is_empty() {
            return;
        }
        self.count(format_args!("Readers"));
        let tablet = self.pick(&self.tablets.clone());
        let others = Vec::from_iter(self.world.boxes().into_iter().chain(self.world.snoop_hosts()));
        let other = Tablet { host: self.pick(&others), ..tablet };
        if self.chance(50) {
            let (written, read) = (self.some_of(&TYPES), self.some_of(&TYPES[..2]));
            self.world.grant_rights(tablet, [&written, &[SIGN_OFF], &read]);
        } else if self.world.record.role(other).is_some() {
            self.grant_reading(other);
        }
    }
}
