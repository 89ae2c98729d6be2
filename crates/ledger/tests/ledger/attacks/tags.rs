//! Attacks on the tags that stand in for signatures. Whoever checks a block here is a follower.

use std::{slice, sync::Arc};

use tallyport_protocol::{
    Digest, Evidence, Frame, Inputs, InvalidInputs, Outcome, ProofError, REPLICAS, Reason,
    SecretKey, ShardId, Signature, Slice, SliceProof, Stamp, StreamHead, TagKeys, TaggedHead,
    Tagger, Tags, leaders::Rotation,
};

use crate::harness::{World, rng};

const SOURCE: ShardId = ShardId(0);
const RECEIVER: ShardId = ShardId(1);
const SPOILED: Signature = Signature([1; 64]);
const EVERYONE: [u8; REPLICAS] = [0, 1, 2, 3, 4, 5, 6];
const NOBODY: [u8; 0] = [];

fn key(world: &World, shard: ShardId, index: u8) -> &SecretKey {
    &world.keys.replicas[shard.index() * REPLICAS + usize::from(index)]
}

fn tag(world: &World, key: &SecretKey, shard: ShardId, digest: &Digest) -> Tags {
    Tagger::new(&world.network, key, shard).tag(digest)
}

/// The tags of these replicas of `from`, for the replicas of `to`.
fn tags(
    world: &World,
    from: ShardId,
    senders: &[u8],
    to: ShardId,
    tagged: &TaggedHead,
) -> Vec<(u8, Tags)> {
    let digest = TaggedHead::digests(&world.network, [*tagged])[0];
    senders.iter().map(|&i| (i, tag(world, key(world, from, i), to, &digest))).collect()
}

/// The replicas of `shard` that would vote for these inputs.
fn voters(world: &World, shard: ShardId, inputs: &Inputs, proofs: &[Evidence]) -> Vec<u8> {
    let accepts = |&index: &u8| {
        let (network, key) = (&world.network, key(world, shard, index).clone());
        let keys = TagKeys::new(network.clone(), shard.replica(index), key);
        inputs.verify_tagged(network, shard, proofs, Some(&keys), &mut rng()).is_ok()
    };
    EVERYONE.into_iter().filter(accepts).collect()
}

/// Those who would vote for a slice with these tags and a false certificate. It is the same to each
/// whether it gets the whole proof or its excerpt.
fn slice_voters(world: &World, slice: &Slice, tags: Vec<(u8, Tags)>) -> Vec<u8> {
    let inputs = Inputs { deliveries: vec![slice.delivery.clone()], ..Inputs::default() };
    let whole = Evidence::from(SliceProof { tags, ..slice.proof.clone() });
    let takes_excerpt = |&index: &u8| {
        voters(world, RECEIVER, &inputs, &[whole.for_replica(index)]).contains(&index)
    };
    let by_excerpt = Vec::from_iter(EVERYONE.into_iter().filter(takes_excerpt));
    assert_eq!(voters(world, RECEIVER, &inputs, &[whole]), by_excerpt);
    by_excerpt
}

fn request_voters(world: &World, frame: &Frame, tags: Tags) -> Vec<u8> {
    let frames = vec![Frame { tags: Some(tags), ..frame.clone() }];
    voters(world, frame.home, &Inputs { frames, ..Inputs::default() }, &[])
}

/// A true slice that only tags could prove, and the head that they must be on.
fn uncertified_slice() -> (World, Slice, TaggedHead) {
    let mut world = World::new();
    world.play("send a 0:0=10 -> 1:0=10");
    let mut slice = world.slice(SOURCE, RECEIVER);
    slice.proof.certified.certificate.signatures.fill(SPOILED);
    let tagged = slice.tagged_head(RECEIVER);
    (world, slice, tagged)
}

/// A request whose last signature is false, and its digest.
fn unsigned_request(world: &mut World, text: &str) -> (Frame, Digest) {
    let mut signed = world.signed(text);
    signed.signatures.fill(SPOILED);
    let frame = Frame { signature: SPOILED, ..world.frames(&[signed]).remove(0) };
    let digest = frame.digest(&world.network);
    (frame, digest)
}

