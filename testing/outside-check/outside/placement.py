"""Where each cooperative lived, by the final manifest. Every `height` has 10^12 added for each of
its cooperative's moves, but the `heights` of an outcome are the shards' own."""

from itertools import product

from . import receipt
from .callers import owner
from .record import Key

STAY = 10**12


class Placement:
    def __init__(self, manifest: dict, statements: dict[int, list[dict]]) -> None:
        self.stays = receipt.stays_in(manifest)
        self.spans: dict[tuple[int, int], tuple[int, int]] = {}  # of each stay's entries
        for cooperative, entries in statements.items():
            for stay, height in (divmod(entry["height"], STAY) for entry in entries):
                first, _ = self.spans.get((cooperative, stay), (height, height))
                self.spans[cooperative, stay] = first, height

    def has_moved(self, cooperative: int) -> bool:
        return len(self.stays[cooperative]) > 1

    def always_together(self, one: int, other: int) -> bool:
        return one == other or (not self.has_moved(one) and self.stays[one] == self.stays[other])

    def shard_of(self, entry: dict) -> str | None:
        stays, stay = self.stays[owner(entry["account"])], entry["height"] // STAY
        return str(stays[stay]) if stay < len(stays) else None

    def are_shards_of(self, shards: set[str], cooperatives: set[int], entries: list[dict]) -> bool:
        """A cooperative without an entry may have been in any of its stays."""
        choices = (
            {self.shard_of(it) for it in entries if owner(it["account"]) == cooperative}
            or set(map(str, self.stays[cooperative]))
            for cooperative in cooperatives
        )
        return any(set(choice) == shards for choice in product(*choices))

    def home_height(self, key: Key) -> int:
        """Of an abort or a change of an account, which only its home certifies. If the cooperative
        has lived on that shard twice, it is in the stay whose entries are nearer."""
        heights, candidates = key.outcome.get("heights", {}), []
        for stay, shard in enumerate(self.stays[key.cooperative]):
            if height := heights.get(str(shard)):
                first, last = self.spans.get((key.cooperative, stay), (STAY, STAY))
                candidates.append((max(first - height, height - last), stay * STAY + height))
        return min(candidates, default=(0, 0))[1]
