//! The one form that every failure takes: a code for programs and a message for people.

use axum::{
    Json,
    http::{HeaderValue, StatusCode, header::WWW_AUTHENTICATE},
    response::{IntoResponse, Response},
};
use instep_device::Error;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Why a request failed.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Code {
    /// The request makes no sense.
    Invalid,
    /// The token is missing or wrong.
    Unauthorized,
    /// A write to a type that the device does not select.
    TypeNotSelected,
    /// The device may not do this in the space.
    NotPermitted,
    /// No such space, object, change or route.
    NotFound,
    /// The route does not take this method.
    MethodNotAllowed,
    /// A wait ran out. What it waited for goes on.
    TimedOut,
    /// The content is not on this device yet.
    NotHeld,
    /// A write to an object that is deleted.
    Deleted,
    /// A read of an erased object's content, or a write to it.
    Erased,
    /// The device no longer knows what has changed since the cursor.
    CursorExpired,
    /// The key has already created an object of that type, with another payload.
    KeyReused,
    /// The space cannot be left while it has unsaved or refused writes.
    UnsavedWrites,
    /// The body is over a limit.
    TooLarge,
    /// The `Range` lies outside the payload.
    BadRange,
    /// The disk failed.
    Internal,
    /// The request may have been done, or a retry in part: the disk has not confirmed it, or has failed half way.
    Unconfirmed,
    /// The device is stopping, or has too many event streams open.
    Unavailable,
    /// The disk is full.
    StorageFull,
}

impl Code {
    /// The HTTP status that goes with the code.
    pub fn status(self) -> StatusCode {
        match self {
            Self::Invalid => StatusCode::BAD_REQUEST,
            Self::Unauthorized => StatusCode::UNAUTHORIZED,
            Self::TypeNotSelected | Self::NotPermitted => StatusCode::FORBIDDEN,
            Self::NotFound => StatusCode::NOT_FOUND,
            Self::MethodNotAllowed => StatusCode::METHOD_NOT_ALLOWED,
            Self::NotHeld | Self::TimedOut | Self::KeyReused | Self::UnsavedWrites => StatusCode::CONFLICT,
            Self::Deleted | Self::Erased | Self::CursorExpired => StatusCode::GONE,
            Self::TooLarge => StatusCode::PAYLOAD_TOO_LARGE,
            Self::BadRange => StatusCode::RANGE_NOT_SATISFIABLE,
            Self::Internal | Self::Unconfirmed => StatusCode::INTERNAL_SERVER_ERROR,
            Self::Unavailable => StatusCode::SERVICE_UNAVAILABLE,
            Self::StorageFull => StatusCode::INSUFFICIENT_STORAGE,
        }
    }

    /// An error with this code.
    pub fn because(self, message: impl ToString) -> ApiError {
        ApiError { error: self, message: message.to_string(), in_doubt: None }
    }
}

/// The body of every failure.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema, thiserror::Error)]
#[error("{message}")]
pub struct ApiError {
    /// The cause, for programs.
    pub error: Code,
    /// The cause, for people.
    pub message: String,
    /// Only for a write that is on the refused list: whether it may yet turn up saved.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub in_doubt: Option<bool>,
}

pub(crate) type Result<T> = std::result::Result<T, ApiError>;

/// Passes on what was read for the answer to a request that has been done. A failure of that read must not say that
/// nothing has changed.
pub(crate) fn once_done<T>(read: instep_device::Result<T>) -> Result<Json<T>> {
    read.map(Json)
        .map_err(|error| Code::Unconfirmed.because(format!("that is done, but its result cannot be shown: {error}")))
}

impl From<Error> for ApiError {
    fn from(error: Error) -> Self {
        let code = match error {
            Error::TypeNotSelected(_) => Code::TypeNotSelected,
            Error::NotPermitted(_) => Code::NotPermitted,
            Error::Refused(ref refusal) => {
                return ApiError { in_doubt: Some(refusal.in_doubt), ..Code::NotPermitted.because(&error) };
            }
            Error::NotHeld(_) => Code::NotHeld,
            Error::NotFound(_) => Code::NotFound,
            Error::NotJoined(_) => return Code::NotFound.because(format!("{error}; a PUT of its `types` joins it")),
            Error::Deleted(_) => Code::Deleted,
            Error::Erased(_) => Code::Erased,
            Error::CursorExpired(_) => Code::CursorExpired,
            Error::KeyReused(_) => Code::KeyReused,
            Error::UnsavedWrites(_) => Code::UnsavedWrites,
            Error::TooLarge(_) => Code::TooLarge,
            Error::Invalid(_) | Error::ReadOnly => Code::Invalid,
            Error::StorageFull => Code::StorageFull,
            Error::Unconfirmed(_) => Code::Unconfirmed,
            Error::TimedOut => Code::TimedOut,
            Error::Closed => Code::Unavailable,
            _ => Code::Internal,
        };
        code.because(error)
    }
}

impl From<std::io::Error> for ApiError {
    fn from(error: std::io::Error) -> Self {
        error.downcast::<Error>().unwrap_or_else(Error::from).into()
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        if self.error.status() == StatusCode::INTERNAL_SERVER_ERROR {
            tracing::error!("a request failed: {self}");
        }
        let mut response = (self.error.status(), Json(&self)).into_response();
        if self.error == Code::Unauthorized {
            response.headers_mut().insert(WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
        }
        response
    }
}
