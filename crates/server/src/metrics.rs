//! The node's figures, in Prometheus's text format. No label holds text that a device's user chose.

use std::time::Duration;

use instep_net::Traffic;
use instep_node::{Figures, PeerStatus, SaveTimes, Status, Timer};
use prometheus::{
    Histogram, HistogramOpts, HistogramVec, IntCounter, IntCounterVec, IntGaugeVec, Opts, Registry, TextEncoder,
};

const BUCKETS_S: [f64; 12] = [0.0001, 0.0005, 0.001, 0.0025, 0.005, 0.01, 0.025, 0.1, 0.25, 1.0, 5.0, 30.0];

/// How long the driver's own work takes, and how much of it there is.
#[derive(Clone)]
pub(crate) struct Timings {
    saving: Histogram,
    serving: Histogram,
    visits: Histogram,
    jobs: HistogramVec,
    peer_messages: IntCounter,
}

impl Timings {
    pub(crate) fn new() -> Self {
        let options = |name, help| HistogramOpts::new(name, help).buckets(BUCKETS_S.into());
        let jobs = options("instep_job_seconds", "Disk work done off those threads, such as fsyncs and merges.");
        let valid = "the names and buckets are valid";
        let plain = |name, help| Histogram::with_opts(options(name, help)).expect(valid);
        Self {
            saving: plain("instep_core_turn_seconds", "Turns of the saving thread. The sum is the time it was busy."),
            serving: plain("instep_serving_turn_seconds", "The same for the thread that serves devices."),
            visits: plain("instep_visit_seconds", "Times for which the serving thread has kept the saving one out."),
            jobs: HistogramVec::new(jobs, &["kind"]).expect(valid),
            peer_messages: IntCounter::new("instep_peer_messages_total", "Messages sent to peers.").expect(valid),
        }
    }

    pub(crate) fn saving_turn(&self, took: Duration) {
        self.saving.observe(took.as_secs_f64());
    }

    pub(crate) fn serving_turn(&self, took: Duration) {
        self.serving.observe(took.as_secs_f64());
    }

    pub(crate) fn visit(&self, took: Duration) {
        self.visits.observe(took.as_secs_f64());
    }

    pub(crate) fn job(&self, kind: &str, took: Duration) {
        self.jobs.with_label_values(&[kind]).observe(took.as_secs_f64());
    }

    pub(crate) fn sent_to_peer(&self, messages: usize) {
        self.peer_messages.inc_by(messages as u64);
    }

    pub(crate) fn core_busy_s(&self) -> f64 {
        self.saving.get_sample_sum()
    }
}

pub(crate) fn render(
    status: &Status,
    figures: &Figures,
    traffic: &Traffic,
    timings: &Timings,
) -> prometheus::Result<String> {
    let registry = Registry::new();
    for (name, help, value) in gauges(status) {
        let gauge = IntGaugeVec::new(Opts::new(name, help).namespace("instep"), &[])?;
        gauge.with_label_values::<&str>(&[]).set(value as i64);
        registry.register(Box::new(gauge))?;
    }
    for (name, help, value) in counters(status, traffic) {
        let counter = IntCounter::with_opts(Opts::new(name, help).namespace("instep"))?;
        counter.inc_by(value);
        registry.register(Box::new(counter))?;
    }
    for (name, help, value) in PEER_GAUGES {
        let gauge = IntGaugeVec::new(Opts::new(name, help).namespace("instep"), &["peer"])?;
        for peer in &status.peers {
            gauge.with_label_values(&[peer.index.to_string()]).set(value(peer) as i64);
        }
        registry.register(Box::new(gauge))?;
    }
    let help = "Always 1. Its label has the version of instep that the node runs.";
    let build = IntGaugeVec::new(Opts::new("build_info", help).namespace("instep"), &["version"])?;
    build.with_label_values(&[&status.release]).set(1);
    registry.register(Box::new(build))?;
    register_labelled(&registry, status, figures)?;
    for histogram in [&timings.saving, &timings.serving, &timings.visits] {
        registry.register(Box::new(histogram.clone()))?;
    }
    registry.register(Box::new(timings.jobs.clone()))?;
    registry.register(Box::new(timings.peer_messages.clone()))?;
    #[cfg(target_os = "linux")]
    registry.register(Box::new(prometheus::process_collector::ProcessCollector::for_self()))?;
    Ok(TextEncoder::new().encode_to_string(&registry.gather())? + &render_save_times(&figures.save_times))
}

