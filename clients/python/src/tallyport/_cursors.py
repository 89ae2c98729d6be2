"""A cursor is the number that a shard has certified, plus a step for each resume before it."""

STEP = 10**13


def number(cursor: int) -> int:
    return cursor % STEP


def follows(cursor: int, after: int) -> bool:
    """Whether nothing lies between the two."""
    return number(cursor) == number(after) + 1
