//! What nodes say to each other, and parsing what they and devices send. `docs/internals/node-messages.md` tells the story.

pub(crate) mod audit;
pub(crate) mod copy;
pub(crate) mod incoming;
mod message;
mod words;

pub(crate) use message::{
    Batch, Doubt, Follow, HeldAs, Inventory, MARK, Message, OwnClaims, PIECE_MARK, Pong, Reference, Round, StageName,
    Stake, TreeName, View, Workload,
};
pub(crate) use words::{Said, Stamp, Words};