fn register_labelled(registry: &Registry, status: &Status, figures: &Figures) -> prometheus::Result<()> {
    let gauge = |name: &str, help: &str, labels: &[&str]| {
        let gauge = IntGaugeVec::new(Opts::new(name, help).namespace("instep"), labels)?;
        registry.register(Box::new(gauge.clone())).map(|()| gauge)
    };
    let maps = [&status.map].into_iter().chain(status.transition.as_ref().map(|change| &change.target));
    let zone = maps.filter_map(|map| map.node(status.index)).next().map_or("", |node| &node.zone);
    let info = gauge("node_info", "Always 1. Its labels have the node's number and zone.", &["node", "zone"])?;
    info.with_label_values(&[status.index.to_string().as_str(), zone]).set(1);

    let spaces = gauge("group_spaces", "Its spaces that have these owners under this map.", &["owners", "map"])?;
    let unavailable =
        gauge("group_spaces_unavailable", "Those in which it knows of no two that can save.", &["owners"])?;
    for (owners, group) in &figures.groups {
        let owners = owners.map(|node| node.to_string()).join(",");
        spaces.with_label_values(&[&owners, &status.map.version.to_string()]).set(group.spaces as i64);
        unavailable.with_label_values(&[&owners]).set(group.unavailable as i64);
    }

    let stored = gauge("space_stored_bytes", "About how much of the node's disk a space takes.", &["space"])?;
    for (space, bytes) in &figures.stored_bytes {
        stored.with_label_values(&[space.to_string()]).set(*bytes as i64);
    }
    let help = "Bytes of feeds, pages and large payloads sent to a space's devices.";
    let sent = IntCounterVec::new(Opts::new("instep_space_sent_bytes_total", help), &["space"])?;
    for (space, bytes) in &figures.sent_bytes {
        sent.with_label_values(&[space.to_string()]).inc_by(*bytes);
    }
    registry.register(Box::new(sent))?;

    let help = "When `cluster repair` or `cluster expire` has last ended with this outcome.";
    let runs = gauge("timer_run_timestamp_seconds", help, &["timer", "outcome"])?;
    for (run, time_ms) in &figures.timer_runs_ms {
        let timer = match run.timer {
            Timer::Repair => "repair",
            Timer::Expire => "expire",
        };
        runs.with_label_values(&[timer, if run.has_failed { "failed" } else { "ok" }]).set((time_ms / 1000) as i64);
    }
    Ok(())
}

/// The library's histograms take only single observations.
fn render_save_times(times: &SaveTimes) -> String {
    let name = "instep_save_seconds";
    let mut text =
        format!("# HELP {name} From the admission of an offer until it is saved.\n# TYPE {name} histogram\n");
    let limits = SaveTimes::LIMITS_MS.iter().map(|limit_ms| (*limit_ms as f64 / 1000.0).to_string());
    let mut total = 0;
    for (limit, count) in limits.chain(["+Inf".into()]).zip(times.counts) {
        total += count;
        text += &format!("{name}_bucket{{le=\"{limit}\"}} {total}\n");
    }
    text + &format!("{name}_sum {}\n{name}_count {total}\n", times.sum.as_secs_f64())
}

/// A name, its help text, and its value or the way to get it.
type Figure<T> = (&'static str, &'static str, T);

fn gauges(status: &Status) -> Vec<Figure<u64>> {
    let payload_disk = status.payload_disk_bytes;
    let disk = [
        ("disk_free_bytes", "The free space on the node's disk.", status.disk_free_bytes),
        ("disk_size_bytes", "The size of that disk.", status.disk_total_bytes),
        ("payload_disk_free_bytes", "The free space on the disk of large payloads.", payload_disk.map(|it| it.0)),
        ("payload_disk_size_bytes", "The size of that disk.", payload_disk.map(|it| it.1)),
    ];
    let mut gauges = vec![
        ("ready", "1 if the node has caught up and can save to every space it has.", status.ready.into()),
        ("recovering", "1 while the node reads back data that it lost.", status.recovering.into()),
        ("closed", "1 while spaces wait for `instep cluster open`.", (!status.closure.is_empty()).into()),
        ("storage_full", "1 while the disk is full or failing.", status.storage_full.into()),
        ("storage_stalled", "1 while fsyncs do not return.", status.storage_stalled.into()),
        ("lacks_bbr", "1 if the node cannot use BBR, which slows devices on lossy links.", status.lacks_bbr.into()),
        ("map_version", "The version of the cluster map in force.", status.map.version),
        ("map_changing", "1 while the cluster moves to a new map.", status.transition.is_some().into()),
        ("spaces", "Spaces on this node.", status.spaces),
        (
            "spaces_unavailable",
            "Owned spaces in which it knows of no two owners that can save.",
            status.spaces_unavailable,
        ),
        ("spaces_degraded", "Other owned spaces that lack a current copy.", status.spaces_degraded),
        ("spaces_behind", "Owned spaces in which the node may lack changes saved over 3 s ago.", status.spaces_behind),
        (
            "spaces_lacking_payloads",
            "Others, in which it lacks such a change's payload.",
            status.spaces_lacking_payloads,
        ),
        ("lacks_room", "1 while a large payload waits for room on the disk.", status.lacks_room.into()),
        ("payloads_failing", "1 while errors keep large payloads off the disk.", status.payload_error.is_some().into()),
        ("device_connections", "Connected devices.", status.devices),
        ("subscriptions", "Open streams, one for each device and space.", status.subscriptions),
        ("subscriptions_catching_up", "Streams that are catching up.", status.catching_up),
        ("widening_devices", "Devices that fetched content in bulk in the last few seconds.", status.fetching),
        ("disk_bytes", "The size of the node's folder, payloads included.", status.disk_bytes),
        ("cache_bytes", "The part of that which caches runs for devices that were away long.", status.cache_bytes),
        ("log_bytes", "The length of the node's log.", status.log_bytes),
        ("unsaved_changes", "Changes logged here and not yet known to be on a second owner.", status.unsaved),
        ("waiting_devices", "Devices whose backlogs are held back.", status.strain.waiting_devices),
        ("held_bytes", "The memory that their offers take.", status.strain.held_bytes),
        ("saving_bytes_per_second", "How fast the node has been seen to save.", status.strain.saving_bytes_per_s),
        ("memory_limit_bytes", "The memory from which its budgets follow.", status.strain.memory_bytes),
        ("spaces_stopped", "Large spaces that get no more of its disk.", status.strain.stopped_spaces.len() as u64),
        ("missing_payloads", "Large payloads still to be fetched from a peer.", status.missing_payloads),
        ("lost_payloads", "Those of them that no owner has.", status.lost_payloads),
        ("unremoved_payloads", "Deleted large payloads that the disk refuses to remove.", status.unremoved_payloads),
        ("former_spaces", "Spaces that have moved away, and whose old copies are still kept.", status.former_spaces),
        ("set_apart_bytes", "Damaged logs that are set apart and still kept.", status.set_apart_bytes),
        ("damaged_trees", "Trees that follow from a change which no owner has.", status.damaged_trees),
    ];
    gauges.extend(disk.into_iter().filter_map(|(name, help, value)| Some((name, help, value?))));
    if let Some(backup) = &status.backup {
        let is_failing = backup.failure.is_some() || backup.troubled_spaces > 0;
        gauges.push(("backup_failing", "1 while the backup that follows reports a failure.", is_failing.into()));
        let help = "The backup has all that was saved before this time. Its lag is the present less this.";
        gauges.extend(backup.complete_to_ms.map(|time_ms| ("backup_complete_timestamp_seconds", help, time_ms / 1000)));
    }
    gauges
}

