//! `instep space history`: who has granted what to whom, and when.

use std::io::{self, BufWriter, Write};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::Result;
use clap::Args;
use instep_model::{Change, DeviceId, Grant, Members, SpaceId};
use serde_json::json;

use super::space::{Access, describe_grant, in_space, space_to_read};
use crate::output::{Format, plain};

#[derive(Args)]
pub struct History {
    /// The space's name, id or id prefix
    space: String,
    /// Only what concerns this device
    #[arg(long, value_name = "ID")]
    of: Option<DeviceId>,
    #[command(flatten)]
    access: Access,
    #[command(flatten)]
    format: Format,
}

/// What one edit does to one device.
struct Step<'a> {
    edit: &'a Change,
    device: DeviceId,
    action: &'static str,
    grant: Option<Grant>,
    /// What the device has after it. That is less if an edit which this one does not replace gives less.
    result: Option<Grant>,
}

impl History {
    pub async fn run(self) -> Result<()> {
        let client = self.access.client()?;
        let id = space_to_read(&client, &self.space).await?;
        let (members, edits) = client.members_and_history(id).await.map_err(in_space(&self.space))?;
        let steps = steps(id, client.map().admin, &edits).filter(|step| self.of.is_none_or(|of| of == step.device));
        let label = |device| members.label(&device).map(|(_, label)| label);
        let mut out = BufWriter::new(io::stdout().lock());
        if self.format.json {
            let describe = |Step { edit, device, action, grant, result }| {
                let [grant, result] = [grant, result].map(|grant| grant.as_ref().map(describe_grant));
                json!({"edit": edit.id(), "time_ms": edit.time_ms, "by": edit.author, "action": action, "device": device,
                    "label": label(device), "grant": grant, "result": result})
            };
            writeln!(
                out,
                "{}",
                json!({"id": id, "name": members.name(), "history": Vec::from_iter(steps.map(describe))})
            )?;
        } else {
            for Step { edit, device, action, grant, .. } in steps {
                // Later times have no such form.
                let time = UNIX_EPOCH + Duration::from_millis(edit.time_ms.min(253_402_300_799_000));
                let grant = grant.map(|grant| format!(" {grant}")).unwrap_or_default();
                let label = label(device).map(|label| format!(" # {label}")).unwrap_or_default();
                let (time, rest) = (humantime::format_rfc3339_seconds(time), format!("{grant}{label}"));
                writeln!(out, "{time} {:.8} {action} {device}{}", edit.author.to_string(), plain(&rest))?;
            }
        }
        Ok(out.flush()?)
    }
}

fn steps(space: SpaceId, admin: DeviceId, edits: &[Change]) -> impl Iterator<Item = Step<'_>> {
    let mut members = Members::new(space, admin);
    edits.iter().flat_map(move |edit| {
        let mut alone = Members::new(space, admin);
        alone.apply(edit);
        members.apply(edit);
        let step = |device| {
            let (grant, result) = (alone.grant(&device), members.grant(&device));
            let action = match (alone.ban(&device), &grant) {
                (Some(ban), _) if ban.is_lifted => "lift_ban",
                (Some(_), _) => "ban",
                (None, Some(_)) => "grant",
                (None, None) => "revoke",
            };
            Step { edit, device, action, grant, result }
        };
        Vec::from_iter(alone.named_devices().map(step))
    })
}
