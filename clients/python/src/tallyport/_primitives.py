"""The hash and the signatures of `docs/receipt.md`. Libraries do all the cryptography."""

from blake3 import blake3
from ed25519_zebra import ed_verify


def digest(name: str, *parts: bytes) -> bytes:
    """The document's `H`."""
    data = b"".join(parts)
    return blake3(data + bytes(-len(data) % 64), key=name.encode().ljust(32, b"\0")).digest()


def is_signed(key: bytes, message: bytes, signature: bytes) -> bool:
    """ZIP-215's verdict, which is also every replica's."""
    return bool(ed_verify(signature, message, key))


def is_weak(key: bytes) -> bool:
    """Whether anyone can sign for this key."""
    return is_signed(key, b"", b"\x01" + bytes(63))