fn counters(status: &Status, traffic: &Traffic) -> Vec<Figure<u64>> {
    let counters = &status.counters;
    vec![
        ("offered_changes_total", "Changes that devices offered, repeats included.", counters.offered),
        ("saved_changes_total", "Offers answered as saved.", counters.saved),
        ("refused_changes_total", "Offers answered as refused.", counters.refused),
        ("deferred_changes_total", "Offers that have to be made again.", counters.deferred),
        ("visible_changes_total", "Changes made visible, whichever owner took them in.", counters.visible),
        ("device_bytes_total", "Bytes of feeds, pages and answers sent to devices.", counters.device_bytes),
        ("comparison_steps_total", "Steps of range comparisons answered.", counters.comparison_steps),
        ("runs_made_total", "Runs made from the store, for devices that were away long.", counters.runs_made),
        ("runs_fetched_total", "Such runs fetched from an owner.", counters.runs_fetched),
        ("cache_hits_total", "Such runs read from the cache on disk.", counters.cache_hits),
        (
            "cache_failures_total",
            "Files of that cache that were damaged, missing or too slow.",
            counters.cache_failures,
        ),
        ("served_trees_total", "Trees sent in pages and pulls.", counters.trees_served),
        ("deferred_fetches_total", "Fetches told to come back later.", counters.fetches_deferred),
        ("shipped_bytes_total", "Bytes of changes sent to peers.", counters.shipped_bytes),
        ("log_syncs_total", "Group commits.", counters.log_syncs),
        ("repaired_trees_total", "Trees found short or with a damaged payload.", counters.repaired_trees),
        ("damaged_log_bytes_total", "Bytes of damaged logs that were set apart.", counters.damaged_log_bytes),
        ("salvaged_total", "Changes taken back from a log that was set apart.", counters.salvaged),
        ("mended_blocks_total", "Blocks of the log mended from its parity.", counters.mended_blocks),
        ("scrub_passes_total", "Full passes of the background scrub.", counters.scrub_passes),
        ("sent_bytes_total", "Bytes sent to devices and peers, TLS included.", traffic.bytes_sent()),
        ("received_bytes_total", "Bytes received from devices and peers, TLS included.", traffic.bytes_received()),
    ]
}

type OfPeer = fn(&PeerStatus) -> u64;

const PEER_GAUGES: [Figure<OfPeer>; 5] = [
    ("peer_late_percent", "In how many recent heartbeats an answer of the peer was late.", |peer| {
        peer.late_percent.into()
    }),
    ("peer_connected", "1 if this node and the peer follow each other's logs.", |peer| peer.connected.into()),
    ("peer_has_twin", "1 if a second process with the peer's key has lately been seen.", |peer| peer.has_twin.into()),
    ("peer_behind_bytes", "How much of the peer's log this node has yet to read.", |peer| peer.behind_bytes),
    ("peer_unacknowledged_bytes", "How much of this node's log the peer has yet to acknowledge.", |peer| {
        peer.unacknowledged_bytes
    }),
];
