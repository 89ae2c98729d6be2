//! Attacks on what makes a header final.

use tallyport_protocol::{
    Certificate, Certified, DecisionProof, Digest, Domain, Finality, Header, InvalidInputs,
    ProofError, ReceiptError, ShardId, StreamHead, Vote, VoteKind, merkle::Path,
};

use crate::harness::{World, rng};

const HOME: ShardId = ShardId(0);

/// Offers shard 0's slice to shard 1 under another certificate.
fn offer(world: &mut World, certified: Certified) -> Result<(), InvalidInputs> {
    let mut slice = world.slice(HOME, ShardId(1));
    slice.proof.certified = certified;
    world.try_block(ShardId(1), &[], &[slice])
}

#[test]
fn attack_10_a_certificate_has_too_few_repeated_or_foreign_signers() {
    let mut world = World::new();
    world.play("send a 0:0=10 -> 1:0=10");
    let Certified { header, certificate } = world.tip(HOME).clone();
    let (vote, [a, b, c, d, e]) = (header.finalize_vote(), certificate.signatures);
    let eighth = world.certify(ShardId(1), &vote).signatures[0];
    let same_keys = World::with(|manifest| manifest.rules.id_lead_ms += 1);
    let signed = |signers, signatures| Certificate { signers, signatures };
    let forgeries = [
        (signed(0b0000_1111, [a, b, c, d, d]), ProofError::Signers),
        (signed(0b0000_0000, [a, b, c, d, e]), ProofError::Signers),
        (signed(0b0111_1111, [a, b, c, d, e]), ProofError::Signers),
        (signed(0b0001_1111, [a, b, c, d, d]), ProofError::Signature),
        (signed(0b0001_1111, [b, a, c, d, e]), ProofError::Signature),
        // In the manifest, the entry after a shard's seventh replica is the next shard's first.
        (signed(0b1000_1111, [a, b, c, d, eighth]), ProofError::Signers),
        (world.certify(ShardId(2), &vote), ProofError::Signature),
        (same_keys.certify(HOME, &vote), ProofError::Signature),
        (world.certify(HOME, &Vote { zero: 1, ..vote }), ProofError::Signature),
    ];
    for (certificate, error) in forgeries {
        let forged = Certified { header: header.clone(), certificate };
        assert_eq!(forged.verify(&world.network, HOME, &mut rng()), Err(error));
        assert_eq!(offer(&mut world, forged), Err(error.into()));
    }

    let next_epoch = (Header { zero: 1, ..header.clone() }, ProofError::Epoch);
    for (header, error) in [next_epoch, (Header { shard: ShardId(2), ..header }, ProofError::Shard)]
    {
        let certificate = world.certify(header.shard, &header.finalize_vote());
        assert_eq!(offer(&mut world, Certified { header, certificate }), Err(error.into()));
    }
    world.aftermath();
}

#[test]
fn attack_11_a_notarization_is_offered_as_a_finalization() {
    let mut world = World::new();
    world.play("send a 0:0=10 -> 1:0=10");
    let header = world.tip(HOME).header.clone();
    let notarize = VoteKind::Notarize { parent_view: header.parent_view, block: header.digest() };
    for kind in [notarize, VoteKind::Nullify] {
        let certificate = world.certify(HOME, &Vote { kind, ..header.finalize_vote() });
        let forged = Certified { header: header.clone(), certificate };
        assert_eq!(offer(&mut world, forged), Err(ProofError::Signature.into()));
    }
    world.aftermath();
}

#[test]
fn attack_11_a_chain_of_headers_does_not_link() {
    let mut world = World::new();
    let mut rival = world.clone();
    rival.play("send a 0:0=10 -> 3:0=10 \n block 0 0");
    world.play("block 0 0 0");
    let headers = |world: &World| {
        Vec::from_iter(world.history[0][1..3].iter().map(|block| block.finality.header().clone()))
    };
    let verify = |ancestors: &[Header], tip: &World| {
        let mut receipt = rival.receipt(&rival.named["a"].request);
        receipt.proofs[0].finality =
            Finality { ancestors: ancestors.to_vec(), certified: tip.tip(HOME).clone() };
        receipt.verify(&tip.network, &mut rng())
    };
    let (lost, won) = (headers(&rival), headers(&world));
    assert!(verify(&lost, &rival).is_ok());
    for ancestors in [&lost[..], &lost[..1], &[lost[0].clone(), won[1].clone()]] {
        assert!(matches!(verify(ancestors, &world), Err(ReceiptError::Proof(ProofError::Chain))));
    }
    world.aftermath();
}

/// If a leaf hashed like an inner node, a value whose bytes spell two digests would root a subtree
/// of the attacker's choosing.
#[test]
fn attack_11_a_leaf_is_offered_as_an_inner_node() {
    let mut world = World::new();
    world.play("sign a 0:0=10 -> 3:0=10 \n sign b 0:0=500 -> 3:0=500 \n submit a b");
    let header = &world.tip(HOME).header;
    let proof = |name: &str| world.receipt(&world.named[name].request).proofs.remove(0).decision;
    let (a, b) = (proof("a"), proof("b"));

    let inner = Domain::new("tallyport node");
    let blinded = |proof: &DecisionProof| inner.hash(&(proof.decision.leaf(), proof.path.0[0]));
    assert_eq!(inner.hash(&(blinded(&a), blinded(&b))), header.decisions);
    let page = world.balance_proof("0:0".parse().unwrap()).page.unwrap().0;
    let head = StreamHead::default();
    assert_ne!(inner.hash(&a.decision), a.decision.leaf());
    assert_ne!(inner.hash(&page), page.leaf());
    assert_ne!(inner.hash(&head), head.leaf());

    let below_a_leaf = Path([&[Digest::ZERO], &a.path.0[..]].concat());
    let above_a_leaf = Path(vec![blinded(&b)]);
    let paths = [(below_a_leaf, 0), (above_a_leaf, 0), (Path::default(), 0), (a.path.clone(), 4)];
    for (path, position) in paths {
        let forged = DecisionProof { path, position, ..a.clone() };
        assert_eq!(forged.check(header), Err(ProofError::Path));
    }
    world.aftermath();
}
