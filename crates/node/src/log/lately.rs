//! The ids of most of the last hundred thousand changes that peers have brought.
//!
//! A node that catches up gets most changes from both co-owners, at about the same time. Knowing the second copy by its
//! id spares a lookup of its tree and a walk of its history.

use instep_model::ChangeId;

/// Under a full load, two owners log one change tens of thousands of changes apart.
const PLACES: usize = 1 << 17;

/// An id in a form whose zeros take no memory until they are written.
type Halves = [u128; 2];

/// Each id has one place, and pushes out the id that was there.
#[derive(Default)]
pub(crate) struct Lately(Vec<Halves>);

fn place(id: ChangeId) -> (usize, Halves) {
    let halves = std::array::from_fn(|half| u128::from_le_bytes(id.0.as_chunks().0[half]));
    (halves[0] as usize % PLACES, halves)
}

impl Lately {
    pub fn add(&mut self, id: ChangeId) {
        if self.0.is_empty() {
            self.0 = vec![[0; 2]; PLACES];
        }
        let (at, halves) = place(id);
        self.0[at] = halves;
    }

    /// No branch depends on the answer, so the loads of several calls can overlap.
    pub fn has(&self, id: ChangeId) -> bool {
        let (at, [low, high]) = place(id);
        self.0.get(at).is_some_and(|there| (there[0] ^ low) | (there[1] ^ high) == 0)
    }

    pub fn clear(&mut self) {
        self.0 = Vec::new();
    }
}
