//! The boxes of this part's sites: set up with the commands that an operator would use, and struck as the schedule says.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::process::Command;
use std::sync::{Mutex, PoisonError};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};

use super::Stage;
use super::fleet::Fleet;
use super::station::starts_in_step;
use crate::cluster::{Placement, Process};
use crate::plan::Plan;
use crate::plan::schedule::{BoxAction, BoxFault};
use crate::record::Entry;
use crate::site::{BOX_ADDRESS, Sites};

/// Each site has a network of its own, so all boxes can use the same ports.
const PORT: u16 = 7420;
const HTTP_PORT: u16 = 7421;
const FINDING_LIMIT: Duration = Duration::from_secs(20);
const LOOK_EVERY: Duration = Duration::from_millis(200);

/// By the index of their sites.
pub struct Boxes(BTreeMap<usize, SiteBox>);

struct SiteBox {
    process: Process,
    /// The faults in force.
    faults: Mutex<Vec<BoxFault>>,
}

impl Boxes {
    /// Prepares a process for each of `sites` that has a box, with its data in `folder`.
    pub fn new(plan: &Plan, sites: &Sites, placement: &Placement, folder: &Path) -> Self {
        let boxes = sites.iter().filter(|(index, _)| plan.has_box(*index)).map(|(index, site)| {
            let data = folder.join(format!("box-{index}"));
            let mut process = Process::of_box(placement, site.clone(), data, format!("{BOX_ADDRESS}:{HTTP_PORT}"));
            process.arguments.push(format!("--listen={BOX_ADDRESS}:{PORT}"));
            let types = plan.box_types(index).iter(plan.types.len());
            process.arguments.extend(types.map(|kind| format!("--types={}", plan.types[kind])));
            let spaces = BTreeSet::from_iter(plan.devices_at(index).map(|device| device.space));
            process.arguments.extend(spaces.into_iter().map(|space| space_option(plan, space)));
            (index, SiteBox { process, faults: Mutex::default() })
        });
        Self(boxes.collect())
    }

    /// Each one's process, with the index of its site.
    pub fn processes(&self) -> impl Iterator<Item = (usize, &Process)> {
        self.0.iter().map(|(site, it)| (*site, &it.process))
    }

    /// Makes each box, admits it to its spaces, and starts it. It ends once all are in step.
    pub async fn set_up(&self, stage: &Stage) -> Result<()> {
        let cluster = stage.cluster.folder();
        for (site, process) in self.processes() {
            let instep = |verb: &str| {
                let mut command = Command::new(process.program());
                command.args(["site", verb, "--cluster"]).arg(cluster.cluster_file());
                command
            };
            let id = output_of(instep("init").arg(process.data()))?;
            // A box that is wiped is put back to this.
            process.snapshot()?;
            let spaces = stage.plan.box_spaces(site);
            if !spaces.is_empty() {
                let mut admit = instep("admit");
                admit.arg(id).arg(format!("--address={BOX_ADDRESS}:{PORT}")).arg("--admin").arg(cluster.admin_key());
                output_of(admit.args(spaces.into_iter().map(|space| space_option(&stage.plan, space))))?;
            }
            process.start_box()?;
        }
        while !self.processes().all(|(_, process)| process.is_ready()) {
            tokio::time::sleep(LOOK_EVERY).await;
        }
        Ok(())
    }

    /// Waits until the devices that start in step beside a box have gone to it. Those that do not are left to the run to show.
    pub async fn await_devices(&self, stage: &Stage, fleet: &Fleet) {
        let (plan, began) = (&stage.plan, Instant::now());
        let devices = self.0.keys().flat_map(|site| plan.devices_at(*site)).map(|device| device.index);
        let mut absent = Vec::from_iter(devices.filter(|device| starts_in_step(plan, *device)));
        while !absent.is_empty() && began.elapsed() < FINDING_LIMIT {
            tokio::time::sleep(LOOK_EVERY).await;
            absent.retain(|device| !fleet.is_at_box(*device));
        }
        if let Some(first) = absent.first() {
            eprintln!("{} devices have not gone to their box, such as {}", absent.len(), plan.device_name(*first));
        }
    }

    /// Notes that a fault has begun or ended, without acting on it.
    pub fn account_for(&self, site: usize, action: BoxAction) {
        let Some(mut faults) = self.0.get(&site).map(SiteBox::faults) else { return };
        match action {
            BoxAction::Strike(fault) => faults.push(fault),
            BoxAction::Lift(fault) => drop(faults.iter().position(|it| *it == fault).map(|at| faults.remove(at))),
        }
    }

    /// Begins or ends a fault, if this part runs a box at that site.
    pub fn strike(&self, stage: &Stage, site: usize, action: BoxAction) -> Result<()> {
        let Some(struck) = self.0.get(&site) else { return Ok(()) };
        self.account_for(site, action);
        struck.bring_in_line()?;
        let what = format!("box of {} {action}", stage.plan.sites[site].name);
        stage.recorder.note(&Entry::Fault { at: stage.recorder.now(), what });
        if action == BoxAction::Strike(BoxFault::Wipe) {
            struck.process.rewind()?;
        }
        Ok(())
    }

    /// Starts, and freezes, all as their faults say.
    pub fn bring_all_in_line(&self) -> Result<()> {
        self.0.values().try_for_each(SiteBox::bring_in_line)
    }
}

impl SiteBox {
    fn faults(&self) -> std::sync::MutexGuard<'_, Vec<BoxFault>> {
        self.faults.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn bring_in_line(&self) -> Result<()> {
        let faults = self.faults().clone();
        if faults.iter().any(|fault| *fault != BoxFault::Pause) {
            self.process.measure(Duration::from_millis(50));
            self.process.kill();
            return Ok(());
        }
        self.process.start_box()?;
        Ok(self.process.set_paused(!faults.is_empty())?)
    }
}

fn space_option(plan: &Plan, space: usize) -> String {
    format!("--space={}", plan.spaces[space].name)
}

/// Runs a command to its end, and returns what it printed.
fn output_of(command: &mut Command) -> Result<String> {
    let output = command.output().with_context(|| format!("cannot start {command:?}"))?;
    ensure!(output.status.success(), "{command:?} failed: {}", String::from_utf8_lossy(&output.stderr).trim());
    Ok(String::from_utf8_lossy(&output.stdout).trim().to_owned())
}
