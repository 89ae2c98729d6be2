//! Who paid whom: sealing the two names for the payee's cooperative, and opening them there.
//!
//! A box is HPKE's base mode (RFC 9180), with X25519, HKDF-SHA256 and AES-256-GCM. `docs/names.md` has its layout.
//! It is bound to its network and its two accounts, and padded, so that it shows little of the names' lengths.
//!
//! Names never decide a payment. They are left out unless both cooperatives have opted in, and an entry whose box
//! cannot be opened is shown without them, and says so.

use std::{
    fs,
    path::{Path, PathBuf},
    sync::Arc,
};

use hpke::{
    Deserializable, Kem, OpModeR, OpModeS, Serializable, aead::AesGcm256, kdf::HkdfSha256,
    kem::X25519HkdfSha256 as X25519, single_shot_open, single_shot_seal_with_rng,
};
use tallyport_protocol::{
    AccountId, Entry, Network, PublicKey, SealedNames, SecretKey, Side, Transfer, decode_first,
    encode,
};
use tokio::task::spawn_blocking;

const INFO: &[u8] = b"tallyport names";

/// The longest name, as in ISO 20022.
const MAX_CHARS: usize = 140;

/// The names are padded to a multiple of this.
const PADDING_BYTES: usize = 64;

/// The sender's share of the key, with which a box begins.
const SHARE_BYTES: usize = 32;

/// What the payer's cooperative calls the two holders of a payment's accounts. Either may be empty.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PartyNames {
    /// The payer's.
    pub payer: String,
    /// The payee's.
    pub payee: String,
}

/// An entry, with its names if it is a credit whose box has been opened.
#[derive(Clone)]
pub struct Opened {
    /// The entry.
    pub entry: Entry,
    /// Its names.
    pub names: Option<PartyNames>,
}

/// The folder that has a cooperative's secret keys for names, present and earlier, each in a file `*.key`.
/// It is read whenever they are needed, so a new key needs no restart.
#[derive(Clone)]
pub struct NamesFolder(pub PathBuf);

/// The keys that such a folder had at one time.
#[derive(Clone, Default)]
pub struct NameKeys(Arc<[<X25519 as Kem>::PrivateKey]>);

impl PartyNames {
    /// Those that a caller has given, if any.
    pub fn given(payer: Option<String>, payee: Option<String>) -> Option<Self> {
        let names = Self { payer: payer.unwrap_or_default(), payee: payee.unwrap_or_default() };
        (names != Self::default()).then_some(names)
    }

    /// Says why a transfer can never have them, whoever has opted in.
    pub fn check(&self, transfer: &Transfer) -> Result<(), &'static str> {
        if !transfer.can_have_names() {
            return Err("only a payment with one debit and one credit can have names");
        }
        self.fit().then_some(()).ok_or("a name has at most 140 characters")
    }

    /// Their box, if they pass the [check](Self::check), and both of the transfer's cooperatives have opted in.
    pub fn seal(&self, network: &Network, transfer: &Transfer) -> Option<SealedNames> {
        self.check(transfer).ok()?;
        let accounts = [transfer.debits[0].account, transfer.credits[0].account];
        let [payers, payees] = accounts.map(|it| network.membership(it.cooperative)?.names_key);
        self.seal_to(payers.and(payees)?, &binding(network, accounts))
    }

    fn seal_to(&self, key: PublicKey, binding: &[u8]) -> Option<SealedNames> {
        let key = Deserializable::from_bytes(&key.to_x25519()?).ok()?;
        let mut plain = encode(&(&self.payer, &self.payee));
        plain.resize(plain.len().next_multiple_of(PADDING_BYTES), 0);
        let seal = single_shot_seal_with_rng::<AesGcm256, HkdfSha256, X25519>;
        let (share, sealed) =
            seal(&OpModeS::Base, &key, INFO, &plain, binding, &mut rand::rng()).ok()?;
        SealedNames::new([&share.to_bytes()[..], &sealed].concat())
    }

    fn fit(&self) -> bool {
        [&self.payer, &self.payee].iter().all(|it| it.chars().count() <= MAX_CHARS)
    }
}

impl Opened {
    /// Whether it has names for its cooperative that could not be opened.
    pub fn is_sealed(&self) -> bool {
        self.names.is_none() && box_of(&self.entry).is_some()
    }
}

impl NamesFolder {
    /// Opens the names of these entries. That reads no file unless one of them has a box.
    pub async fn open(&self, network: &Network, entries: Vec<Entry>) -> Vec<Opened> {
        let is_needed = entries.iter().any(|it| box_of(it).is_some());
        let keys = if is_needed { self.keys().await } else { NameKeys::default() };
        keys.open(network, entries).await
    }

