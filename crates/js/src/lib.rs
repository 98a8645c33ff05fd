//! The device library for JavaScript. `bindings/typescript` is its only user.
//!
//! A call is JSON with an id, and so is each reply. [`Session`] maps those to `instep-device` and `instep-sql`, once for both hosts.
//! `node` and `browser` only open the device, and carry the messages.

#[cfg(target_family = "wasm")]
mod browser;
mod call;
#[cfg(all(feature = "node", not(target_family = "wasm")))]
mod node;
mod perform;
mod reply;
mod session;

pub use call::Opening;
pub use session::Session;
