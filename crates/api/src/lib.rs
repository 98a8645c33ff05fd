//! The device HTTP API: a [`Server`] over an open [`instep_device::Device`], the [`bodies`] that it exchanges, and its
//! [`openapi`] description, which is generated from the same routes that are served.

pub mod bodies;
mod bounded;
mod error;
mod extract;
mod handover;
mod json_text;
pub mod limits;
mod routes;
mod server;
mod streams;
mod text;

pub use error::{ApiError, Code};
pub use handover::{CONFIRMED_WRITE, PROOF_HEADER, WRITE_HEADER, proof};
pub use json_text::{JsonText, from_json};
pub use routes::openapi;
pub use server::{IMPORT_HEADER, MOMENT_HEADER, OFFLINE_HEADER, Server, VERSION, VERSION_HEADER};
pub use text::as_utf8;
