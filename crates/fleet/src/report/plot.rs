//! SVG plots: how long devices waited, what crowds took, a crowd at its site, and a run second by second.

use anyhow::{Context, Result, ensure};
use plotters::coord::Shift;
use plotters::prelude::*;

use super::pool::Pooled;
use super::{Crowd, Load, Report, Second, Share, Site};

const WIDTH: u32 = 900;
const PANEL_HEIGHT: u32 = 190;
const FONT: (&str, u32) = ("sans-serif", 16);
/// Colours that stay apart for colour-blind readers.
const PALETTE: [RGBColor; 4] =
    [RGBColor(0, 114, 178), RGBColor(230, 159, 0), RGBColor(0, 158, 115), RGBColor(204, 121, 167)];
const FAULT: RGBColor = RGBColor(213, 94, 0);
/// How long before a crowd, and after it, its plot begins and ends.
const AROUND_CROWD_S: f64 = 10.0;

type Curve<'a> = (&'a str, Vec<(f64, f64)>);

/// The share of waits that were over by each time.
pub fn waits(pooled: &Pooled) -> Result<String> {
    let labels = [
        ("step_ms", "in step"),
        ("content_step_ms", "selected types current"),
        ("join_ms", "joined"),
        ("widen_ms", "widened"),
    ];
    let labels = labels.into_iter().filter_map(|(key, label)| {
        let all = pooled.waits.get(key)?;
        let worst = if all.n < 100 { "longest" } else { "p99" };
        let tail = format!("median {:.1} s, {worst} {:.1} s, {} samples", all.p50 / 1e3, all.p99 / 1e3, all.n);
        Some((format!("{label}: {tail}"), &pooled.samples[key]))
    });
    let labels: Vec<_> = labels.collect();
    ensure!(!labels.is_empty(), "no device waited for anything, so there is nothing to plot");
    let curves = labels.iter().map(|(label, ms)| {
        let percent = |done: usize| 100.0 * done as f64 / ms.len() as f64;
        let steps = ms.iter().enumerate().flat_map(|(at, ms)| [(ms / 1e3, percent(at)), (ms / 1e3, percent(at + 1))]);
        (label.as_str(), steps.collect())
    });
    draw(2, |area| panel(area, "seconds waited", "% of waits over", curves.collect(), &[]))
}

/// Saves, their latency, and the devices in step, with a line at each fault of a node.
pub fn timeline(report: &Report) -> Result<String> {
    let curve = |label, value: &dyn Fn(&Second) -> f64| -> Curve {
        (label, report.timeline.iter().map(|second| (second.second as f64, value(second))).collect())
    };
    let node_faults = report.timeline.iter().flat_map(|second| {
        second.faults.iter().filter(|what| what.starts_with("node")).map(|what| (second.second as f64, what.as_str()))
    });
    let named: Vec<_> = node_faults.collect();
    let unnamed: Vec<_> = named.iter().map(|&(at, _)| (at, "")).collect();
    let percent = |count: usize, of: usize| 100.0 * count as f64 / of as f64;
    let mut in_step = vec![curve("real", &|second| percent(second.in_step, report.devices.max(1)))];
    if report.light_devices > 0 {
        in_step.push(curve("light", &|second| percent(second.light_in_step, report.light_devices)));
    }
    let worst =
        vec![curve("save", &|second| second.worst_save_ms), curve("content lag", &|second| second.worst_lag_ms)];
    draw(3, |area| {
        let panels = area.split_evenly((3, 1));
        panel(&panels[0], "", "changes saved", vec![curve("per second", &|second| second.saved as f64)], &named)?;
        panel(&panels[1], "", "worst, ms", worst, &unnamed)?;
        panel(&panels[2], "seconds", "% in step", in_step, &unnamed)
    })
}

/// The first crowd of a run with sites: who is back and in step, where the bytes come from, and what others wait meanwhile.
pub fn site(report: &Report) -> Result<String> {
    ensure!(!report.sites.is_empty(), "the run had no site");
    let crowd = report.crowds.iter().find(|crowd| crowd.step_ms.n > 0).context("no crowd came back in the run")?;
    let last_s = crowd.last_ms / 1e3;
    let shown_s = -AROUND_CROWD_S..=last_s + AROUND_CROWD_S;
    let seconds = report.timeline.iter().map(|second| (second.second as f64 - crowd.at_s, second));
    let seconds = Vec::from_iter(seconds.filter(|(at, _)| shown_s.contains(at)));
    let curve = |label, value: &dyn Fn(&Second) -> f64| -> Curve {
        (label, seconds.iter().map(|(at, second)| (*at, value(second))).collect())
    };
    let uplinks = |label, bytes: fn(&Site) -> &[u64]| {
        curve(label, &|second| {
            let all = report.sites.iter().filter_map(|site| bytes(site).get(second.second));
            mbit(all.sum::<u64>() as f64)
        })
    };

    let returns = report.returns.iter().filter(|wait| crowd.devices.split(", ").any(|group| group == wait.group));
    let returns = returns.map(|wait| (wait.at_s - crowd.at_s, wait.ms / 1e3));
    let returns = Vec::from_iter(returns.filter(|(at, _)| (0.0..=last_s).contains(at)));
    let count = |label, moment: fn(&(f64, f64)) -> f64| -> Curve {
        let by = |at: f64| returns.iter().filter(|it| moment(it) <= at).count() as f64;
        (label, seconds.iter().map(|(at, _)| (*at, by(*at))).collect())
    };
    let in_step = format!("in step, after {:.0} s at p99", crowd.step_ms.p99 / 1e3);
    let tablets = vec![count("back", |(at, _)| *at), count(&in_step, |(at, waited)| at + waited)];

    let faults = seconds.iter().flat_map(|(at, second)| second.faults.iter().map(|what| (*at, what.as_str())));
    let named = Vec::from_iter(faults.filter(|(_, what)| !what.starts_with("devices")));
    let unnamed = Vec::from_iter(named.iter().map(|&(at, _)| (at, "")));
    let from_box = vec![curve("from the box to tablets", &|second| mbit(second.box_sent_bytes))];
    let uplink = vec![
        uplinks("the uplink, down", |site| &site.down_bytes_by_second),
        uplinks("the uplink, up", |site| &site.up_bytes_by_second),
    ];
    let worst = vec![
        curve("the longest save", &|second| second.worst_save_ms / 1e3),
        curve("the longest content lag", &|second| second.worst_lag_ms / 1e3),
    ];
    draw(4, |area| {
        let panels = area.split_evenly((4, 1));
        panel(&panels[0], "", "tablets", tablets, &named)?;
        panel(&panels[1], "", "Mbit/s", from_box, &unnamed)?;
        panel(&panels[2], "", "Mbit/s", uplink, &unnamed)?;
        panel(&panels[3], "seconds after the first return", "seconds", worst, &unnamed)
    })
}

