//! Ed25519 keys and signatures, under the ZIP-215 rules, on which single and batch checks agree.

use std::{fmt, str::FromStr};

use ed25519_zebra::{SigningKey, VerificationKey, VerificationKeyBytes, batch};
use rand_chacha::{ChaCha12Rng, rand_core::SeedableRng};

use crate::{Change, ChangeId, DeviceId, ParseIdError, SpaceId, ids::Domain};

/// Sets signed hashes apart from what the same key signs in a TLS handshake.
const CONTEXT: &[u8; 15] = b"instep signed 1";

/// How the text of every secret starts, so that none can be taken for an id.
pub const SECRET_MARK: &str = "instep-secret-";

/// An Ed25519 signature.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Signature(pub [u8; 64]);

impl fmt::Debug for Signature {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Signature")
    }
}

impl Signature {
    /// Whether `node` has made it by [`SecretKey::sign_saved`].
    pub fn proves_saved(&self, node: &DeviceId, space: SpaceId, changes: &[ChangeId]) -> bool {
        verify_hash(node, &saved_hash(space, changes), self)
    }

    /// Whether `author` has made it by [`SecretKey::sign_bundle`].
    pub fn signs_bundle(&self, author: &DeviceId, statement: &[u8]) -> bool {
        verify_hash(author, &bundle_hash(statement), self)
    }

    /// Whether `admin` has made it by [`SecretKey::sign_journal`].
    pub fn signs_journal(&self, admin: &DeviceId, label: &[u8]) -> bool {
        verify_hash(admin, &Domain::JournalLabel.hash(label), self)
    }

    /// Whether `admin` has made it by [`SecretKey::sign_backup_key`].
    pub fn signs_backup_key(&self, admin: &DeviceId, terms: &[u8]) -> bool {
        verify_hash(admin, &Domain::BackupKey.hash(terms), self)
    }
}

impl serde::Serialize for Signature {
    fn serialize<S: serde::Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        let (halves, _) = self.0.as_chunks::<32>();
        [halves[0], halves[1]].serialize(out)
    }
}

impl<'de> serde::Deserialize<'de> for Signature {
    fn deserialize<D: serde::Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        let halves = <[[u8; 32]; 2]>::deserialize(input)?;
        Ok(Self(std::array::from_fn(|at| halves.as_flattened()[at])))
    }
}

/// The private key of a device, a node or the admin.
#[derive(Clone)]
pub struct SecretKey {
    seed: [u8; 32],
    signing: SigningKey,
    id: DeviceId,
}

impl SecretKey {
    /// The key that 32 secret, random bytes stand for.
    pub fn from_seed(seed: [u8; 32]) -> Self {
        let signing = SigningKey::from(seed);
        Self { seed, id: DeviceId(VerificationKeyBytes::from(&signing).into()), signing }
    }

    /// The secret bytes.
    pub fn seed(&self) -> &[u8; 32] {
        &self.seed
    }

    /// The secret as text, which `str::parse` reads. Its digits come in groups, so that no search for ids finds them.
    pub fn reveal(&self) -> String {
        format!("{SECRET_MARK}key-{}", self.seed.chunks(8).map(hex::encode).collect::<Vec<_>>().join("-"))
    }

    /// The public key.
    pub fn id(&self) -> DeviceId {
        self.id
    }

    /// A node's word that these `changes` are saved.
    pub fn sign_saved(&self, space: SpaceId, changes: &[ChangeId]) -> Signature {
        self.sign_hash(&saved_hash(space, changes))
    }

    /// An author's word for writes that it shows to colleagues. It can never pass for that on a change.
    pub fn sign_bundle(&self, statement: &[u8]) -> Signature {
        self.sign_hash(&bundle_hash(statement))
    }

    /// The admin's signature on the label of a piece of the journal.
    pub fn sign_journal(&self, label: &[u8]) -> Signature {
        self.sign_hash(&Domain::JournalLabel.hash(label))
    }

    /// The admin's signature on the admission or the revocation of a backup key.
    pub fn sign_backup_key(&self, terms: &[u8]) -> Signature {
        self.sign_hash(&Domain::BackupKey.hash(terms))
    }

    pub(crate) fn sign_hash(&self, hash: &[u8; 32]) -> Signature {
        Signature(self.signing.sign(&message(hash)).into())
    }
}

/// The name of what [`SecretKey::sign_bundle`] signs.
pub fn bundle_hash(statement: &[u8]) -> [u8; 32] {
    Domain::Bundle.hash(statement)
}

impl FromStr for SecretKey {
    type Err = ParseIdError;

    /// Up to 0.5.0 a key was its 64 hex digits alone.
    fn from_str(text: &str) -> Result<Self, ParseIdError> {
        let groups = text.strip_prefix(SECRET_MARK).and_then(|rest| rest.strip_prefix("key-"));
        groups.map_or(text.into(), |groups| groups.replace('-', "")).parse().map(|DeviceId(seed)| Self::from_seed(seed))
    }
}

impl fmt::Debug for SecretKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "SecretKey({:?})", self.id)
    }
}

/// The hash by which the label of a piece of the journal names its content.
pub fn journal_hash(content: &[u8]) -> [u8; 32] {
    Domain::JournalContent.hash(content)
}

fn saved_hash(space: SpaceId, changes: &[ChangeId]) -> [u8; 32] {
    Domain::Saved.hash(Vec::from_iter([space.0].into_iter().chain(changes.iter().map(|id| id.0))).as_flattened())
}

fn message(hash: &[u8; 32]) -> [u8; 47] {
    let mut message = [0; 47];
    message[..15].copy_from_slice(CONTEXT);
    message[15..].copy_from_slice(hash);
    message
}

pub(crate) fn verify_hash(signer: &DeviceId, hash: &[u8; 32], signature: &Signature) -> bool {
    VerificationKey::try_from(signer.0).and_then(|key| key.verify(&signature.0.into(), &message(hash))).is_ok()
}

/// Whether every one of `changes` is signed by its author. If not, [`Change::is_signed`] tells which.
pub fn verify_changes<'a>(changes: impl IntoIterator<Item = &'a Change>) -> bool {
    let mut verifier = batch::Verifier::new();
    // The batch's coefficients come from a hash of all of it, so no signer can know them before choosing a signature.
    let mut transcript = blake3::Hasher::new_derive_key("instep batch verification 1");
    for change in changes {
        transcript.update(&change.id().0).update(&change.signature.0);
        let (author, signature) = (VerificationKeyBytes::from(change.author.0), change.signature.0.into());
        verifier.queue((author, signature, &message(&change.id().0)));
    }
    transcript.count() == 0 || verifier.verify(ChaCha12Rng::from_seed(transcript.finalize().into())).is_ok()
}
