//! The engine's parts by themselves. Whole shards are in `tests/shard`.

use rand::{SeedableRng, rngs::StdRng};
use tallyport_protocol::{
    Amount, Manifest, Opening, Rules, ShardId, Signature, signatures_checked,
};

use super::*;

const VOTE: Vote = Vote { shard: ShardId(0), zero: 0, view: 9, kind: VoteKind::Nullify };

/// A network, and each replica's [`VOTE`] as replica 0 gets it.
fn ballots() -> (Network, [Ballot; REPLICAS]) {
    let opening = Opening::Generated { accounts_per_cooperative: 1, balance: Amount(1) };
    let rng = &mut StdRng::seed_from_u64(0);
    let (manifest, keys) = Manifest::generate(1, 1, opening, Rules::new(1, 1), 20_000, rng);
    let network = Network::new(manifest).unwrap();
    let ballots = std::array::from_fn(|index| {
        let signature = keys.replicas[index].sign(&VOTE.digest(&network));
        Ballot { signed: SignedVote { vote: VOTE, signature }, is_checked: index == 0 }
    });
    (network, ballots)
}

#[test]
fn a_certificate_costs_four_checks_and_none_before_its_fifth_vote() {
    let ((network, ballots), mut tally) = (ballots(), Tally::default());
    let mut add = |signer: u8| {
        let before = signatures_checked();
        let made = tally.add(&network, signer, ballots[usize::from(signer)], |_| panic!("forged"));
        (made.map(|it| it.signers), signatures_checked() - before)
    };
    assert_eq!([6, 6, 0, 2, 3].map(&mut add), [(None, 0); 5]);
    assert_eq!(add(4), (Some(0b101_1101), 4));
}

#[test]
fn a_false_signature_goes_into_no_certificate_and_has_no_other_checked_twice() {
    let ((network, mut ballots), mut tally) = (ballots(), Tally::default());
    ballots[1].signed.signature = Signature([1; 64]);
    let (before, mut forgers) = (signatures_checked(), Vec::new());
    let add = |(signer, ballot)| tally.add(&network, signer, ballot, |it| forgers.push(it));
    let certificate = (0..).zip(ballots).find_map(add).unwrap();
    assert_eq!((certificate.signers, signatures_checked() - before), (0b11_1101, 5));
    assert_eq!(forgers, [1]);

    assert!(Tally::default().verify(&network, VOTE, &certificate));
    assert!(!tally.verify(&network, Vote { view: 10, ..VOTE }, &certificate));
    for signers in [0, 0b1_1101, 0b1001_1101, 0b101_1101, 0b111_1101] {
        assert!(!tally.verify(&network, VOTE, &Certificate { signers, ..certificate.clone() }));
    }
    let mut spoilt = certificate;
    spoilt.signatures[0] = Signature([1; 64]);
    assert!(!tally.verify(&network, VOTE, &spoilt), "our own vote counts only as we signed it");
}

#[test]
fn a_replica_wants_the_certificates_that_the_offered_block_rests_on() {
    let mut voter = Voter::new(10, Digest::ZERO);
    let gaps = |voter: &Voter, parent_view: Option<u64>| {
        let offered = parent_view.map(|parent_view| Proposal { parent_view, block: Digest::ZERO });
        Vec::from_iter(voter.gaps(offered))
    };
    voter.learn(15, VoteKind::Nullify);
    assert_eq!(gaps(&voter, None), [14, 13, 12, 11]);
    voter.learn(13, VoteKind::Notarize { parent_view: 10, block: Digest([13; 32]) });
    assert_eq!(gaps(&voter, None), [14]);
    assert_eq!(gaps(&voter, Some(12)), [12, 14, 13]);
    assert_eq!(gaps(&voter, Some(u64::MAX)), [14]);
    voter.learn(14, VoteKind::Nullify);
    assert_eq!(voter.best_parent(), None);
    voter.certify(13);
    assert_eq!(voter.best_parent(), Some((13, Digest([13; 32]))));
}