#[test]
fn attack_24_a_slice_has_tags_from_too_few_replicas() {
    let (mut world, slice, tagged) = uncertified_slice();
    let all = tags(&world, SOURCE, &EVERYONE, RECEIVER, &tagged);
    for senders in 0..1u8 << REPLICAS {
        let is_sender = |(index, _): &(u8, Tags)| senders & 1 << index != 0;
        let expected = if senders.count_ones() >= 5 { &EVERYONE[..] } else { &NOBODY };
        let some = all.iter().copied().filter(is_sender).collect();
        assert_eq!(slice_voters(&world, &slice, some), expected, "{senders:07b}");
    }
    world.aftermath();
}

#[test]
fn attack_24_a_slice_has_tags_that_are_true_for_only_some() {
    let (mut world, mut slice, tagged) = uncertified_slice();
    let mut selective = tags(&world, SOURCE, &[0, 1, 2, 3, 4], RECEIVER, &tagged);
    selective[3].1.0[1] ^= 1;
    selective[4].1.0[5] ^= 1 << 63;
    assert_eq!(slice_voters(&world, &slice, selective.clone()), [0, 2, 3, 4, 6]);

    // A leader takes it only with its certificate, and then everyone does.
    let Slice { delivery, proof } = world.slice(SOURCE, RECEIVER);
    let inputs = Inputs { deliveries: vec![delivery], ..Inputs::default() };
    let whole = SliceProof { tags: selective, ..proof }.into();
    assert_eq!(voters(&world, RECEIVER, &inputs, &[whole]), EVERYONE);
    slice.proof.tags = tags(&world, SOURCE, &EVERYONE, RECEIVER, &tagged);
    assert_eq!(world.try_block(RECEIVER, &[], &[slice]), Err(ProofError::Signature.into()));
    world.aftermath();
}

#[test]
fn attack_24_one_slices_tags_are_offered_for_another_in_its_block() {
    let (mut world, first, tagged) = uncertified_slice();
    world.play("send b 2:0=10 -> 1:0=10");
    let mut second = world.slice(ShardId(2), RECEIVER);
    second.proof.certified.certificate.signatures.fill(SPOILED);
    let of_first = tags(&world, SOURCE, &EVERYONE, RECEIVER, &tagged);
    let tagged = second.tagged_head(RECEIVER);
    let of_second = tags(&world, ShardId(2), &EVERYONE, RECEIVER, &tagged);
    let inputs = Inputs { deliveries: vec![first.delivery, second.delivery], ..Inputs::default() };
    let offer = |a: &[(u8, Tags)], b: &[(u8, Tags)]| {
        let a = SliceProof { tags: a.to_vec(), ..first.proof.clone() };
        let b = SliceProof { tags: b.to_vec(), ..second.proof.clone() };
        voters(&world, RECEIVER, &inputs, &[a.into(), b.into()])
    };
    assert_eq!(offer(&of_first, &of_second), EVERYONE);
    assert_eq!(offer(&of_first, &of_first), NOBODY);
    assert_eq!(offer(&of_second, &of_second), NOBODY);
    world.aftermath();
}

/// The source's liars tag anything, and the receiver's can make any tag that is meant for them.
#[test]
fn attack_24_two_liars_in_each_shard_tag_a_forged_slice() {
    let (mut world, _, truth) = uncertified_slice();
    let mut rival = World::new();
    rival.play("send a 0:0=99 -> 1:0=99");
    let mut forged = rival.slice(SOURCE, RECEIVER);
    forged.proof.certified.certificate = world.tip(SOURCE).certificate.clone();
    let tagged = forged.tagged_head(RECEIVER);

    let mut best = tags(&world, SOURCE, &EVERYONE, RECEIVER, &truth);
    let wished = tags(&world, SOURCE, &EVERYONE, RECEIVER, &tagged);
    best[..2].copy_from_slice(&wished[..2]);
    best.iter_mut().zip(&wished).for_each(|(a, b)| a.1.0[5..].copy_from_slice(&b.1.0[5..]));
    assert_eq!(slice_voters(&world, &forged, best), [5, 6]);

    let (a, b) = (wished[0], wished[1]);
    let renamed = (0..5).map(|index| (index, a.1)).collect();
    // In the manifest, the entries after a shard's seventh replica are the next shard's.
    let next_door = tags(&world, RECEIVER, &[0, 5, 6], RECEIVER, &tagged);
    let beyond = [a, b].into_iter().chain(next_door.iter().map(|&(i, t)| (i + 7, t))).collect();
    let borrowed = [a, b, (2, a.1)].into_iter().chain(next_door[1..].iter().copied()).collect();
    for tags in [vec![a, a, a, b, b], vec![a, b, a, b, a], renamed, beyond, borrowed] {
        assert_eq!(slice_voters(&world, &forged, tags), NOBODY);
    }
    world.aftermath();
}

