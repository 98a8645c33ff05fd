//! The links, and what is done over each.

use std::time::Duration;

use crate::wire::{PACKET_BYTES, Shape};

#[derive(Clone, Copy, PartialEq)]
pub enum Job {
    /// The tablet comes online, and gets in step.
    Return,
    /// It is in step, and saves a photo of 5 MB.
    Photo,
}

#[derive(Clone, Copy)]
pub enum Mishap {
    /// Every packet is lost for this long.
    Outage(Duration),
    /// The tablet gets another address, and its app calls `wake`.
    NewAddress,
    /// Every packet to and from the tablet's node is lost from now on.
    SilentNode,
}

#[derive(Clone, Copy)]
pub struct Row {
    pub name: &'static str,
    pub job: Job,
    pub shape: Shape,
    pub mishap: Option<Mishap>,
    /// Whether the tablet's system lets it choose a congestion control.
    pub may_choose: bool,
    /// Whether it makes small changes meanwhile.
    pub has_saves: bool,
    /// The only node that it can reach.
    pub only_node: Option<instep_model::NodeIndex>,
}

pub fn all() -> Vec<Row> {
    let (ms, none) = (Duration::from_millis, Duration::ZERO);
    let clean = Shape {
        mbit_s: 20.0,
        round_trip: ms(60),
        queue: ms(60),
        loss: 0.0,
        fade: none,
        jitter: none,
        mtu: PACKET_BYTES,
    };
    let lossy = Shape { loss: 0.01, ..clean };
    let back = |name, shape| Row {
        name,
        job: Job::Return,
        shape,
        mishap: None,
        may_choose: true,
        has_saves: false,
        only_node: None,
    };
    let struck = |name, mishap| Row { mishap: Some(mishap), ..back(name, clean) };
    let photo = |name, shape| Row { job: Job::Photo, ..back(name, shape) };
    let saving = |row| Row { has_saves: true, ..row };
    vec![
        back("clean", clean),
        back("queue-20ms", Shape { queue: ms(20), ..clean }),
        back("queue-1s", Shape { queue: ms(1000), ..clean }),
        back("loss-1%", lossy),
        back("fades-20ms", Shape { fade: ms(20), ..clean }),
        back("loss-3%", Shape { loss: 0.03, ..clean }),
        back("jitter-30ms", Shape { jitter: ms(30), ..clean }),
        struck("outage-2s", Mishap::Outage(ms(2000))),
        struck("new-address", Mishap::NewAddress),
        struck("silent-node", Mishap::SilentNode),
        back("mtu-1400", Shape { mtu: 1400, ..clean }),
        photo("photo-1%", lossy),
        Row { may_choose: false, ..photo("photo-1%-no-choice", lossy) },
        saving(back("saves-return", clean)),
        saving(back("saves-return-1%", lossy)),
        saving(photo("saves-photo", clean)),
        saving(photo("saves-photo-1%", lossy)),
    ]
}
