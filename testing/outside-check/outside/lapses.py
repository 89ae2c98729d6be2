"""Judges what an overloaded shard turns away. A lapse is no outcome, and so breaks P4."""

from typing import TYPE_CHECKING

from .recorder import is_lapse

if TYPE_CHECKING:
    from .judge import Judge


def check(judge: "Judge") -> None:
    def had_quorums(call: dict) -> bool:
        return judge.health.always_sound(
            call["start"], call["end"], call["gateway"], call["shards"]
        )

    for key in judge.keys:
        for call in (it for it in key.posts if it["status"] == 429 and had_quorums(it)):
            if is_lapse(call):
                judge.broken(4, f"{key} lapsed, and had no commit or abort", [call])
            else:
                judge.figures["refusals with quorums"] += 1
        was_refused = key.posts and key.posts[0]["status"] == 429
        judge.figures["commits after a 429"] += bool(was_refused and key.committed)
        if key.outcome.get("reason") == "expired":
            expiry = key.outcome["expires_ms"] / 1000 - judge.plan["wall_clock"]
            judge.figures["aborts before the expiry"] += key.answers[0]["end"] < expiry
