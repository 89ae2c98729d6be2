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
                while self.take(&format!("{parent}{name}")).is_some() {}
            }
        }
    }
}
