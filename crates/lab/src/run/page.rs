//! A run's figures as one page that needs nothing else: `report.html`.

use std::fmt::Display;

use anyhow::Result;
use maud::{DOCTYPE, Markup, PreEscaped, html};
use plotters::prelude::*;

use super::{footprint::Sizes, report::Report, shares::Merged};
use crate::{
    episodes::Phases,
    faults::{Absence, outages},
    latency::Latency,
    service::{Second, Service},
    size::Size,
};

const STYLE: &str = "body{font:15px/1.5 system-ui,sans-serif;max-width:960px;margin:2em auto;\
    padding:0 1em;color:#222}pre{background:#f4f4f4;padding:1em;white-space:pre-wrap;font-size:12px}\
    svg{max-width:100%}table{border-collapse:collapse}td,th{padding:.2em 1em;text-align:right;\
    border-bottom:1px solid #ddd}td:first-child,th:first-child{text-align:left}";

const COLOURS: [RGBColor; 4] =
    [RGBColor(150, 160, 175), RGBColor(20, 90, 190), RGBColor(225, 130, 20), RGBColor(30, 140, 90)];

/// A line's name, and its value at each time in seconds. It has a gap where there is none.
type Line = (&'static str, Vec<(f64, Option<f64>)>);

/// What all charts have in common.
struct Timeline {
    length_s: f64,
    /// When a fault began.
    marks_s: Vec<f64>,
    /// Outages, and a surge or a flood.
    bands_s: Vec<[f64; 2]>,
}

pub fn render(report: &Report, absences: &[Absence]) -> Result<String> {
    let Report { service, size, footprint, flood, surge, .. } = report;
    let floods_s = flood.iter().map(|f| [f.flood.from_us, f.flood.until_us].map(in_s));
    let episodes_s = floods_s.chain(surge.iter().map(|surge| surge.between_s));
    let timeline = Timeline::of(service, absences, episodes_s);
    let samples = |name, size: fn(&Sizes) -> f64| -> Line {
        (name, footprint.samples.iter().map(|s| (s.at_s, Some(size(&s.largest)))).collect())
    };
    let sizes = [
        samples("log", |sizes| sizes.log_mb),
        samples("memory", |sizes| sizes.rss_mb),
        samples("snapshot", |sizes| sizes.snapshot_mb),
        samples("history", |sizes| sizes.history_mb),
    ];
    let more = html! {
        (timeline.chart("the most that any replica has, in MB", &sizes)?)
        (latencies(service, episodes(report)))
        h2 { "Cost per transfer" }
        (costs(report))
    };
    page(report, size, service, &timeline, more)
}

pub fn render_merged(merged: &Merged, absences: &[Absence]) -> Result<String> {
    let Merged { service, size, .. } = merged;
    page(merged, size, service, &Timeline::of(service, absences, []), latencies(service, html! {}))
}

fn page(
    summary: impl Display,
    size: &Size,
    service: &Service,
    timeline: &Timeline,
    more: Markup,
) -> Result<String> {
    let seconds = |name, value: fn(&Second) -> Option<f64>| -> Line {
        let point = |(at, second)| (f64::from(at) + 0.5, value(second));
        (name, (0..).zip(&service.per_second).map(point).collect())
    };
    let rates = [
        seconds("offered", |second| Some(second.offered as f64)),
        seconds("committed", |second| Some(second.commits as f64)),
        seconds("refused", |second| Some(second.refused as f64)),
    ];
    let waits = [seconds("p50", |second| second.p50_ms), seconds("p99", |second| second.p99_ms)];
    let title =
        format!("{:.0} transfers a second on {} shards", service.offered_per_s, size.shards);
    let page = html! {
        (DOCTYPE)
        meta charset="utf-8";
        title { (title) }
        style { (PreEscaped(STYLE)) }
        h1 { (title) }
        pre { (summary) }
        h2 { "Over time" }
        p {
            @if !timeline.marks_s.is_empty() { "Each red mark is the start of a fault. " }
            @if !timeline.bands_s.is_empty() { "An outage, a surge or a flood is shaded. " }
            "A percentile has a gap where it lands on a transfer that failed."
        }
        (timeline.chart("transfers a second", &rates)?)
        (timeline.chart("latency in ms, by when the transfer was due", &waits)?)
        (more)
    };
    Ok(page.into_string())
}

fn episodes(Report { outage, surge, flood, .. }: &Report) -> Markup {
    let phases = |name: &str, phases: &Phases| {
        html! {
            (row(&format!("{name}, during it"), &phases.during))
            (row(&format!("{name}, outside it"), &phases.outside))
        }
    };
    html! {
        @if let Some(outage) = outage {
            (phases("Avoiding the outage", &outage.avoiding))
            (phases("Those on stuck accounts", &outage.avoiding_on_stuck_accounts))
        }
        @if let Some(surge) = surge { (phases("Sent despite the surge", &surge.sent)) }
        @if let Some(flood) = flood {
            (phases("Neighbours of the flood", &flood.neighbours.transfers))
        }
    }
}

fn latencies(service: &Service, more: Markup) -> Markup {
    html! {
        h2 { "Latency in ms" }
        table {
            tr { @for heading in ["", "count", "failed", "p50", "p98", "p99", "p99.9", "max"] { th { (heading) } } }
            (row("All transfers", &service.latency_ms))
            @for (shards, latency) in &service.latency_ms_by_shards {
                (row(&format!("Shards touched: {shards}"), latency))
            }
            @if let Some((cooperative, latency)) = &service.worst_cooperative {
                (row(&format!("The worst cooperative, {cooperative}"), latency))
            }
            (more)
            (row("Reads", &service.read_latency_ms))
            (row("The load generator's own lag", &service.send_lag_ms))
        }
    }
}

fn row(name: &str, &Latency { count, failed, p50, p98, p99, p999, max }: &Latency) -> Markup {
    html! {
        tr {
            td { (name) }
            td { (count) }
            td { (failed) }
            @for ms in [p50, p98, p99, p999, max] {
                td { @if count > 0 { (ms.map_or("never".to_owned(), |ms| format!("{ms:.0}"))) } }
            }
        }
    }
}

fn costs(report: &Report) -> Markup {
    let history_bytes = report.footprint.history_bytes_per_transfer;
    let gateways = report.gateway_cpu_us_per_transfer.map(|cpu_us| format!("{cpu_us:.0} µs"));
    let costs = [
        ("CPU of all replicas", format!("{:.0} µs", report.replica_cpu_us_per_transfer)),
        ("CPU of the gateways", gateways.unwrap_or("none".to_owned())),
        ("CPU of the lab", format!("{:.0} µs", report.client_cpu_us_per_transfer)),
        ("Packets", format!("{:.2}", report.packets_per_transfer)),
        ("Fsyncs", format!("{:.2}", report.fsyncs_per_transfer)),
        ("History on all replicas", format!("{history_bytes:.0} bytes")),
        ("The archive", format!("{:.0} bytes", report.footprint.archive_bytes_per_transfer)),
    ];
    html! { table { @for (name, cost) in costs { tr { td { (name) } td { (cost) } } } } }
}

fn in_s(at_us: u64) -> f64 {
    at_us as f64 / 1e6
}

impl Timeline {
    fn of(
        service: &Service,
        absences: &[Absence],
        episodes_s: impl IntoIterator<Item = [f64; 2]>,
    ) -> Self {
        let length_s = service.seconds.max(service.per_second.len() as f64).max(1.0);
        let outages = outages(absences).into_iter().map(|(_, us)| [us.start, us.end].map(in_s));
        let bands_s = outages.chain(episodes_s).map(|band| band.map(|at_s| at_s.min(length_s)));
        let mut bands_s = Vec::from_iter(bands_s);
        bands_s.dedup();
        let marks_s = absences.iter().map(|absence| in_s(absence.from_us).min(length_s)).collect();
        Self { length_s, marks_s, bands_s }
    }

    fn chart(&self, unit: &str, lines: &[Line]) -> Result<Markup> {
        let values = lines.iter().flat_map(|line| &line.1).filter_map(|point| point.1);
        let top = 1.5 * values.fold(1.0, f64::max);
        let mut svg = String::new();
        {
            let area = SVGBackend::with_string(&mut svg, (940, 300)).into_drawing_area();
            let mut chart = ChartBuilder::on(&area)
                .caption(unit, ("sans-serif", 18))
                .margin(8)
                .x_label_area_size(36)
                .y_label_area_size(56)
                .build_cartesian_2d(0.0..self.length_s, 0.0..top)?;
            let shade = RGBColor(253, 236, 234).filled();
            let band = |&[from, to]: &[f64; 2]| Rectangle::new([(from, 0.0), (to, top)], shade);
            chart.draw_series(self.bands_s.iter().map(band))?;
            let short = |value: &f64| ((value * 10.0).round() / 10.0).to_string();
            (chart.configure_mesh().max_light_lines(0).x_desc("seconds"))
                .x_label_formatter(&short)
                .y_label_formatter(&short)
                .draw()?;
            let mark = |&at: &f64| PathElement::new([(at, 0.0), (at, top / 16.0)], RED);
            chart.draw_series(self.marks_s.iter().map(mark))?;
            for ((name, points), colour) in lines.iter().zip(COLOURS) {
                let style = colour.stroke_width(2);
                let stretches = points.split(|point| point.1.is_none()).map(|stretch| {
                    let known = stretch.iter().filter_map(|&(at, value)| Some((at, value?)));
                    PathElement::new(Vec::from_iter(known), style)
                });
                let key = move |(x, y)| PathElement::new([(x, y), (x + 16, y)], style);
                chart.draw_series(stretches)?.label(*name).legend(key);
            }
            let mut legend = chart.configure_series_labels();
            legend.position(SeriesLabelPosition::UpperRight).background_style(WHITE).draw()?;
            area.present()?;
        }
        Ok(PreEscaped(svg))
    }
}
