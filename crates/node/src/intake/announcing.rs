//! Claiming what an admin's records will do, so that no owner acts against one that is in another's log alone.
//!
//! A logged record always takes effect, even if its owner crashes before it has shipped it. But the claim reaches a second owner
//! first, so every later quorum check hears of it, until the log has what has come of it.

use std::collections::{BTreeMap, BTreeSet};

use instep_model::{ChangeId, Deletion, DeviceId, Extension, Heads, Members, Role, SpaceId, TreeId, TypeName};
use instep_rules::Contest;
use instep_wire::{ConnId, Now, Offered, Record, ShortName};

use super::{Intake, freezes::is_frozen};
use crate::{
    driver::Remote,
    ledger::{Claim, ClaimId, Ledger},
    log::{Log, News},
    replication::{Clearance, Replication},
};

/// What a record does that other owners have to know of beforehand.
enum Effect {
    /// It deletes the tree or the space with this id. Writes to that wait.
    Deletes([u8; 32]),
    /// It cuts off periods of the type.
    CutsOff(TypeName),
    /// It changes the type's rule or ends its seal. A cutoff beside it would break its word, so each waits for the other.
    Spares(TypeName),
    /// A space's own admin gives these devices more than they have. Whoever revokes that admin is told of them.
    Raises(Vec<DeviceId>),
}

impl Effect {
    fn of(space: SpaceId, members: &Members, Record { ty, change, .. }: &Record) -> Option<Self> {
        match (Deletion::of(space, ty, change.tree(), change), Extension::of(change)) {
            (Some(Deletion::Purge(tree)), _) => Some(Self::Deletes(tree.0)),
            (Some(Deletion::Space), _) => Some(Self::Deletes(space.0)),
            (Some(Deletion::Cutoff { ty, end_ms }), _) => {
                (members.retention(&ty).cutoff_ms() < Some(end_ms)).then_some(Self::CutsOff(ty))
            }
            _ if !ty.is_members() => None,
            (None, Some(Ok(Extension::Retain { ty, .. } | Extension::Expire { ty, .. }))) => Some(Self::Spares(ty)),
            _ if change.author == members.cluster_admin() => None,
            _ => {
                let raised = members.grants_in(change).into_iter().filter(|(device, it)| !members.holds(device, it));
                let raised = Vec::from_iter(raised.map(|(device, _)| device));
                (!raised.is_empty()).then_some(Self::Raises(raised))
            }
        }
    }

    /// The names under which it is claimed. They are no object's, and are the same for all records with that effect. So such
    /// a claim has no rival, and the record can be repeated at another owner.
    fn names(&self) -> Vec<ShortName> {
        let of_type = |ty: &TypeName, seed| {
            vec![ShortName::from(xxhash_rust::xxh3::xxh3_128_with_seed(ty.as_str().as_bytes(), seed).to_be_bytes())]
        };
        match self {
            Self::Deletes(target) => vec![name_of_deletion(*target)],
            Self::CutsOff(ty) => of_type(ty, 0),
            Self::Spares(ty) => of_type(ty, 1),
            Self::Raises(devices) => devices.iter().flat_map(spell).collect(),
        }
    }

    /// The names that no other owner may have claimed. One owner's own records take turns in its log.
    fn excluded(&self) -> Vec<ShortName> {
        match self {
            Self::CutsOff(ty) => Self::Spares(ty.clone()).names(),
            Self::Spares(ty) => Self::CutsOff(ty.clone()).names(),
            Self::Deletes(_) | Self::Raises(_) => Vec::new(),
        }
    }
}

fn name_of_deletion(target: [u8; 32]) -> ShortName {
    ShortName::of(TreeId(target.map(|byte| !byte)), ChangeId(target))
}

/// A key takes two names. A claim to grants spells their author's, and then each device's.
fn spell(device: &DeviceId) -> impl Iterator<Item = ShortName> {
    device.0.as_chunks::<16>().0.iter().copied().map(ShortName::from)
}

fn may_have_effect(record: &Record) -> bool {
    record.ty.is_members() || record.change.is_purge()
}

/// The claims of one offer.
#[derive(Default)]
pub(super) struct Announced {
    pub claims: Vec<ClaimId>,
    /// Whether one of its edits has to wait for another owner's.
    is_held_up: bool,
}

