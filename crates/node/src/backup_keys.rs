//! The keys that may read a cluster for a backup, and do nothing else.
//!
//! The admin key signs each admission and each revocation by itself, and a revocation is for good. So lists merge without any
//! order: nodes pass theirs on to their peers, and no stale node or outdated folder can undo a revocation.

use std::collections::BTreeMap;

use instep_model::{DeviceId, SecretKey, Signature};
use serde::{Deserialize, Serialize};

use crate::journal_protocol::Issuer;

/// All backup keys that a cluster has had.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackupKeys(BTreeMap<DeviceId, Ruling>);

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
struct Ruling {
    is_revoked: bool,
    signature: Signature,
}

/// A separate cluster has the same admin key, and its keys must not read the real one.
fn terms(issuer: Issuer, key: &DeviceId, is_revoked: bool) -> bytes::Bytes {
    instep_wire::encode(&(issuer.fork, key, is_revoked))
}

impl BackupKeys {
    /// No command adds a key to so many, since each node has them in its ledger.
    pub const MOST: usize = 256;

    /// A list that only admits or revokes one key.
    pub fn of_one(admin: &SecretKey, issuer: Issuer, key: DeviceId, is_revoked: bool) -> Self {
        let signature = admin.sign_backup_key(&terms(issuer, &key, is_revoked));
        Self([(key, Ruling { is_revoked, signature })].into())
    }

    /// Takes in what another list adds, as far as the `issuer` has signed that. Returns whether there was anything.
    pub fn merge(&mut self, other: &Self, issuer: Issuer) -> bool {
        let mut has_changed = false;
        for (key, ruling) in &other.0 {
            let is_news = self.0.get(key).is_none_or(|own| ruling.is_revoked && !own.is_revoked);
            if is_news && ruling.signature.signs_backup_key(&issuer.admin, &terms(issuer, key, ruling.is_revoked)) {
                self.0.insert(*key, *ruling);
                has_changed = true;
            }
        }
        has_changed
    }

    /// Each key, and whether it is revoked.
    pub fn iter(&self) -> impl Iterator<Item = (DeviceId, bool)> {
        self.0.iter().map(|(key, ruling)| (*key, ruling.is_revoked))
    }

    /// `None` if the key is not on the list.
    pub fn is_revoked(&self, key: &DeviceId) -> Option<bool> {
        self.0.get(key).map(|ruling| ruling.is_revoked)
    }

    pub(crate) fn admits(&self, key: &DeviceId) -> bool {
        self.is_revoked(key) == Some(false)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const KEY: DeviceId = DeviceId([1; 32]);

    fn list(seed: u8, fork: Option<u64>, is_revoked: bool) -> (BackupKeys, Issuer) {
        let admin = SecretKey::from_seed([seed; 32]);
        let issuer = Issuer { admin: admin.id(), fork };
        (BackupKeys::of_one(&admin, issuer, KEY, is_revoked), issuer)
    }

    #[test]
    fn a_revocation_stands_in_either_order() {
        let ((admitted, issuer), (revoked, _)) = (list(9, None, false), list(9, None, true));
        let (mut one, mut other) = (admitted.clone(), revoked.clone());
        assert!(one.merge(&revoked, issuer) && !other.merge(&admitted, issuer));
        assert!(one == other && !one.admits(&KEY) && admitted.admits(&KEY));
    }

    #[test]
    fn only_what_this_clusters_admin_has_signed_counts() {
        let (mut turned, issuer) = list(9, None, true);
        turned.0.get_mut(&KEY).unwrap().is_revoked = false;
        for other in [turned, list(8, None, false).0, list(9, Some(5), false).0] {
            assert!(!BackupKeys::default().merge(&other, issuer));
        }
    }
}
