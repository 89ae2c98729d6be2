"""What the manifest's tables are made of, and how those values are encoded."""

from typing import Annotated

from pydantic import BaseModel, ConfigDict, Field

REPLICAS_PER_SHARD = 7

U16 = Annotated[int, Field(ge=0, lt=2**16)]
U32 = Annotated[int, Field(ge=0, lt=2**32)]
U64 = Annotated[int, Field(ge=0, lt=2**64)]
Hex = Annotated[str, Field(pattern="^[0-9a-fA-F]{64}$")]


class Table(BaseModel):
    # Otherwise `true`, `1.0` and `"1"` would each pass for 1.
    model_config = ConfigDict(strict=True)


def uint(bits: int, value: int) -> bytes:
    return value.to_bytes(bits // 8, "little")


def listed(items: list[bytes]) -> bytes:
    return uint(32, len(items)) + b"".join(items)


def optional(value: bytes | None) -> bytes:
    return uint(8, 0) if value is None else uint(8, 1) + value


def text(value: str) -> bytes:
    return uint(32, len(value.encode())) + value.encode()
