//! The commands that work on a device. Each is a client of its HTTP API, whether or not `device run` is up.

mod bundles;
mod changed;
mod device;
mod input;
mod lists;
mod pace;
mod prefixes;
mod read;
mod select;
mod space;
mod sync;
mod sync_bar;
mod tables;
mod watch;
mod write;

use anyhow::Result;
use clap::{Args, Subcommand};

use self::space::Target;
pub use self::{
    device::{DeviceCommand, init_device},
    space::{SHORTEST_SPACE_PREFIX, Space},
    sync::{CatchUp, wait_for_types, wait_until_synced},
    write::describe_overridden,
};
use crate::{output::Format, signals::Meaning, transfer};

/// What one command does.
pub trait Action {
    /// What a signal means to it.
    const SIGNAL: Meaning = Meaning::Interrupt;
    /// Whether it works on a space that the device has not joined.
    const JOINS: bool = false;

    /// Whether it can do without writing in the device's folder.
    const READS: bool = false;
    /// Whether it only shows what the device has, so that the device need not connect for it.
    const OFFLINE: bool = Self::READS;

    /// Whether its arguments make it follow the space until it is stopped.
    fn watches(&self) -> bool {
        false
    }

    /// Does it.
    fn run(self, space: &Space, format: Format) -> Result<()>;
}

// One command's own arguments, with those that all share. A doc comment here would become every command's help.
#[derive(Args)]
pub struct OnSpace<A: Args> {
    #[command(flatten)]
    action: A,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    target: Target,
}

impl<A: Args + Action> OnSpace<A> {
    fn run(self) -> Result<()> {
        self.target.with::<A>(self.action.watches(), |space| {
            if !A::READS {
                space.client.link.ensure_writable()?;
            }
            if !A::JOINS {
                space.ensure_joined()?;
            }
            self.action.run(space, self.format)
        })
    }
}

/// The commands that work on one space of one device.
#[derive(Subcommand)]
pub enum Command {
    /// Join a space, or choose the types whose content this device keeps
    #[command(after_help = select::EXAMPLES)]
    Select(OnSpace<select::Select>),
    /// Leave a space and free its disk, unless it has unsaved or refused writes
    #[command(after_help = "Example:\n  instep leave --space depot")]
    Leave(OnSpace<select::Leave>),
    /// Start an object, or change one, and print its id
    #[command(after_help = write::PUT_EXAMPLES)]
    Put(OnSpace<write::Put>),
    /// Print an object's bytes if it has any, and otherwise its JSON value
    #[command(after_help = read::GET_EXAMPLES)]
    Get(OnSpace<read::Get>),
    /// Print an object's history, oldest first
    #[command(after_help = "Example:\n  instep log 3fa9")]
    Log(OnSpace<lists::Log>),
    /// Delete an object; its history stays
    #[command(after_help = "Example:\n  instep rm 3fa9 --wait")]
    Rm(OnSpace<write::Remove>),
    /// List objects, skipped ones included
    #[command(after_help = "Examples:\n  instep ls --type work_order\n  instep ls --state pending --json")]
    Ls(OnSpace<lists::List>),
    /// Keep a SQL table of one type's objects
    #[command(after_help = tables::TABLE_EXAMPLES)]
    Table(OnSpace<tables::Table>),
    /// Run a SQL query over the tables
    #[command(after_help = tables::QUERY_EXAMPLES)]
    Query(OnSpace<tables::Query>),
    /// List the fields that concurrent changes have written differently, with each side's value
    #[command(after_help = "Examples:\n  instep conflicts --type work_order\n  instep conflicts 3fa9 --json")]
    Conflicts(OnSpace<lists::Conflicts>),
    /// List the kept objects that have changed since a cursor, and give the next cursor
    #[command(after_help = changed::EXAMPLES)]
    Changed(OnSpace<changed::Changed>),
    /// Print events as they happen, until interrupted
    #[command(after_help = "Example:\n  instep watch --type work_order --json")]
    Watch(OnSpace<watch::Watch>),
    /// Show the digest, the selection and the counts
    #[command(after_help = "Example:\n  instep status --json")]
    Status(OnSpace<sync::ShowStatus>),
    /// Wait until this device has all that was saved so far, and its own writes are saved
    #[command(after_help = "Example:\n  instep sync --timeout 2m")]
    Sync(OnSpace<sync::Sync>),
    /// Show or set how freely the device uses its link, in all its spaces
    #[command(after_help = pace::EXAMPLES)]
    Pace(pace::Pace),
    /// Keep one object of a skipped or on-demand type, and wait for it
    #[command(after_help = "Examples:\n  instep pin 3fa9\n  instep pin 3fa9 --remove")]
    Pin(OnSpace<read::Pin>),
    /// List the writes that wait to be saved
    #[command(after_help = "Example:\n  instep unsaved --json")]
    Unsaved(OnSpace<lists::Unsaved>),
    /// List the local writes that the cluster refused, or offer them again
    #[command(
        after_help = "Example:\n  instep refused\n  instep get OBJECT --change CHANGE    read one's payload\n  instep refused --retry               once the device is granted again"
    )]
    Refused(OnSpace<lists::Refused>),
    /// Write this device's unsaved writes of some types to a file, for a colleague to see
    #[command(after_help = "Example:\n  instep share --types checklist,photo shift.bundle")]
    Share(OnSpace<bundles::Share>),
    /// Take in what a colleague has shared
    #[command(after_help = "Example:\n  instep receive shift.bundle")]
    Receive(OnSpace<bundles::Receive>),
    /// List what colleagues have shared, and is not saved yet
    #[command(after_help = "Example:\n  instep proposals --type checklist --json")]
    Proposals(OnSpace<bundles::Proposals>),
    /// Make an object of each file in a folder, or of each line of a JSON Lines file
    #[command(after_help = transfer::IMPORT_EXAMPLES)]
    Import(OnSpace<transfer::Import>),
    /// Write the objects that this device holds to a folder, or to a JSON Lines file
    #[command(after_help = transfer::EXPORT_EXAMPLES)]
    Export(OnSpace<transfer::Export>),
}

impl Command {
    /// Runs the command.
    pub fn run(self) -> Result<()> {
        match self {
            Self::Select(command) => command.run(),
            Self::Leave(command) => command.run(),
            Self::Put(command) => command.run(),
            Self::Get(command) => command.run(),
            Self::Log(command) => command.run(),
            Self::Rm(command) => command.run(),
            Self::Ls(command) => command.run(),
            Self::Table(command) => command.run(),
            Self::Query(command) => command.run(),
            Self::Conflicts(command) => command.run(),
            Self::Changed(command) => command.run_on_one_or_all(),
            Self::Watch(command) => command.run(),
            Self::Status(command) => command.run(),
            Self::Sync(command) => command.run(),
            Self::Pace(command) => command.run(),
            Self::Pin(command) => command.run(),
            Self::Unsaved(command) => command.run(),
            Self::Refused(command) => command.run(),
            Self::Share(command) => command.run(),
            Self::Receive(command) => command.run(),
            Self::Proposals(command) => command.run(),
            Self::Import(command) => command.run(),
            Self::Export(command) => command.run(),
        }
    }
}
