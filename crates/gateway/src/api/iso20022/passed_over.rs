//! What a message may have that cannot change who is paid, how much, or when.
//!
//! These elements describe a party, or ask for no more than an instant payment gives. They are taken out unread.
//! Whatever is not listed here is [honoured](super::messages), or refused by its name.

use super::xml::Element;

/// What kind of payment it is, but for its `LclInstrm`.
const KIND: &[&str] = &["InstrPrty", "ClrChanl", "SvcLvl", "CtgyPurp"];

/// All of a party but its name.
const PARTY: &[&str] = &["PstlAdr", "Id", "CtryOfRes", "CtctDtls"];

/// An account is found by its `Id` alone.
const ACCOUNT: &[&str] = &["Tp", "Nm", "Prxy", "Id/Othr/SchmeNm", "Id/Othr/Issr"];

/// The network has no directory of these, and an account's number says whose it is.
const INSTITUTION: &[&str] = &["BICFI", "LEI", "Nm", "PstlAdr", "Othr"];

/// Paths below a parent's path.
type List = &'static [(&'static str, &'static [&'static str])];

pub const GROUP: List = &[("GrpHdr/SttlmInf/", &["ClrSys"]), ("GrpHdr/PmtTpInf/", KIND)];

pub const PAYMENT: List = &[
    ("", &["SttlmPrty", "Purp", "UltmtDbtr", "UltmtCdtr", "InitgPty", "RltdRmtInf"]),
    ("", &["PrvsInstgAgt1", "PrvsInstgAgt2", "PrvsInstgAgt3"]),
    ("PmtTpInf/", KIND),
    ("Dbtr/", PARTY),
    ("Cdtr/", PARTY),
    ("DbtrAcct/", ACCOUNT),
    ("CdtrAcct/", ACCOUNT),
    ("RmtInf/Strd/CdtrRefInf/", &["Tp"]),
];

pub const AGENT: List = &[("", &["BrnchId"]), ("FinInstnId/", INSTITUTION)];

/// A duplicate is known by its ids, and a sender by its token, so neither `PssblDplct` nor `Sgntr` adds anything.
pub const BUSINESS_HEADER: List = &[
    ("", &["CharSet", "To", "BizMsgIdr", "BizSvc", "MktPrctc", "CreDt", "BizPrcgDt"]),
    ("", &["PssblDplct", "Prty", "Sgntr", "Rltd"]),
    ("Fr/", &["OrgId"]),
];

impl Element {
    /// Removes all that is listed, however often it is there.
    pub fn pass_over(&mut self, list: List) {
        for (parent, names) in list {
            for name in *names {
                self.remove_all(&format!("{parent}{name}"));
            }
        }
    }

    /// Removes every element at `path`, and any parent which that leaves empty, in one pass. Returns whether there was one.
    fn remove_all(&mut self, path: &str) -> bool {
        let (name, rest) = path.split_once('/').unwrap_or((path, ""));
        let mut has_removed = false;
        self.children.retain_mut(|child| {
            let is_hit = child.name == name && (rest.is_empty() || child.remove_all(rest));
            has_removed |= is_hit;
            !(is_hit && (rest.is_empty() || child.is_empty()))
        });
        has_removed
    }
}

#[cfg(test)]
mod tests {
    use super::{
        super::xml::{branch, leaf},
        *,
    };

    /// One at a time, these would take hours.
    #[test]
    fn a_million_elements_are_passed_over_in_one_pass() {
        let kinds = (0..1_000_000).map(|_| leaf("SvcLvl", ""));
        let header = branch("GrpHdr", [leaf("MsgId", "M"), branch("PmtTpInf", kinds)]);
        let mut body = branch("Body", [header]).unwrap();
        body.pass_over(GROUP);
        assert_eq!(Some(body), leaf("Body/GrpHdr/MsgId", "M"));
    }
}
