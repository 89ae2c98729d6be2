"""The hash and the signature rule of `docs/receipt.md`, each done by a library."""

import ed25519_zebra
from blake3 import blake3

MESSAGE_PREFIX = b"\x09tallyport"

_KEY_BYTES = 32
_BLOCK_BYTES = 64

_SIGNATURE_OF_NOBODY = b"\x01" + bytes(63)
"""`R` is the identity and `s` is 0, which leaves `[8][k]A = 0` as the equation to hold."""


def keyed_hash(name: str, *values: bytes) -> bytes:
    """The document's `H`, of the values one after another."""
    joined = b"".join(values)
    padding = bytes(-len(joined) % _BLOCK_BYTES)
    return blake3(joined + padding, key=name.encode("ascii").ljust(_KEY_BYTES, b"\0")).digest()


def signature_is_valid(signature: bytes, message: bytes, key: bytes) -> bool:
    """Under ZIP-215. Nothing is valid under a key that is off the curve."""
    return bool(ed25519_zebra.ed_verify(signature, message, key))


def has_small_order(key: bytes) -> bool:
    """Whether anyone at all can sign for this key."""
    return signature_is_valid(_SIGNATURE_OF_NOBODY, b"", key)
