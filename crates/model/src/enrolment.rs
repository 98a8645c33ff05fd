//! What a device sends to the enrolment service, once its user has signed in.
//!
//! The ID token's nonce names the device, so the token admits no other key. The device signs the token, so nobody else can
//! sign in in its name. Neither side has to remember anything in between.

use serde::{Deserialize, Serialize};

use crate::{DeviceId, SecretKey, Signature, ids::Domain, keys::verify_hash};

const SALT_BYTES: usize = 16;

/// The request, which goes as JSON. A `cluster` is given by its admin's id.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Enrolment {
    /// The device that asks.
    pub device: DeviceId,
    /// From the OpenID Connect provider.
    pub id_token: String,
    /// The device's, in hex.
    pub signature: String,
}

impl Enrolment {
    /// The nonce with which the user of a `device` has to sign in. The `salt` is random.
    pub fn nonce(cluster: DeviceId, device: DeviceId, salt: [u8; SALT_BYTES]) -> String {
        let hash = Domain::Enrolment.hash(&[b"n", &cluster.0[..], &device.0, &salt].concat());
        hex::encode([&salt, &hash[..]].concat())
    }

    /// Whether that has made a `nonce` for this request's device.
    pub fn fits_nonce(&self, cluster: DeviceId, nonce: &str) -> bool {
        let salt = hex::decode(nonce).ok().and_then(|bytes| bytes.first_chunk().copied());
        salt.is_some_and(|salt| Self::nonce(cluster, self.device, salt) == nonce)
    }

    /// The request of the device with this `key`.
    pub fn sign(cluster: DeviceId, key: &SecretKey, id_token: &str) -> Self {
        let signature = hex::encode(key.sign_hash(&hash(cluster, id_token)).0);
        Self { device: key.id(), id_token: id_token.into(), signature }
    }

    /// Whether its device has made it.
    pub fn is_signed(&self, cluster: DeviceId) -> bool {
        let mut signature = Signature([0; 64]);
        hex::decode_to_slice(&self.signature, &mut signature.0).is_ok()
            && verify_hash(&self.device, &hash(cluster, &self.id_token), &signature)
    }
}

fn hash(cluster: DeviceId, id_token: &str) -> [u8; 32] {
    Domain::Enrolment.hash(&[b"t", &cluster.0[..], id_token.as_bytes()].concat())
}
