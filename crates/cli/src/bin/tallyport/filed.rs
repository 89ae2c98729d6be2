//! A request as the commands keep it on disk.

use std::collections::BTreeSet;

use borsh::{BorshDeserializeBounded, BorshSerialize};
use tallyport_protocol::{Request, Signature, SignedRequest, Tags};

#[derive(Clone, Debug, BorshSerialize, BorshDeserializeBounded)]
pub struct Filed {
    pub request: Request,
    signatures: Vec<Signature>,
    signers: Signers,
}

/// Whose signatures are on file. Format 1 kept the submitter's too, and then any tags.
#[derive(Clone, Debug, BorshSerialize, BorshDeserializeBounded)]
enum Signers {
    Payers,
    PayersWithTags(Tags),
    CoPayers,
}

impl From<SignedRequest> for Filed {
    fn from(SignedRequest { request, signatures, .. }: SignedRequest) -> Self {
        Self { request, signatures, signers: Signers::CoPayers }
    }
}

impl Filed {
    /// The request as it is sent.
    pub fn signed(&self) -> SignedRequest {
        let debits = self.request.transfer().map_or(&[][..], |transfer| &transfer.debits);
        let payers = BTreeSet::from_iter(debits.iter().map(|leg| leg.account.cooperative));
        let submitters_place = match self.signers {
            Signers::CoPayers => None,
            _ => Some(payers.range(..self.request.key.submitter).count()),
        };
        let others = self.signatures.iter().enumerate().filter(|it| Some(it.0) != submitters_place);
        let signatures =
            others.filter(|_| !self.request.is_cancellation()).map(|it| *it.1).collect();
        SignedRequest::new(self.request.clone(), signatures)
    }
}

#[cfg(test)]
mod tests {
    use tallyport_protocol::{
        AccountId, Action, Amount, CooperativeId, Leg, RequestId, Transfer, decode, encode,
    };

    use super::*;

    #[test]
    fn a_request_of_format_1_keeps_its_bytes_and_loses_only_the_submitters_signature() {
        let legs = |all: &[u32]| {
            all.iter()
                .map(|&it| Leg { account: AccountId::new(it, 0), amount: Amount(1) })
                .collect()
        };
        let (debits, credits, reference) = (legs(&[5, 9, 2]), legs(&[6, 7, 8]), String::new());
        let action =
            Action::Transfer(Transfer { debits, credits, reference, ..Default::default() });
        let request = Request::new(CooperativeId(5), RequestId([1; 16]), 1, action);
        let [two, five, nine] = [2, 5, 9].map(|payer| Signature([payer; 64]));
        for tags in [None, Some(Tags([7; _]))] {
            let bytes = encode(&(&request, vec![two, five, nine], tags));
            let filed: Filed = decode(&bytes).unwrap();
            assert_eq!((encode(&filed), &filed.signed().signatures[..]), (bytes, &[two, nine][..]));
            let again: Filed = decode(&encode(&Filed::from(filed.signed()))).unwrap();
            assert_eq!(again.signed(), filed.signed());
        }
    }
}
