//! The moments that follow from other moments: devices lose the cluster with their uplink, and work while they are offline.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Result, ensure};

use super::Plan;
use super::schedule::{Action, Condition, DeviceAction, MAX_MOMENTS, Moment, UplinkAction};

/// Tells each device when the uplink of the site that it is at is cut, and when no longer. `moments` are in order of time.
pub(super) fn add_cut_offs(plan: &Plan, moments: Vec<Moment>) -> Vec<Moment> {
    let mut site_of: Vec<_> = Condition::at_start(plan).iter().map(|condition| condition.place.site()).collect();
    let mut present = vec![BTreeSet::new(); plan.sites.len()];
    for (device, site) in site_of.iter().enumerate().filter_map(|(device, site)| Some((device, (*site)?))) {
        present[site].insert(device);
    }
    let mut cuts = vec![0_u32; plan.sites.len()];
    let mut is_cut_off = vec![false; plan.devices.len()];
    let mut all = Vec::with_capacity(moments.len());
    for moment in moments {
        let concerned = match moment.action {
            Action::Uplink(site, action) => {
                match action {
                    UplinkAction::Cut => cuts[site] += 1,
                    UplinkAction::Mend => cuts[site] -= 1,
                }
                Vec::from_iter(present[site].iter().copied())
            }
            Action::Device(device, DeviceAction::Move(place)) => {
                if let Some(left) = std::mem::replace(&mut site_of[device], place.site()) {
                    present[left].remove(&device);
                }
                if let Some(site) = place.site() {
                    present[site].insert(device);
                }
                vec![device]
            }
            _ => Vec::new(),
        };
        let at = moment.at;
        all.push(moment);
        for device in concerned {
            let is_cut = site_of[device].is_some_and(|site| cuts[site] > 0);
            if std::mem::replace(&mut is_cut_off[device], is_cut) != is_cut {
                let action = if is_cut { DeviceAction::CutOff } else { DeviceAction::Reconnected };
                all.push(Moment { at, action: Action::Device(device, action) });
            }
        }
    }
    all
}

/// Spreads each device's backlog evenly over each of its absences. `offline` events that overlap make one absence.
pub(super) fn add_backlogs(plan: &Plan, moments: Vec<Moment>) -> Result<Vec<Moment>> {
    let mut conditions = Condition::at_start(plan);
    let mut left_at = vec![Duration::ZERO; plan.devices.len()];
    let mut all = Vec::with_capacity(moments.len());
    for moment in moments {
        if let Action::Device(device, action) = moment.action
            && let Some((_, count)) = plan.backlog_of(device)
        {
            let was_linked = conditions[device].is_linked();
            conditions[device].apply(action);
            if was_linked {
                left_at[device] = moment.at;
            } else if conditions[device].is_linked() {
                ensure!(all.len() + count <= MAX_MOMENTS, "the backlogs add up to more than {MAX_MOMENTS} objects");
                let (left, absence) = (left_at[device], moment.at - left_at[device]);
                let at = |nth: usize| left + absence.mul_f64((nth as f64 + 0.5) / count as f64);
                // They stand ahead of the return, which matters if the absence takes no time.
                all.extend((0..count).map(|nth| Moment { at: at(nth), action: Action::Backlog(device) }));
            }
        }
        all.push(moment);
    }
    all.sort_by_key(|moment| moment.at);
    Ok(all)
}