#[test]
fn attack_24_true_tags_are_replayed_from_another_vote_shard_or_network() {
    let (mut world, slice, tagged) = uncertified_slice();
    let TaggedHead { rotation, head, .. } = tagged;
    let same_keys = World::with(|manifest| manifest.rules.id_lead_ms += 1);
    let on = |tagged: TaggedHead| tags(&world, SOURCE, &EVERYONE, RECEIVER, &tagged);
    let in_rotation = |rotation| on(TaggedHead { rotation, ..tagged });
    let of_vote = slice.proof.certified.header.finalize_vote().digest(&world.network);
    let on_vote = |index| (index, tag(&world, key(&world, SOURCE, index), RECEIVER, &of_vote));
    for replayed in [
        EVERYONE.map(on_vote).into(),
        in_rotation(world.history[0][0].finality.header().into()),
        in_rotation(Rotation { view: rotation.view + 1, ..rotation }),
        in_rotation(Rotation { shard: ShardId(2), ..rotation }),
        in_rotation(Rotation { time_ms: rotation.time_ms + 1, ..rotation }),
        on(TaggedHead { epoch: 1, ..tagged }),
        on(TaggedHead { receiver: ShardId(2), ..tagged }),
        on(TaggedHead { head: StreamHead { sent: head.sent + 1, ..head }, ..tagged }),
        on(TaggedHead { head: StreamHead { link: Digest::ZERO, ..head }, ..tagged }),
        tags(&world, ShardId(2), &EVERYONE, RECEIVER, &tagged),
        tags(&world, SOURCE, &EVERYONE, ShardId(2), &tagged),
        tags(&same_keys, SOURCE, &EVERYONE, RECEIVER, &tagged),
    ] {
        assert_eq!(slice_voters(&world, &slice, replayed), NOBODY);
    }

    let changes: [fn(&mut Slice); 6] = [
        |it| it.proof.certified.header.shard = ShardId(9),
        |it| it.delivery.acknowledged += 1,
        |it| it.delivery.sent += 1,
        |it| it.delivery.first += 1,
        |it| it.delivery.view += 1,
        |it| Arc::make_mut(&mut it.delivery.batches[0]).paid += 1,
    ];
    for (number, change) in changes.into_iter().enumerate() {
        let mut changed = slice.clone();
        change(&mut changed);
        let tags = on(if number == 0 { changed.tagged_head(RECEIVER) } else { tagged });
        assert_eq!(slice_voters(&world, &changed, tags), NOBODY, "change {number}");
    }
    assert_eq!(slice_voters(&world, &slice, on(tagged)), EVERYONE);
    world.aftermath();
}

#[test]
fn true_tags_and_true_signatures_make_a_quorum_only_if_five_replicas_gave_them() {
    let (world, _, tagged) = uncertified_slice();
    let Slice { delivery, proof } = world.slice(SOURCE, RECEIVER);
    let inputs = Inputs { deliveries: vec![delivery], ..Inputs::default() };
    let signers = Vec::from_iter(proof.certified.certificate.signed().map(|(index, _)| index));
    for (taggers, spoiled) in (0..5).flat_map(|taggers| (0..5).map(move |it| (taggers, it))) {
        let tags = tags(&world, SOURCE, &signers[..taggers], RECEIVER, &tagged);
        let mut proof = SliceProof { tags, ..proof.clone() };
        proof.certified.certificate.signatures[spoiled] = SPOILED;
        let expected = if spoiled < taggers { &EVERYONE[..] } else { &NOBODY };
        assert_eq!(voters(&world, RECEIVER, &inputs, &[proof.into()]), expected);
    }
}

#[test]
fn tags_on_the_head_of_a_block_of_another_format_prove_nothing() {
    let (world, slice, _) = uncertified_slice();
    let mut old = slice.clone();
    old.proof.certified.header.stamp = Stamp::of_format_1(0, 0);
    let tags = tags(&world, SOURCE, &EVERYONE, RECEIVER, &old.tagged_head(RECEIVER));
    assert_eq!([slice, old].map(|it| slice_voters(&world, &it, tags.clone())), [NOBODY; 2]);
}

