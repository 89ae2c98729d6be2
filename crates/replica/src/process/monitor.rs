//! A replica's HTTP port, for those who run it. It names no account, and changes nothing.
//!
//! | Path | 200 means |
//! |---|---|
//! | `/healthz` | The replica's loop answers. It does not while it replays its log. |
//! | `/readyz` | It also votes, keeps up with its shard, and has lately seen blocks of more than f leaders become final. |
//! | `/metrics` | Here are its figures, for Prometheus. |
//!
//! Anything less is a 503 that says why. The port is a task on the replica's one thread, and the
//! loop answers on its next tick, so a replica that nobody asks pays only for a listening socket.

use std::{
    collections::BTreeMap,
    convert::Infallible,
    fmt,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::{
    StreamExt,
    channel::{mpsc, oneshot},
    stream,
};
use hyper::{Response, StatusCode, header, server::conn::http1, service::service_fn};
use hyper_util::rt::TokioIo;
use prometheus_client::{
    collector::Collector,
    encoding::{
        DescriptorEncoder, EncodeCounterValue, EncodeGaugeValue, NoLabelSet, prometheus_text,
    },
    metrics::MetricType,
    registry::Registry,
};
use tallyport_archive::history::Health;
use tallyport_net::{CoreTimes, tcp::Port};
use tallyport_protocol::{Program, ReplicaId, Work};
use tokio::{
    net::TcpStream,
    time::{sleep, timeout},
};

use crate::{admission::Usage, inspection::Vitals};

/// How many connections are served at once. The rest wait in the kernel.
const CONNECTIONS: usize = 8;

/// For how long each may last. It carries one request.
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(3);

/// The longest request, which is the least that hyper allows.
const REQUEST_BYTES: usize = 8 << 10;

/// The pause after a failed accept, which would otherwise fail again at once.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

/// How long the loop has to answer.
const PATIENCE: Duration = Duration::from_secs(2);

const PLAIN: &str = "text/plain; charset=utf-8";

pub(crate) struct Monitor {
    pub me: ReplicaId,
    pub asker: mpsc::Sender<oneshot::Sender<Vitals>>,
    pub is_making_room: Arc<AtomicBool>,
}

impl Monitor {
    /// Serves for ever. A replica that cannot be monitored still has its duty to its shard, so a
    /// port that is taken is only a warning.
    pub async fn run(self, address: String) {
        let port = match Port::open(&address).await {
            Ok(port) => port,
            Err(error) => return tracing::warn!(address, %error, "cannot serve metrics"),
        };
        tracing::info!(address, "serving metrics");
        let accepted = stream::unfold(port, async |mut port| Some((port.accept().await, port)));
        let served = accepted.for_each_concurrent(CONNECTIONS, |accepted| async {
            match accepted {
                Ok(stream) => _ = timeout(CONNECTION_TIMEOUT, self.serve(stream)).await,
                Err(_) => sleep(ACCEPT_PAUSE).await,
            }
        });
        served.await;
    }

    async fn serve(&self, stream: TcpStream) -> hyper::Result<()> {
        let service = service_fn(|request| async move {
            let (status, kind, body) = match self.answer(request.uri().path()).await {
                Ok((kind, body)) => (StatusCode::OK, kind, body),
                Err((status, why)) => (status, PLAIN, format!("{why}\n")),
            };
            let response = Response::builder().status(status).header(header::CONTENT_TYPE, kind);
            Ok::<_, Infallible>(response.body(body).expect("its head is made of constants"))
        });
        let mut http = http1::Builder::new();
        http.keep_alive(false).max_buf_size(REQUEST_BYTES);
        http.serve_connection(TokioIo::new(stream), service).await
    }

    async fn answer(&self, path: &str) -> Result<(&'static str, String), Refusal> {
        match path {
            "/healthz" => self.vitals().await.map(|_| (PLAIN, "alive\n".to_owned())),
            "/readyz" => {
                self.vitals().await?.check_ready().map_err(unavailable)?;
                Ok((PLAIN, "ready\n".to_owned()))
            }
            "/metrics" => Ok((prometheus_text::CONTENT_TYPE, self.metrics(self.vitals().await?))),
            _ => Err((StatusCode::NOT_FOUND, "there are /healthz, /readyz and /metrics")),
        }
    }

    async fn vitals(&self) -> Result<Vitals, Refusal> {
        if self.is_making_room.load(Relaxed) {
            return Err(unavailable("its disk is full: it waits for its store, or for room"));
        }
        let (reply, answer) = oneshot::channel();
        _ = self.asker.clone().try_send(reply);
        let vitals = timeout(PATIENCE, answer).await.ok().and_then(Result::ok);
        vitals.ok_or(unavailable("not answering: it is replaying its log, or stuck"))
    }

    fn metrics(&self, vitals: Vitals) -> String {
        let labels = [("shard", self.me.shard.to_string()), ("replica", self.me.to_string())];
        let labels = labels.into_iter().map(|(name, value)| (name.into(), value.into()));
        let mut registry = Registry::with_prefix_and_labels("tallyport_replica", labels);
        registry.register_collector(Box::new(vitals));
        let mut body = String::new();
        prometheus_text::encode(&mut body, &registry).expect("a string takes anything");
        body
    }
}

type Refusal = (StatusCode, &'static str);

fn unavailable(why: &'static str) -> Refusal {
    (StatusCode::SERVICE_UNAVAILABLE, why)
}

impl Collector for Vitals {
    fn encode(&self, encoder: DescriptorEncoder) -> fmt::Result {
        let (Self { tip, work, .. }, out) = (self, &mut Exposition(encoder));
        out.gauge("ready", "Whether /readyz says so", u32::from(self.check_ready().is_ok()))?;
        out.gauge("voting", "Whether it takes part in consensus", u32::from(self.voting))?;
        out.gauge("amnesia", "Whether it may have forgotten votes", u32::from(self.amnesia))?;
        out.gauge("forked", "Whether it has proof of a fork", u32::from(self.has_proof_of_fork))?;
        let lacks = u32::from(self.lacks_shown_block);
        out.gauge("lacks_shown_block", "Whether it cannot get a client's final block", lacks)?;
        out.gauge(
            "epoch",
            "How many amendments its latest final block ran under",
            u64::from(tip.epoch()),
        )?;
        out.gauge("format", "The format of its latest final block", tip.format())?;
        let Program { version, formats, wires } = Program::own();
        out.gauges("program", "The version that it runs", "version", [(version, 1)].into_iter())?;
        for (name, known) in [("known_format", formats), ("known_wire", wires)] {
            let ends = [("oldest", known.oldest), ("newest", known.newest)];
            let ends = ends.into_iter().map(|(end, it)| (end.to_owned(), it.into()));
            out.gauges(name, "The range that its program knows", "end", ends)?;
        }
        out.gauge("height", "Its latest final block", tip.height)?;
        let block_age = seconds(self.clock_ms) - seconds(tip.time_ms);
        out.gauge("block_age_seconds", "That block's age, by its clock", block_age)?;
        out.gauge("clock_seconds", "What its clock shows", seconds(self.clock_ms))?;
        out.gauge("block_interval_seconds", "The beat of blocks", seconds(tip.beat_ms.into()))?;
        out.gauge("view", "The view that it is in", self.view)?;
        out.gauge("absent_leaders", "Replicas that missed their turn", tip.absent.count_ones())?;
        out.gauge("undecided", "Transfers voted for and not decided", self.undecided as u64)?;
        out.gauge("log_backlog_bytes", "Log that is not on disk yet", self.log_backlog_bytes)?;
        out.counter("log_syncs", "Durable writes of its log", self.log_syncs.count)?;
        let sync_time = self.log_syncs.time.as_secs_f64();
        out.counter("log_sync_seconds", "Their time, with the one in flight", sync_time)?;
        out.gauge("backup_height", "The last block in its store's backup", self.backup_height)?;
        let CoreTimes { ran, waited } = self.core_times;
        let times = [("running", ran), ("waiting", waited)];
        let times = times.into_iter().map(|(state, time)| ([("state", state)], time.as_secs_f64()));
        out.counters(
            "loop_seconds",
            "Time that its loop has had a core, or waited for one",
            times,
        )?;
        out.gauge("clients", "Clients that are connected", self.clients as u64)?;
        let Health { unarchived_bytes, room_bytes, missing_segments, repairs, failures } =
            self.archive;
        out.gauge(
            "unarchived_bytes",
            "History that only its disk is known to have",
            unarchived_bytes,
        )?;
        out.gauge("unarchived_room_bytes", "What that may grow to", room_bytes)?;
        out.gauge(
            "archive_missing_segments",
            "Neither synced on its disk nor in its store",
            missing_segments,
        )?;
        out.counter("archive_repairs", "Segments that it has put in its store again", repairs)?;
        out.counter("archive_failures", "Operations that its store has failed", failures)?;
        out.counter("decisions", "Decisions that its shard has ever recorded", tip.decided)?;
        out.counter("requests", "Requests in the blocks that it has followed", work.requests)?;
        let setbacks = self.setbacks.iter().map(|(&labels, &count)| (labels, count as f64));
        out.counters("setbacks", "What it and its links refused, deferred or dropped", setbacks)?;
        let caught = self.caught.iter().map(|liar| (liar.to_string(), 1));
        out.gauges("caught", "Peers that it can prove to have equivocated", "liar", caught)?;
        let waiting = self.unacknowledged.iter().map(|(to, batches)| (to.to_string(), *batches));
        out.gauges("unacknowledged_batches", "Sent to a shard, and not taken", "to", waiting)?;
        self.encode_usage(out)?;
        out.waits("wait_seconds", "From an own request's sending to its decision, sampled", work)
    }
}

impl Vitals {
    fn encode_usage(&self, out: &mut Exposition<'_>) -> fmt::Result {
        let by_kind = |figure: fn(&Usage) -> f64| {
            let mut sums = BTreeMap::new();
            for (account, usage, _) in &self.usage {
                *sums.entry([("kind", account.kind())]).or_default() += figure(usage);
            }
            sums.into_iter()
        };
        let time = by_kind(|usage| usage.time.as_secs_f64());
        out.counters("charged_seconds", "Time that senders' work has taken", time)?;
        let deferred = by_kind(|usage| usage.deferred as f64);
        out.counters("deferred_frames", "Came while their sender was over its share", deferred)?;
        let dropped = by_kind(|usage| usage.dropped as f64);
        out.counters("dropped_frames", "Found their sender's queue full", dropped)?;
        let resting = self.usage.iter().filter(|(.., is_resting)| *is_resting);
        let resting = resting.map(|(account, ..)| (account.to_string(), 1));
        out.gauges("held_back", "Senders that are over their share of its time", "sender", resting)
    }
}

struct Exposition<'a>(DescriptorEncoder<'a>);

impl Exposition<'_> {
    fn gauge(&mut self, name: &str, help: &str, value: impl EncodeGaugeValue) -> fmt::Result {
        self.0.encode_descriptor(name, help, None, MetricType::Gauge)?.encode_gauge(&value)
    }

    fn gauges(
        &mut self,
        name: &str,
        help: &str,
        label: &str,
        mut values: impl Iterator<Item = (String, u64)>,
    ) -> fmt::Result {
        let mut family = self.0.encode_descriptor(name, help, None, MetricType::Gauge)?;
        values.try_for_each(|(key, value)| {
            family.encode_family(&[(label, key)])?.encode_gauge(&value)
        })
    }

    fn counter(&mut self, name: &str, help: &str, value: impl EncodeCounterValue) -> fmt::Result {
        let mut counter = self.0.encode_descriptor(name, help, None, MetricType::Counter)?;
        counter.encode_counter::<NoLabelSet, _, u64>(&value, None)
    }

    fn counters<const LABELS: usize>(
        &mut self,
        name: &str,
        help: &str,
        mut values: impl Iterator<Item = ([(&'static str, &'static str); LABELS], f64)>,
    ) -> fmt::Result {
        let mut family = self.0.encode_descriptor(name, help, None, MetricType::Counter)?;
        values.try_for_each(|(labels, value)| {
            family.encode_family(&labels)?.encode_counter::<NoLabelSet, _, f64>(&value, None)
        })
    }

    fn waits(&mut self, name: &str, help: &str, work: &Work) -> fmt::Result {
        let bounds = Work::WAIT_BOUNDS_MS.map(seconds).into_iter().chain([f64::INFINITY]);
        let buckets = Vec::from_iter(bounds.zip(work.waits));
        let (sum, count) = (seconds(work.waited_ms), work.waits.iter().sum());
        let mut histogram = self.0.encode_descriptor(name, help, None, MetricType::Histogram)?;
        histogram.encode_histogram::<NoLabelSet>(sum, count, &buckets, None)
    }
}

fn seconds(ms: u64) -> f64 {
    ms as f64 / 1e3
}
