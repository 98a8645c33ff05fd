//! Why the service cannot start, and why it refuses a device.

use instep_model::DeviceId;
use instep_net::ClientError;

/// Why the service cannot start, or cannot work just now.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The rules are wrong.
    #[error("{0}")]
    Rules(String),
    /// The key is the cluster's.
    #[error("the service must not have the cluster's admin key; give it a key of its own, with the role admin")]
    ClustersKey,
    /// The provider's settings or keys cannot be had.
    #[error("cannot use the provider at {url}: {why}")]
    Provider {
        /// What was asked for.
        url: String,
        /// What went wrong.
        why: String,
    },
    /// The key lacks its role in a space.
    #[error("the service is no admin of a space {0:?}; run `instep space grant {0} {1} --role admin`")]
    NoAdmin(String, DeviceId),
    /// A space cannot be read or edited.
    #[error("space {0:?}: {1}")]
    Space(String, Box<ClientError>),
    /// The service's own file cannot.
    #[error("cannot use the file of sign-ins: {0}")]
    File(#[from] rusqlite::Error),
}

/// What a device is told instead of its spaces.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub(crate) enum Refusal {
    #[error("the body is no enrolment request: {0}")]
    Malformed(String),
    #[error("the request is not signed by its device, or is for another cluster")]
    Signature,
    #[error("the ID token is not one that the provider has signed: {0}")]
    Token(String),
    #[error("the ID token is from another issuer")]
    Issuer,
    #[error("the ID token is for another audience")]
    Audience,
    #[error("the ID token has expired, or is not valid yet; sign in again")]
    Expired,
    #[error("the ID token's nonce is not from this device; sign in with one that is")]
    Nonce,
    #[error("somebody has signed in on this device since this ID token was issued")]
    Superseded,
    #[error("the user is in no group that has a space")]
    NoGroup,
    #[error("an operator has revoked this device in {0:?}, and only an operator can let it in again")]
    Revoked(String),
    #[error("the service cannot do it now; try again")]
    Unavailable,
}

impl Refusal {
    /// Its HTTP status, and its name for programs.
    pub fn code(&self) -> (u16, &'static str) {
        match self {
            Self::Malformed(_) => (400, "bad_request"),
            Self::Signature => (401, "bad_signature"),
            Self::Token(_) => (401, "bad_token"),
            Self::Issuer => (401, "wrong_issuer"),
            Self::Audience => (401, "wrong_audience"),
            Self::Expired => (401, "expired"),
            Self::Nonce => (401, "wrong_nonce"),
            Self::Superseded => (401, "superseded"),
            Self::NoGroup => (403, "no_group"),
            Self::Revoked(_) => (403, "revoked"),
            Self::Unavailable => (503, "unavailable"),
        }
    }
}