#[test]
fn after_a_change_of_format_only_tags_of_the_new_one_count() {
    let mut world = crate::converting::switched();
    world.play("send a 0:0=1 -> 1:0=1");
    let mut slice = world.slice(SOURCE, RECEIVER);
    slice.proof.certified.certificate.signatures.swap(0, 1);
    let mut old = slice.clone();
    old.proof.certified.header.stamp = Stamp::new(1);
    let on = |it: &Slice| tags(&world, SOURCE, &EVERYONE, RECEIVER, &it.tagged_head(RECEIVER));
    assert_eq!(slice_voters(&world, &slice, on(&slice)), EVERYONE);
    assert_eq!([&slice, &old].map(|it| slice_voters(&world, it, on(&old))), [NOBODY; 2]);
}

#[test]
fn attack_24_a_request_has_tags_that_its_submitter_did_not_make_for_it() {
    let mut world = World::new();
    let (unsigned, digest) = unsigned_request(&mut world, "0:0=10 -> 1:0=10");
    let (_, other_digest) = unsigned_request(&mut world, "0:0=1 -> 1:0=1");
    let (own, neighbour) = (&world.keys.cooperatives[0], &world.keys.cooperatives[3]);
    let signed = Frame { signature: own.sign(&digest), ..unsigned.clone() };
    for tags in [
        Tags([0; REPLICAS]),
        tag(&world, own, SOURCE, &other_digest),
        tag(&world, own, RECEIVER, &digest),
        tag(&world, neighbour, SOURCE, &digest),
        tag(&world, key(&world, SOURCE, 0), SOURCE, &digest),
    ] {
        assert_eq!(request_voters(&world, &unsigned, tags), NOBODY);
        assert_eq!(request_voters(&world, &signed, tags), EVERYONE);
    }
    world.aftermath();
}

#[test]
fn attack_24_a_request_is_tagged_for_some_and_signed_for_nobody() {
    let mut world = World::new();
    let (mut unsigned, digest) = unsigned_request(&mut world, "0:0=10 -> 1:0=10");
    let mut tags = tag(&world, &world.keys.cooperatives[0], SOURCE, &digest);
    unsigned.tags = Some(tags);
    let led = world.try_frames(slice::from_ref(&unsigned));
    assert_eq!(led, Err(InvalidInputs::Proof(ProofError::Signature)));
    tags.0[2..5].fill(0);
    assert_eq!(request_voters(&world, &unsigned, tags), [0, 1, 5, 6]);
    world.aftermath();
}

#[test]
fn attack_24_a_submitters_tag_is_offered_for_a_co_payers_signature() {
    let mut world = World::new();
    for text in ["0:0=1 3:0=99 -> 0:1=100", "0:0=1 1:0=99 -> 0:1=100"] {
        let (unsigned, digest) = unsigned_request(&mut world, text);
        let tags = tag(&world, &world.keys.cooperatives[0], SOURCE, &digest);
        let signature = world.keys.cooperatives[0].sign(&digest);
        let key = unsigned.requests().next().unwrap().request.key;
        world.try_frames(&[Frame { signature, tags: Some(tags), ..unsigned }]).unwrap();
        let outcome = world.play("settle").outcome(key);
        assert_eq!(outcome, Some(Outcome::Aborted { reason: Reason::NotSigned, leg: 1 }));
    }
    world.aftermath();
}

#[test]
fn attack_24_a_true_tag_is_offered_for_a_malformed_request_or_at_another_home() {
    let mut world = World::new();
    for text in ["0:0=1 -> 0:1=2", "1:0=1 -> 0:0=1"] {
        let (mut frame, digest) = unsigned_request(&mut world, text);
        let own = &world.keys.cooperatives[frame.submitter.0 as usize];
        (frame.signature, frame.tags) =
            (own.sign(&digest), Some(tag(&world, own, SOURCE, &digest)));
        let inputs = Inputs { frames: vec![frame], ..Inputs::default() };
        assert_eq!(voters(&world, SOURCE, &inputs, &[]), NOBODY);
    }
    world.aftermath();
}
