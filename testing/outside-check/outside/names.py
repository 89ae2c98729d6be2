"""The forms in which a request is named. Written from docs/gateway.md."""

import uuid

from . import receipt
from .callers import owner


def alias(submitter, id):
    id = uuid.UUID(id).bytes
    digest = receipt.digest("request alias", submitter.to_bytes(4, "little"), id)
    return str(uuid.UUID(bytes=id[:6] + digest[:10], version=5))


def name_in(entry, submitter, id):
    """What an entry must call a transfer: an id is one of its own cooperative's."""
    return id if owner(entry["account"]) == submitter else alias(submitter, id)


def name_of(key):
    return f"{key.cooperative}.{key.id}"


def parts_of(name):
    submitter, id = name.split(".")
    return int(submitter), id
