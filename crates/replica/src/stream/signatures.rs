//! One check of the signatures in several frames.
//!
//! In step, a flush brings a dozen changes for each type. A check has a fixed cost, and another for each author, which
//! are then most of it.

use std::sync::{Arc, Mutex, OnceLock, PoisonError};

use instep_model::{Change, verify_changes};

/// A frame with more changes than this gains too little to pay for copying them.
pub(super) const FEW_CHANGES: usize = 64;

/// Changes that the first job to need any of them checks all at once.
#[derive(Debug, Default)]
pub(super) struct JointCheck {
    changes: Mutex<Vec<Change>>,
    /// How many there were then, or none if any had a wrong signature.
    signed: OnceLock<usize>,
}

/// One frame's part in a [`JointCheck`].
#[derive(Debug)]
pub(super) struct Share {
    check: Arc<JointCheck>,
    /// Where its changes end.
    end: usize,
}

impl JointCheck {
    pub fn join<'a>(self: &Arc<Self>, changes: impl Iterator<Item = &'a Change>) -> Share {
        let mut all = self.changes.lock().unwrap_or_else(PoisonError::into_inner);
        all.extend(changes.cloned());
        Share { check: self.clone(), end: all.len() }
    }
}

impl Share {
    /// Whether all its changes are known to be signed. If not, the fault may be another frame's.
    pub fn is_signed(&self) -> bool {
        let check = || {
            let all = self.check.changes.lock().unwrap_or_else(PoisonError::into_inner);
            if verify_changes(&*all) { all.len() } else { 0 }
        };
        self.end <= *self.check.signed.get_or_init(check)
    }
}

#[cfg(test)]
mod tests {
    use instep_model::{ChangeId, Heads, Kind, Payload, SecretKey, TreeId};

    use super::*;

    #[test]
    fn no_share_passes_unless_its_own_changes_were_checked_and_signed() {
        let (key, tree, parents) = (SecretKey::from_seed([1; 32]), TreeId([2; 32]), Heads::one(ChangeId([3; 32])));
        let sound = Change::sign(&key, tree, parents, 0, Kind::Opaque, Payload::Inline("text".into())).unwrap();
        let forged = Change::new(TreeId([4; 32]), (*sound).clone()).unwrap();

        let check = Arc::<JointCheck>::default();
        let shares = [&sound, &sound].map(|change| check.join([change].into_iter()));
        assert!(shares.iter().all(Share::is_signed));
        assert!(!check.join([&forged].into_iter()).is_signed(), "it joined after the check");

        let check = Arc::<JointCheck>::default();
        let shares = [&sound, &forged].map(|change| check.join([change].into_iter()));
        assert!(!shares.iter().any(Share::is_signed));
    }
}
