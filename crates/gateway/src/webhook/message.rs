//! What is posted. Certified data decides all of it but whether names could be opened, so every gateway makes the same event of an entry.

use std::ops::Range;

use axum::body::Bytes;
use jiff::Timestamp;
use serde::Serialize;
use tallyport_protocol::{self as protocol, Network, Series, encode};

use super::Stream;
use crate::{
    Opened,
    api::{Entry, Fields, Notice},
};

/// More than a batch has beside its events.
const ENVELOPE_BYTES: usize = 200;

/// The most that an event has. Its names, which another cooperative chooses, are withheld if they would take it beyond this.
const EVENT_BYTES: usize = 2_000;

pub struct Message {
    pub id: String,
    pub body: Bytes,
    /// How many events it has.
    pub events: usize,
}

#[derive(Serialize)]
struct Event {
    id: String,
    r#type: &'static str,
    timestamp: String,
    data: Data,
}

#[derive(Serialize)]
#[serde(untagged)]
enum Data {
    Entry(Entry),
    Notice(Notice),
    Batch(Vec<Event>),
    Undone { after: u64, before: u64 },
}

impl Message {
    /// Of one entry or notice.
    pub fn single(network: &Network, stream: Stream, entry: &Opened) -> Self {
        Self::of(Event::new(network, stream, entry.clone()))
    }

    /// Of as many of these as fit in `max_bytes`, but at least of the first.
    pub fn batch<'a>(
        network: &Network,
        stream: Stream,
        entries: impl Iterator<Item = &'a Opened>,
        max_bytes: usize,
    ) -> Self {
        let (mut events, mut bytes) = (Vec::new(), ENVELOPE_BYTES);
        for entry in entries {
            let event = Event::new(network, stream, entry.clone());
            bytes += event.to_json().len() + ",".len();
            if bytes > max_bytes && !events.is_empty() {
                break;
            }
            events.push(event);
        }
        Self { events: events.len(), ..Self::of(Event::batch(stream, events)) }
    }

    /// Of a resume, which has undone all between these two cursors. No block dates it, so it has the present time.
    pub fn undone(network: &Network, stream: Stream, series: Series, cursors: Range<u64>) -> Self {
        Self::of(Event {
            id: id("undone", &encode(&(network.id(), series, &cursors))),
            r#type: stream.undone_type(),
            timestamp: format!("{:.3}", Timestamp::now()),
            data: Data::Undone { after: cursors.start, before: cursors.end },
        })
    }

    fn of(event: Event) -> Self {
        Self { body: event.to_json().into(), id: event.id, events: 1 }
    }
}

impl Event {
    fn new(network: &Network, stream: Stream, opened: Opened) -> Self {
        let entry = &opened.entry;
        let own = entry.account.cooperative;
        // A resume gives numbers out again. The transfer tells the new entry from the one that was undone.
        let identity = (network.id(), stream.of(own), entry.number, entry.key, entry.height);
        let time =
            i64::try_from(entry.time_ms).ok().and_then(|it| Timestamp::from_millisecond(it).ok());
        let mut event = Self {
            id: id("evt", &encode(&identity)),
            r#type: stream.event_type(),
            timestamp: format!("{:.3}", time.unwrap_or(Timestamp::MAX)),
            data: match stream {
                Stream::Entries => Data::Entry(Fields::ALL.show(network, opened)),
                Stream::Notices => {
                    let notice =
                        protocol::Notice::of(opened.entry).expect("it was certified as a notice");
                    Data::Notice(Notice::new(network, own, &notice))
                }
            },
        };
        let has_names = |it: &Entry| it.payer_name.is_some() || it.payee_name.is_some();
        if matches!(&event.data, Data::Entry(it) if has_names(it))
            && event.to_json().len() > EVENT_BYTES
            && let Data::Entry(entry) = &mut event.data
        {
            (entry.payer_name, entry.payee_name, entry.names_sealed) = (None, None, Some(true));
        }
        event
    }

    fn to_json(&self) -> Vec<u8> {
        serde_json::to_vec(self).expect("it has only what JSON can carry")
    }

    fn batch(stream: Stream, events: Vec<Self>) -> Self {
        let ids = String::from_iter(events.iter().map(|event| event.id.as_str()));
        let (id, timestamp) = (id("batch", ids.as_bytes()), events[0].timestamp.clone());
        Self { id, r#type: stream.batch_type(), timestamp, data: Data::Batch(events) }
    }
}

fn id(prefix: &str, identity: &[u8]) -> String {
    format!("{prefix}_{}", hex::encode(&blake3::derive_key("tallyport webhook id", identity)[..16]))
}
