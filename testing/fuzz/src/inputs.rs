//! Every target in one. An input's first byte chooses which.

#![no_main]

use tallyport_fuzz::seeds::TARGETS;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    if let Some((&choice, bytes)) = input.split_first()
        && let Some((_, target, _)) = TARGETS.get(usize::from(choice))
    {
        target(bytes);
    }
});
