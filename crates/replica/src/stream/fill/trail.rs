//! When a type is fetched although its content trails its heads.
//!
//! Nothing is fetched while the feed has more to bring, or it would come twice. But on a link that is slower than the type, the
//! feed always has more, and a widening would never go on. So once it has stopped gaining, one sweep goes ahead of it.

use std::time::Duration;

use instep_wire::Now;

/// The feed has stopped gaining once it has been no nearer to its end for this long.
const PATIENCE: Duration = Duration::from_secs(30);

#[derive(Debug, Default)]
pub(super) struct Trail {
    /// The fewest changes that the feed has had left since it began to trail, and when.
    nearest: Option<(u64, Now)>,
    is_endless: bool,
    /// Whether all that the feed will not bring has been looked for, and fetched.
    pub is_swept: bool,
}

impl Trail {
    /// Takes in a frame, after which so many changes are `trailing`.
    pub fn note(&mut self, trailing: u64, now: Now) {
        match self.nearest {
            _ if trailing == 0 => *self = Self { is_swept: self.is_swept, ..Self::default() },
            Some((fewest, since)) if fewest <= trailing => self.is_endless |= now >= since + PATIENCE,
            _ => self.nearest = Some((trailing, now)),
        }
    }

    /// Whether fetches go ahead of the feed.
    pub fn is_overtaken(&self) -> bool {
        self.is_endless && !self.is_swept
    }
}
