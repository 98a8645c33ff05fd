//! Why a step gives no frame.

use instep_wire::End;

/// Why a session cannot go on.
#[derive(Debug)]
pub(crate) enum Failure {
    Ended(End),
    Stop(Stop),
}

/// Why a connection has no frame.
#[derive(Debug)]
pub(crate) enum Stop {
    /// It is to be closed.
    Protocol(&'static str),
    /// The same step is to be taken again in a visit.
    NeedsNode,
}

impl Failure {
    pub fn protocol(reason: &'static str) -> Self {
        Self::Stop(Stop::Protocol(reason))
    }
}

impl From<End> for Failure {
    fn from(why: End) -> Self {
        Self::Ended(why)
    }
}

impl From<instep_store::Error> for Failure {
    fn from(error: instep_store::Error) -> Self {
        tracing::warn!(%error, "cannot read the index; sending the device to another node");
        Self::Ended(End::Unavailable)
    }
}

impl From<instep_compare::Error> for Failure {
    fn from(error: instep_compare::Error) -> Self {
        match error {
            instep_compare::Error::Malformed(error) => Self::protocol(error.0),
            instep_compare::Error::Store(error) => error.into(),
        }
    }
}
