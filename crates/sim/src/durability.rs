//! Checks of when a node writes: it waits for no fsync itself, and tells no peer of a fact that is not yet durable.

use instep_model::NodeIndex;
use instep_node::Incoming;

use crate::{Host, World, machine::Machine, process::Process};

impl Machine {
    /// Makes a call on the process, if it runs. An open node must leave every fsync to a job.
    pub(crate) fn call_process<T>(&mut self, call: impl FnOnce(&mut Process) -> T) -> Option<T> {
        let process = self.process.as_mut()?;
        let syncs = self.disk.syncs();
        let result = call(process);
        if matches!(process, Process::Node(_)) {
            assert_eq!(self.disk.syncs(), syncs, "{} made an fsync on its saving thread", self.name);
        }
        Some(result)
    }
}

impl World {
    /// Looks at a frame that one node sends to another.
    pub(crate) fn check_facts_are_durable(&mut self, sender: Host, receiver: Host, sent: &Incoming) {
        let receiver = self.nodes.iter().position(|node| *node == receiver).expect("it is a node") as NodeIndex;
        let machine = &mut self.machines[sender.0];
        let read_durable = |name: &str| {
            let mut found = Vec::new();
            machine.disk.any_durable(|path, bytes| {
                if path == name {
                    found = bytes.to_vec();
                }
                path == name
            });
            found
        };
        let too_soon = instep_node::unstored_fact(sent, receiver, &mut machine.last_ledger, read_durable);
        if let Some(fact) = too_soon.filter(|_| !machine.is_corrupted() && !machine.has_harmed_copy) {
            panic!("{} told of {fact} that its disk does not have yet: {sent:?}", machine.name);
        }
    }
}