impl Announced {
    /// Whether the `new` changes of one of the offer's batches may be logged.
    pub fn contest(&self, log: &mut Log, ledger: &Ledger, cleared: Clearance<'_>, new: &News<'_>) -> Contest {
        let space = cleared.space();
        let is_being_deleted = |target| cleared.is_claimed(name_of_deletion(target));
        let is_announced = |name| self.claims.iter().any(|claim| cleared.has_announced(ledger, *claim, name));
        let may_be_logged = |(record, _): &(&Record, _)| {
            // A space's members outlast its deletion, and a revocation must not wait.
            if !may_have_effect(record) {
                return ledger.claims.is_empty()
                    || !is_being_deleted(space.0)
                        && !is_being_deleted(record.change.tree().0)
                        && !is_frozen(cleared, &record.ty);
            }
            let Ok(members) = cleared.members(log) else { return false };
            Effect::of(space, &members.logged, record).is_none_or(|effect| {
                effect.names().into_iter().all(is_announced)
                    && !effect.excluded().into_iter().any(|name| cleared.is_claimed_elsewhere(name))
            })
        };
        if new.iter().all(may_be_logged) { Contest::Won } else { Contest::Yields }
    }
}

impl Intake {
    /// Whether all writes to a space wait for an owner that may have its deletion.
    pub fn is_held_by_a_deletion(log: &Log, replication: &Replication, space: SpaceId, now: Now) -> bool {
        replication.has_lingering_claim(space, name_of_deletion(space.0), now) && !log.store.is_deleted(space)
    }

    /// The devices for which some owner may have logged a grant by one of these `authors`.
    pub fn grants_in_doubt(ledger: &Ledger, space: SpaceId, authors: &[DeviceId]) -> BTreeSet<DeviceId> {
        let mut devices = BTreeSet::new();
        let claims = ledger.claims.values().filter(|claim| claim.space == space);
        for names in claims.filter_map(|claim| claim.puts.get(&TypeName::members())) {
            let bytes = Vec::from_iter(names.iter().copied().flat_map(<[u8; 16]>::from));
            let mut keys = bytes.as_chunks().0.iter().copied().map(DeviceId);
            if keys.next().is_some_and(|author| authors.contains(&author)) {
                devices.extend(keys);
            }
        }
        devices
    }

    /// Makes the claims of an offer whose round has yet to begin. Nobody but an admin can hold anything up that way.
    pub(super) fn announce(
        &self,
        log: &mut Log,
        ledger: &mut Ledger,
        replication: &mut Replication,
        (Remote { conn, id: sender }, space, offered): (Remote, SpaceId, &Offered),
        now: Now,
    ) -> Announced {
        // Each author's grants have a claim of their own, and all else shares one.
        let mut claims = BTreeMap::<Option<DeviceId>, BTreeMap<_, Vec<_>>>::new();
        let mut is_held_up = false;
        for record @ Record { ty, change, .. } in offered.records.iter().filter(|record| may_have_effect(record)) {
            let is_repeat = || log.has_all(space, ty, change.tree(), &Heads::one(change.id())).unwrap_or(false);
            if ty.is_members() && (is_held_up || is_repeat()) {
                continue;
            }
            let Ok(members) = log.members(space).map(|members| &members.logged) else { break };
            let is_admin = |device| members.role(&device) == Some(Role::Admin);
            let is_vouched = || self.vouched.voucher(space, members, record).is_some();
            let Some(effect) = Effect::of(space, members, record).filter(|effect| match effect {
                // One that may come back gets a freeze first. Any other could be offered for ever.
                Effect::CutsOff(ty) if sender != change.author && !self.freezes.has(space, ty) => false,
                _ => is_admin(sender) || is_admin(change.author) || is_vouched(),
            }) else {
                continue;
            };
            // Claims for the edits behind one that waits would in turn hold that up at the next owner.
            let excluded = effect.excluded();
            if excluded
                .iter()
                .any(|name| replication.is_claimed_elsewhere(space, *name) || self.is_held_up(conn, space))
            {
                is_held_up = true;
                continue;
            }
            let author = matches!(effect, Effect::Raises(_)).then_some(change.author);
            let names = claims.entry(author).or_default().entry(ty.clone());
            names.or_insert_with(|| author.iter().flat_map(spell).collect()).extend(effect.names());
        }
        let claims = claims.into_values().filter_map(|puts| replication.claim(ledger, Claim { space, puts }, now));
        Announced { claims: claims.collect(), is_held_up }
    }

    fn is_held_up(&self, conn: ConnId, space: SpaceId) -> bool {
        self.waiting.get(&space).into_iter().flatten().any(|offer| offer.conn == conn && offer.announced.is_held_up)
    }
}
