//! The device's commands and HTTP API, driven as users drive them, with every node and device a process of its own.

mod commands;
mod fixture;
mod folders;
mod http;
mod mistakes;
mod resuming;
mod sharing;
mod transfer;
mod values;
