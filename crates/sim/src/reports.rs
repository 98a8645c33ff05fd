//! What devices report of themselves.

use std::time::Duration;

use instep_backup::Network;
use instep_model::NodeIndex;
use instep_node::{AdminReply, AdminRequest};
use instep_wire::{DeviceReport, ToDevice, ToNode, encode};

use crate::{Tablet, World, command::Command};

impl World {
    /// The report that a node gives the operator for a tablet, if it has any.
    pub fn report_at(&mut self, node: NodeIndex, tablet: Tablet) -> Option<DeviceReport> {
        let key = (tablet.space, self.machines[tablet.host.0].key.id());
        let mut command = Command::start(self);
        command.send(node, ToNode::Admin(encode(&AdminRequest::LastSeen(None))));
        let heard = command.receive(Duration::from_secs(5)).expect("nothing interrupts it");
        let Some((_, Ok(ToDevice::Admin(reply)))) = heard else { panic!("node {node} does not answer") };
        let Ok(AdminReply::LastSeen(entries)) = AdminReply::read(&reply) else { panic!("node {node} refuses") };
        entries.into_iter().find(|seen| seen.key() == key)?.report
    }

    /// Only a restore loses objects. A lying node can also make a tablet drop stubs, of objects that it has made up.
    pub(crate) fn check_reported_losses(&self, tablet: Tablet) {
        let may_have_lost = self.record.is_restored() || self.wiretap.misled.contains(&tablet.host);
        let lost = self.status(tablet).lost_objects;
        assert!(
            may_have_lost || lost == 0,
            "{} counts {lost} objects as lost, with no restore",
            self.name(tablet.host)
        );
    }
}
