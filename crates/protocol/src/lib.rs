//! Ids, money, transfers, headers, proofs and the wire format. No I/O and no clock.
//!
//! Everything is encoded with [Borsh](https://borsh.io), which gives each value exactly one
//! encoding, hashed with keyed BLAKE3, and signed with Ed25519 under ZIP-215's rules.
//!
//! One [`Certificate`] per block certifies everything. It covers a [`Header`], and a decision, a
//! balance, a stream's head and a cooperative's entries are each a Merkle path to that header.

#![warn(clippy::disallowed_methods)]

mod absence;
mod account;
mod amendment;
mod block;
pub mod booked;
mod books;
mod by_shard;
mod bylaws;
mod caps;
pub mod catalog;
mod charter;
mod contacts;
mod cover;
mod credit;
mod decision;
mod directory;
mod encoding;
pub mod end_to_end;
mod entry;
mod entry_proof;
mod equivocation;
mod evidence;
mod exponent;
mod extract;
mod few;
mod fork;
pub mod format;
pub mod format_1;
mod frame;
mod genesis;
pub mod group;
mod growth;
mod hash;
mod header;
mod history;
mod ids;
mod index;
mod inheritance;
mod jumps;
mod keys;
mod lapse;
pub mod leaders;
mod listing;
mod live;
mod manifest;
mod memo;
pub mod merkle;
mod message;
mod money;
mod name;
mod network;
mod notice;
mod numbering;
mod once;
mod once_proof;
mod opening;
mod pausing;
mod placement;
mod program;
mod promise;
mod purpose;
mod receipt;
mod rekey;
mod request;
mod request_versions;
#[expect(clippy::disallowed_fields, reason = "the derived code of `Switch` reads its date")]
mod resident;
mod resume;
mod returns;
mod roster;
mod salt;
mod sealed_names;
mod series;
mod settings;
mod signatures;
mod signing_id;
mod standing;
mod stream;
mod tags;
pub mod term;
pub mod threads;
pub mod trial;
mod tuning;
pub mod typical;
pub mod wire;
mod work;

pub use absence::Absence;
pub use account::{
    Account, AccountStatus, BalanceProof, EncodedPage, EntryLink, PAGE_ACCOUNTS, Page,
};
pub use amendment::{
    Amendment, AmendmentError, Change, Enactment, Endorsement, Fence, Fenced, MAX_AMENDED_BYTES,
    MAX_AMENDMENTS, Motion, Signed, Step,
};
pub use block::{Block, Inputs, InvalidInputs, Nonce, Verified};
pub use books::{BookRoots, CertifiedBooks, Rest};
pub use by_shard::ByShard;
pub use bylaws::{Bylaws, Membership};
pub use caps::{Cap, Instruction, NetPosition, Order};
pub use charter::{Charter, Council, Founder, Limits};
pub use contacts::{CONTACTS, Contacts};
pub use cover::Cover;
pub use credit::{CreditError, CreditProof, Line, Unprovable};
pub use decision::{Decision, DecisionGroup, DecisionProof, DecisionTree, Outcome, Reason};
pub use directory::Directory;
pub use encoding::{
    DecodeError, Listed, decode, decode_first, decode_within, encode, encode_large, usual_room,
    with_encoding,
};
pub use entry::{Backdated, Entry, Holds};
pub use entry_proof::EntryProof;
pub use equivocation::{Equivocation, EquivocationError, SignedVote};
pub use evidence::{Evidence, Excerpt, TaggedHead};
pub use exponent::{AmountError, Decimal, Exponent};
pub use extract::{Binding, Extract, ExtractLine, ExtractProof, Movement};
pub use few::{Few, Short};
pub use fork::{Fork, ForkError};
pub use frame::{Frame, Item};
pub use genesis::Genesis;
pub use group::{GROUP_LEAVES, Seed};
pub use growth::{NewReplica, NewShard};
pub use hash::{Digest, Domain};
pub use header::{Certificate, Certified, Finality, Header, ProofError, Stamp, Vote, VoteKind};
pub use history::{BlockDecisions, BlockEntries, KeptFrame, Memos, PackedExtract, Roots, Signing};
pub use ids::{
    AccountId, CooperativeId, Era, ParseError, ReplicaId, RequestId, RequestKey, ShardId,
};
pub use index::IndexPage;
pub use inheritance::{Inheritance, InheritanceError, InheritedTable};
pub use jumps::{Jump, Jumps};
pub use keys::{PublicKey, SecretKey, Signature};
pub use lapse::{Lapse, LapseAnswer, LapseQuestion, Places};
pub use listing::ListingProof;
pub use live::LiveNetwork;
pub use manifest::{Cooperative, Keyring, Manifest, Replica, Rules, Timing, Voting};
pub use memo::{Memo, Particulars, Parties};
pub use message::{Message, Part, Posting, Refusal, Side, Ticket};
pub use money::{Amount, MAX_EXACT};
pub use name::RequestName;
pub use network::{ManifestError, Network};
pub use notice::{Notice, NoticeKind};
pub use once::{
    Once, OnceKey, OnceName, OnceRecord, OnceState, OnceSummary, OnceTable, PackedOnceRecord, Void,
};
pub use once_proof::{OncePage, OnceProof, OnceRange, PrunedTree, RECORDS};
pub use opening::{Opening, OpeningBalances, OpeningError};
pub use pausing::{Pausing, Try};
pub use placement::{MAX_MOVED, STAY_HEIGHTS, Stay};
pub use program::{Program, Versions};
pub use promise::{COMMIT_BLOCKS, PROMISE};
pub use purpose::{MAX_RESERVATION_S, Purpose, Return, ReturnReason};
pub use receipt::{Receipt, ReceiptError, ShardProof};
pub use rekey::{Rekey, RekeyError, RekeyNews, Rekeys};
pub use request::{
    AccountChange, Action, Leg, MAX_LEGS, MAX_LIFETIME_MS, MAX_REFERENCE_BYTES, Malformed, Request,
    SignedRequest, Transfer,
};
pub use request_versions::Lasting;
pub use resident::{CountProof, Departure, Resident, Switch};
pub use resume::Resume;
pub use returns::{RETURN_WINDOW_DAYS, ReturnEvidence};
pub use roster::Roster;
pub use salt::Salt;
pub use sealed_names::{NamedPurpose, SealedNames};
pub use series::Series;
pub use settings::{TomlError, parse_toml};
pub use signatures::{SignatureBatch, signatures_checked};
pub use signing_id::OldResume;
pub use standing::{Credit, StandingVote};
pub use stream::{Batch, Delivery, Slice, SliceProof, StreamHead};
pub use tags::{TagKeys, Tagger, Tags};
pub use tuning::{Bounds, Pacing};
pub use work::Work;

/// The *wire*: the version of all that is said on links. Programs run side by side if they have one
/// [in common](Versions::of_wires), and refuse each other if not. Unlike [`Manifest::version`], it is no part of the network id.
pub const WIRE_VERSION: u8 = 10;

/// The oldest wire that this program speaks. Later ones only add messages, which a program of this one drops.
pub const OLDEST_WIRE_VERSION: u8 = 7;

/// Replicas in a shard: 3f + 1.
pub const REPLICAS: usize = 7;

/// Replicas of one shard that may crash or lie: f.
pub const FAULTS: usize = 2;

/// Signatures in a certificate: 2f + 1.
pub const QUORUM: usize = REPLICAS - FAULTS;
