//! Decoding within a bound on memory.

use tallyport_protocol::{Batch, Message, Ticket, decode, decode_within, encode};

#[test]
fn lists_that_each_fit_the_room_are_refused_if_together_they_do_not() {
    let batch = Batch { messages: vec![Message::Abort(Ticket(1)); 1_000], paid: 0 };
    let room_bytes = size_of_val(&batch.messages[..]) * 5 / 2;
    let (two, three) = (vec![batch.clone(); 2], vec![batch; 3]);
    assert_eq!(decode_within::<Vec<Batch>>(&encode(&two), room_bytes).unwrap(), two);
    assert!(decode_within::<Vec<Batch>>(&encode(&three), room_bytes).is_err());
    assert_eq!(decode::<Vec<Batch>>(&encode(&three)).unwrap(), three, "the bound has ended");
}

#[test]
fn one_list_is_refused_if_it_outgrows_the_room_though_its_encoding_fits() {
    let batch = Batch { messages: vec![Message::Abort(Ticket(1)); 100_000], paid: 0 };
    let (bytes, needed_bytes) = (encode(&batch), size_of_val(&batch.messages[..]));
    assert!(bytes.len() < needed_bytes / 2);
    assert!(decode_within::<Batch>(&bytes, needed_bytes / 2).is_err());
    assert_eq!(decode_within::<Batch>(&bytes, needed_bytes * 2).unwrap(), batch);
}
