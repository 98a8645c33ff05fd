//! Rings: one session's work, done once for all the devices that are in step with a space.
//!
//! At each flush a ring encodes each type's new content, and during its rounds each type's heads, and publishes the pieces
//! as a slot. The devices' [ports](crate::port) pick theirs, so the serving thread does nothing for any one of them. A
//! session takes a seat whenever it is level with a ring and has nothing else to do, and goes back to its own cursors from
//! the very piece that its port has reached.
//!
//! Devices with the same beat share a few rings, whose rounds begin at different times. Those share their content's runs.

mod publishing;
mod rider;
mod rings;
mod streams;
mod trail;

pub(crate) use publishing::{Advance, Published};
pub(crate) use rider::{Ridden, Rider};
pub(crate) use rings::{RingId, Rings};
pub(crate) use trail::Effect;