    /// The keys that can be read now.
    pub async fn keys(&self) -> NameKeys {
        let path = self.0.clone();
        spawn_blocking(move || NameKeys::read(&path)).await.unwrap_or_default()
    }
}

impl NameKeys {
    fn read(folder: &Path) -> Self {
        let files = fs::read_dir(folder).into_iter().flatten().flatten().map(|it| it.path());
        let keys = files.filter(|it| it.extension() == Some("key".as_ref())).filter_map(|file| {
            let key = fs::read_to_string(&file).ok().and_then(|text| text.parse().ok());
            if key.is_none() {
                tracing::warn!(file = %file.display(), "cannot read a key for names");
            }
            key
        });
        Self::of(keys)
    }

    fn of(keys: impl Iterator<Item = SecretKey>) -> Self {
        Self(keys.filter_map(|it| Deserializable::from_bytes(&it.to_x25519()).ok()).collect())
    }

    /// Opens the names of these entries, on a thread where that holds up no payment.
    pub async fn open(&self, network: &Network, entries: Vec<Entry>) -> Vec<Opened> {
        let boxes = entries.iter().map(|entry| {
            let (sealed, accounts) = box_of(entry).filter(|_| !self.0.is_empty())?;
            Some((sealed.clone(), binding(network, accounts?)))
        });
        let (boxes, keys) = (Vec::from_iter(boxes), self.clone());
        let mut opened = Vec::new();
        if boxes.iter().any(Option::is_some) {
            let open = move |it: Option<(SealedNames, Vec<u8>)>| {
                it.and_then(|(sealed, binding)| keys.open_box(&sealed, &binding))
            };
            opened =
                spawn_blocking(|| boxes.into_iter().map(open).collect()).await.unwrap_or_default();
        }
        opened.resize(entries.len(), None);
        entries.into_iter().zip(opened).map(|(entry, names)| Opened { entry, names }).collect()
    }

    /// The payer's cooperative may have put anything in it.
    fn open_box(&self, sealed: &SealedNames, binding: &[u8]) -> Option<PartyNames> {
        let (share, sealed) = sealed.bytes().split_at_checked(SHARE_BYTES)?;
        let share = Deserializable::from_bytes(share).ok()?;
        let open = single_shot_open::<AesGcm256, HkdfSha256, X25519>;
        let plain = self
            .0
            .iter()
            .find_map(|key| open(&OpModeR::Base, key, &share, INFO, sealed, binding).ok())?;
        let (payer, payee) = decode_first(&mut &plain[..]).ok()?;
        Some(PartyNames { payer, payee }).filter(PartyNames::fit)
    }
}

/// A credit's box, and its payer and payee.
fn box_of(entry: &Entry) -> Option<(&SealedNames, Option<[AccountId; 2]>)> {
    let sealed = entry.memo.names.as_ref().filter(|_| entry.side == Side::Credit)?;
    Some((sealed, entry.other.map(|payer| [payer, entry.account])))
}

fn binding(network: &Network, [payer, payee]: [AccountId; 2]) -> Vec<u8> {
    encode(&(network.id(), payer, payee))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_box_opens_only_with_its_key_and_for_its_payment() {
        let [key, other] = [(); 2].map(|()| SecretKey::generate(&mut rand::rng()));
        let (both, wrong) = (
            NameKeys::of([other.clone(), key.clone()].into_iter()),
            NameKeys::of([other].into_iter()),
        );
        let longest = "𠮷".repeat(MAX_CHARS);
        for (payer, payee, bytes) in
            [("A", "", 112), ("Åsa Example", "B & Co", 112), (&longest, &longest, 1_200)]
        {
            let names = PartyNames { payer: payer.to_owned(), payee: payee.to_owned() };
            let sealed = names.seal_to(key.public(), b"one").unwrap();
            assert_eq!(sealed.bytes().len(), bytes);
            assert_eq!(both.open_box(&sealed, b"one"), Some(names));
            assert_eq!(both.open_box(&sealed, b"two"), None);
            assert_eq!(wrong.open_box(&sealed, b"one"), None);
            for length in [1, SHARE_BYTES, bytes - 1] {
                let cut = SealedNames::new(sealed.bytes()[..length].to_vec()).unwrap();
                assert_eq!(both.open_box(&cut, b"one"), None);
            }
        }
        let overlong = PartyNames { payer: "x".repeat(MAX_CHARS + 1), payee: String::new() };
        assert_eq!(both.open_box(&overlong.seal_to(key.public(), b"").unwrap(), b""), None);
    }
}
