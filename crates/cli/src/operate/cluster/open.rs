//! `instep cluster open`: lets devices into a cluster that was restored from a backup.

use std::io::{self, Write};

use anyhow::{Result, bail};
use instep_net::ClusterFolder;
use instep_node::{AdminReply, AdminRequest};

use super::admin_client;
use crate::operate::survey::{Depth, Survey, ask};
use crate::output::note;

pub async fn run(folder: &ClusterFolder) -> Result<()> {
    let client = admin_client(folder)?;
    let survey = Survey::take(&client, Depth::Spaces).await;
    survey.require_newest()?;
    for (node, answer) in survey.nodes.values() {
        if answer.is_err() {
            note(format_args!("Node {} does not answer. It opens when it meets the others.", node.index));
        } else if let AdminReply::Refused(why) = ask(&client, node, &AdminRequest::Open).await? {
            bail!("node {} stays closed: {why}", node.index);
        }
    }
    let opened = survey.spaces().iter().filter(|space| space.closed).count();
    Ok(writeln!(io::stdout(), "the cluster is open to devices; spaces that were closed: {opened}")?)
}
