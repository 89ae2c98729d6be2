"""A false receipt costs its verifier a few times its size in memory, whichever list is padded."""

import struct
import tracemalloc

import pytest
from test_vectors import VALID, load

from tallyport import InvalidReceipt, verify_receipt
from tallyport._format import parse

PADDING_BYTES = 1 << 20


@pytest.mark.parametrize(
    ("padded", "fails"),
    [("legs", "request"), ("path", "path"), ("ancestors", "path"), ("proofs", "shards")],
)
def test_a_padded_list_takes_little_memory(padded: str, fails: str) -> None:
    file, network = load(VALID[0])
    request, proofs = parse(file)
    request_at = file.index(request.encoded)
    proofs_at = request_at + len(request.encoded)
    header_bytes = len(proofs[0].certified.encoded)
    count_at, item_bytes = {
        "legs": (request_at + 1 + 4 + 16 + 8 + 1, 16),
        "path": (len(file) - 32 * len(proofs[-1].path) - 4, 32),
        "ancestors": (proofs_at + 4, header_bytes),
        "proofs": (proofs_at, 4 + header_bytes + 1 + 5 * 64 + (4 + 16 + 32 + 1 + 2) + 4 + 4),
    }[padded]
    more = PADDING_BYTES // item_bytes
    count = struct.pack("<I", struct.unpack_from("<I", file, count_at)[0] + more)
    file = file[:count_at] + count + bytes(more * item_bytes) + file[count_at + 4 :]

    tracemalloc.start()
    with pytest.raises(InvalidReceipt) as refusal:
        verify_receipt(file, network)
    _, peak_bytes = tracemalloc.get_traced_memory()
    tracemalloc.stop()
    assert refusal.value.step == fails
    assert peak_bytes < 4 * PADDING_BYTES