fn mbit(bytes: f64) -> f64 {
    bytes / 125_000.0
}

/// Each returning crowd's time, bytes and cost against what it has missed, with a line for each named report.
pub fn crowds(reports: &[(String, Report)]) -> Result<String> {
    ensure!(reports.len() <= PALETTE.len(), "one plot takes at most {} reports", PALETTE.len());
    ensure!(reports.iter().all(|(_, report)| !report.crowds.is_empty()), "a report has no crowd that returns");
    let mb_each = |load: &Load, bytes: fn(&Share) -> u64| {
        (bytes(&load.real) + bytes(&load.light)) as f64 / 1e6 / (load.real.n + load.light.n).max(1) as f64
    };
    let curves = |value: &dyn Fn(&Crowd, &Load) -> f64| {
        Vec::from_iter(reports.iter().map(|(name, report)| {
            let mut points = Vec::from_iter(report.crowds.iter().filter_map(|crowd| {
                let load = report.loads.iter().find(|it| it.devices == crowd.devices && it.at_s == crowd.at_s)?;
                Some((mb_each(load, |share| share.floor_bytes), value(crowd, load)))
            }));
            points.sort_by(|a, b| a.0.total_cmp(&b.0));
            (name.as_str(), points)
        }))
    };
    draw(3, |area| {
        let panels = area.split_evenly((3, 1));
        panel(&panels[0], "", "s to step, p99", curves(&|crowd, _| crowd.step_ms.p99 / 1e3), &[])?;
        panel(&panels[1], "", "MB received", curves(&|_, load| mb_each(load, |share| share.received_bytes)), &[])?;
        panel(&panels[2], "MB missed, by the floor", "nodes' core-s", curves(&|_, load| load.node_cpu_s), &[])
    })
}

fn draw(panels: u32, fill: impl FnOnce(&DrawingArea<SVGBackend, Shift>) -> Result<()>) -> Result<String> {
    let mut svg = String::new();
    {
        let area = SVGBackend::with_string(&mut svg, (WIDTH, panels * PANEL_HEIGHT)).into_drawing_area();
        area.fill(&WHITE)?;
        fill(&area)?;
        area.present()?;
    }
    Ok(svg)
}

fn panel(
    area: &DrawingArea<SVGBackend, Shift>,
    x: &str,
    y: &str,
    curves: Vec<Curve>,
    faults: &[(f64, &str)],
) -> Result<()> {
    let points = || curves.iter().flat_map(|(_, points)| points);
    let (right, top) = points().fold((1.0, 1.0), |(right, top): (f64, f64), &(x, y)| (right.max(x), top.max(y)));
    let (left, right, top) = (points().map(|(x, _)| *x).fold(0.0, f64::min), right * 1.03, top * 1.4);
    let mut chart = ChartBuilder::on(area)
        .margin(8)
        .x_label_area_size(if x.is_empty() { 22 } else { 42 })
        .y_label_area_size(72)
        .build_cartesian_2d(left..right, 0.0..top)?;
    let short = |value: &f64| ((value * 100.0).round() / 100.0).to_string();
    // The space above the curves is for the legend, and no percentage lies there.
    let y_label = |value: &f64| if y.starts_with('%') && *value > 100.0 { String::new() } else { short(value) };
    chart
        .configure_mesh()
        .x_desc(x)
        .y_desc(y)
        .y_labels(6)
        .max_light_lines(0)
        .bold_line_style(BLACK.mix(0.08))
        .label_style(FONT)
        .x_label_formatter(&short)
        .y_label_formatter(&y_label)
        .draw()?;
    for (row, &(at, what)) in faults.iter().enumerate() {
        chart.draw_series(LineSeries::new([(at, 0.0), (at, top)], FAULT.mix(0.5)))?;
        let style = ("sans-serif", 13).into_font().color(&FAULT);
        chart.draw_series([Text::new(
            what.to_owned(),
            (at + right / 300.0, top * (1.0 - 0.08 * (row % 3) as f64)),
            style,
        )])?;
    }
    for ((label, points), colour) in curves.into_iter().zip(PALETTE) {
        let style = colour.stroke_width(2);
        let series = chart.draw_series(LineSeries::new(points, style))?;
        series.label(label).legend(move |(x, y)| PathElement::new([(x, y), (x + 18, y)], style));
    }
    let mut legend = chart.configure_series_labels();
    legend.position(SeriesLabelPosition::UpperLeft).background_style(WHITE.mix(0.8)).label_font(FONT).draw()?;
    Ok(())
}
