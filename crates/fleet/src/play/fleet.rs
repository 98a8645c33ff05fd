//! The real and light devices of one part, and handing each its cues and writes.

use std::sync::{Arc, mpsc};

use anyhow::Result;
use foldhash::HashMap;
use tokio::sync::watch;

use super::Stage;
use super::light::Light;
use super::real::Real;
use super::runtimes::Runtimes;
use super::station::{Cue, Station};
use super::writes::Job;
use crate::plan::DevicePlan;
use crate::plan::schedule::Condition;
use crate::record::Time;

/// This part's devices.
pub struct Fleet {
    pub real: Vec<Real>,
    pub light: HashMap<usize, Light>,
    pub light_runtimes: Runtimes,
    /// Writes that a device could not make.
    pub returned: mpsc::Receiver<Job>,
    /// Keeps that channel open in a part without real devices.
    _returning: mpsc::Sender<Job>,
}

impl Fleet {
    pub fn spawn(stage: &Arc<Stage>, conditions: &[Condition]) -> Result<Self> {
        let (returning, returned) = mpsc::channel();
        let own = stage.plan.devices.iter().filter(|device| device.slot == 0 && stage.part.plays(device));
        let (own_light, own_real): (Vec<&DevicePlan>, Vec<_>) = own.partition(|device| device.light);
        let stations = |device: &DevicePlan| Station::all_of(stage, *device, conditions[device.index]);
        let mut real = Vec::new();
        for device in own_real {
            real.extend(Real::spawn(stations(device), returning.clone())?);
        }
        let links = own_light.iter().map(|device| stage.plan.shape_at(device.index, Time::ZERO));
        let light_runtimes = Runtimes::start(links, !stage.has_nodes())?;
        let mut light = HashMap::default();
        for (device, runtime) in own_light.into_iter().zip(light_runtimes.handles().cycle()) {
            light.extend(Light::spawn(stations(device), runtime)?.into_iter().map(|light| (light.index, light)));
        }
        Ok(Self { real, light, light_runtimes, returned, _returning: returning })
    }

    fn real(&self, device: usize) -> Option<&Real> {
        self.real.binary_search_by_key(&device, |real| real.index).ok().map(|at| &self.real[at])
    }

    pub fn cue(&self, device: usize, cue: Cue) {
        self.real(device).inspect(|real| real.cue(cue));
        self.light.get(&device).inspect(|light| light.cue(cue));
    }

    pub fn cue_all(&self, cue: Cue) {
        for real in &self.real {
            real.cue(cue);
        }
        for light in self.light.values() {
            light.cue(cue);
        }
    }

    pub fn write(&self, job: Option<Job>) {
        let Some(job) = job else { return };
        if let Some(real) = self.real(job.device) {
            real.write(job);
        } else if let Some(light) = self.light.get(&job.device) {
            light.write(job);
        }
    }

    /// Whether a device is in step at a box.
    pub fn is_at_box(&self, device: usize) -> bool {
        let status = self.real(device).and_then(|real| real.space()?.status().ok());
        status.is_some_and(|status| status.in_step && status.site.is_some_and(|site| site.is_in_use))
            || self.light.get(&device).is_some_and(Light::is_at_box)
    }

    /// Stops the light devices.
    pub fn into_real(self) -> Vec<Real> {
        self.real
    }

    /// Each device in each of its spaces, and whether it is in step there by its last claim.
    pub fn in_step(&self) -> impl Iterator<Item = (usize, &watch::Receiver<bool>)> {
        let real = self.real.iter().map(|real| (real.index, &real.in_step));
        real.chain(self.light.values().map(|light| (light.index, &light.in_step)))
    }
}
