"""Each rule of `deploy/alerts.yml` fires for its trouble, and is quiet just short of that.

A rule needs a line in `CASES`. Prometheus's own `promtool` runs them, with no network.
"""

import json
import re
import shutil
import subprocess
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest

ROOT = Path(__file__).parents[3]
RULES = ROOT / "deploy/alerts.yml"

DAY_S = 86_400
LENGTH_S = 1_800

# promtool's clock begins at 0 with each case. From there, a console's 0 for "never" is this far back.
NEVER = -50 * 365 * DAY_S

Value = float | Callable[[float], float]
"""A constant, or a function of the seconds since the case began."""

Metrics = dict[str, Value]
"""Names are without `tallyport_`."""


def rising(per_s: float) -> Value:
    return lambda t: per_s * t


def briefly(value: float, otherwise: float, seconds: float) -> Value:
    return lambda t: value if 600 <= t < 600 + seconds else otherwise


def once(at_s: float) -> Value:
    """A counter of one event."""
    return lambda t: int(t >= at_s)


def clock(ahead_s: float) -> Metrics:
    return {"replica_clock_seconds": lambda t: t + ahead_s}


def syncs(per_s: float, each_s: float) -> Metrics:
    return {
        "replica_log_syncs_total": rising(per_s),
        "replica_log_sync_seconds_total": rising(per_s * each_s),
    }


def loop(running: float, waiting: float) -> Metrics:
    return {
        'replica_loop_seconds_total{state="running"}': rising(running),
        'replica_loop_seconds_total{state="waiting"}': rising(waiting),
    }


def waits(share_over_1_s: float) -> Metrics:
    shares = {"1.0": 1 - share_over_1_s, "1.5": 1, "+Inf": 1}
    name = 'replica_wait_seconds_bucket{{shard="0",le="{}"}}'
    return {name.format(bound): rising(10 * share) for bound, share in shares.items()}


def answers(status: int, count: Value) -> Metrics:
    return {f'gateway_answers_total{{instance="g",status="{status}"}}': count}


def once_keys(table: str, percent: int) -> Metrics:
    label = f'{{table="{table}"}}'
    return {
        f"gateway_once_keys{label}": 10 * percent,
        f"gateway_once_keys_limit{label}": 1_000,
    }


# For each alert, what raises it, and what comes near and raises nothing.
CASES: dict[str, tuple[list[Metrics], list[Metrics]]] = {
    "MoneyNotConserved": ([{"audit_balanced": 0}], [{"audit_balanced": 1}]),
    "AuditOverdue": (
        [{"audit_timestamp_seconds": -2 * DAY_S}, {"audit_timestamp_seconds": NEVER}],
        [
            {"audit_timestamp_seconds": -1.9 * DAY_S},
            {"audit_timestamp_seconds": lambda t: NEVER if t < 900 else 900},
        ],
    ),
    "ShardStalled": (
        [{"shard_serving": 0, "shard_sound_replicas": 4, "shard_overdue_batches": 3}],
        [{"shard_serving": 1}],
    ),
    "ShardCannotLoseAnother": (
        [{"shard_serving": 1, "shard_sound_replicas": 5}],
        [{"shard_serving": 1, "shard_sound_replicas": 6}],
    ),
    "ShardNotTakingBatches": (
        [{"shard_serving": 1, "shard_overdue_batches": 1}],
        [{"shard_serving": 1, "shard_overdue_batches": briefly(9, 0, 30)}],
    ),
    "ShardDateWrong": (
        [{"shard_clock_ahead_seconds": 11}, {"shard_clock_ahead_seconds": -11}],
        [{"shard_clock_ahead_seconds": -10}],
    ),
    "ShardBookedDateWrong": (
        [{"shard_booked_ahead_seconds": 61}, {"shard_booked_ahead_seconds": -61}],
        [{"shard_booked_ahead_seconds": -60}],
    ),
    "ReplicaClockWrong": (
        [{"seen_clock_ahead_seconds": 2}, {"seen_clock_ahead_seconds": -2}],
        [{"seen_clock_ahead_seconds": 1}],
    ),
    "ReplicaCaughtLying": ([{"seen_lying": 1}], [{"seen_lying": 0}]),
    "ReplicaOut": (
        [{"seen_down": 1, "seen_behind": 0}, {"seen_down": 0, "seen_behind": 1}],
        [{"seen_down": briefly(1, 0, 240), "seen_behind": 0}],
    ),
    "NoMetrics": (
        [{'up{job="tallyport-replicas"}': 0}],
        [{'up{job="tallyport-replicas"}': briefly(0, 1, 60), 'up{job="another"}': 0}],
    ),
    "ReplicaNotReady": ([{"replica_ready": 0}], [{"replica_ready": briefly(0, 1, 60)}]),
    "OwnClockWrong": ([clock(4), clock(-4)], [clock(2)]),
    "ReplicaDiskSlow": (
        [
            syncs(1, 1.0) | {"replica_log_backlog_bytes": 200_000},
            syncs(5, 0.15),
            # One that never ends.
            {"replica_log_syncs_total": 9, "replica_log_sync_seconds_total": rising(1)},
            syncs(12, 0.08) | {"replica_log_backlog_bytes": 20 << 20},
        ],
        [
            syncs(12, 0.08) | {"replica_log_backlog_bytes": 1 << 20},
            syncs(0, 0),
            {
                "replica_log_syncs_total": once(600),
                "replica_log_sync_seconds_total": once(600),
            },
        ],
    ),
    "ReplicaShortOfCpu": ([loop(0.02, 0.98)], [loop(0.5, 0.5), loop(0.001, 0.1)]),
    "ArchiveFailing": (
        [{"replica_archive_failures_total": lambda t: t // 100}],
        [{"replica_archive_failures_total": once(600)}],
    ),
    "ArchiveFallingBehind": (
        [{"replica_unarchived_bytes": 26, "replica_unarchived_room_bytes": 100}],
        [{"replica_unarchived_bytes": 24, "replica_unarchived_room_bytes": 100}],
    ),
    "BackupStale": (
        [{"replica_backup_height": 5, "replica_height": rising(10)}],
        [
            {"replica_backup_height": rising(9), "replica_height": rising(10)},
            {"replica_backup_height": 5, "replica_height": 5},
        ],
    ),
    "ArchiveIncomplete": (
        [{"replica_archive_missing_segments": 1}],
        [{"replica_archive_missing_segments": briefly(40, 0, 600)}],
    ),
    "ArchiveRepaired": (
        [{"replica_archive_repairs_total": once(600)}],
        [{"replica_archive_repairs_total": 3}],
    ),
    "ShardForked": ([{"replica_forked": 1}], [{"replica_forked": 0}]),
    "FinalBlockMissing": (
        [{"replica_lacks_shown_block": 1}],
        [{"replica_lacks_shown_block": briefly(1, 0, 90)}],
    ),
    "PeerCaughtLying": (
        [{'replica_caught{liar="0-3"}': 1}],
        [{'replica_caught{liar="0-3"}': 0}],
    ),
    "DecisionsSlow": ([waits(0.02)], [waits(0.005)]),
    "GatewayShortOfCpu": (
        [{"gateway_refused_for_cpu_total": rising(100)}],
        [{"gateway_refused_for_cpu_total": 7}],
    ),
    "OnceKeysNearLimit": (
        [
            once_keys("payments", 81) | once_keys("payrolls", 0),
            once_keys("payrolls", 81),
        ],
        [once_keys("payments", 80) | once_keys("payrolls", 80)],
    ),
    "NetDebitCapNear": (
        [{"gateway_net_debit_cap_used": 0.8}, {"gateway_net_debit_cap_used": 1.5}],
        [{"gateway_net_debit_cap_used": 0.79}, {"gateway_net_debit_cap_used": 0}],
    ),
    "WebhookLagging": (
        [{"gateway_webhook_lag_seconds": rising(1)}],
        [
            {"gateway_webhook_lag_seconds": 60},
            {"gateway_webhook_lag_seconds": briefly(900, 0, 60)},
        ],
    ),
    "GatewayFailing": (
        [answers(429, rising(1)), answers(503, rising(1))],
        [answers(402, rising(1)), answers(503, once(600))],
    ),
}


def promtool(*arguments: object) -> None:
    assert shutil.which("promtool"), "install promtool, which comes with Prometheus"
    ran = subprocess.run(
        ["promtool", *map(str, arguments)], capture_output=True, text=True, check=False
    )
    assert ran.returncode == 0, ran.stdout + ran.stderr


def scraped(metrics: Metrics, every_s: int) -> list[dict[str, str]]:
    def series(name: str, value: Value) -> dict[str, str]:
        times = range(0, LENGTH_S + 1, every_s)
        values = " ".join(f"{value(t) if callable(value) else value:f}" for t in times)
        name = name if name.startswith("up{") else f"tallyport_{name}"
        return {"series": name, "values": values}

    return [series(name, value) for name, value in metrics.items()]


def case(metrics: Metrics, every_s: int, alert: str | None) -> dict[str, Any]:
    """In the end this alert has been firing for five minutes, and no other has ever fired."""
    firing = 'ALERTS{alertstate="firing"}'
    ever = f"group by (alertname) (count_over_time({firing}[{LENGTH_S}s]))"
    steadily = f"group by (alertname) (count_over_time({firing}[5m]) >= 4)"
    expected = [{"labels": f'{{alertname="{alert}"}}', "value": 1}] if alert else []
    return {
        "interval": f"{every_s}s",
        "input_series": scraped(metrics, every_s),
        "promql_expr_test": [
            {"expr": query, "eval_time": f"{LENGTH_S}s", "exp_samples": expected}
            for query in (ever, steadily)
        ],
    }


@pytest.mark.parametrize("alert", CASES)
def test_an_alert_fires_for_its_trouble_and_only_then(alert: str, tmp_path: Path) -> None:
    raising, quiet = CASES[alert]
    assert raising and quiet
    # Prometheus's default, and the runbook's.
    intervals_s = (60, 15)
    tests = [case(metrics, every_s, alert) for metrics in raising for every_s in intervals_s]
    tests += [case(metrics, every_s, None) for metrics in quiet for every_s in intervals_s]
    # In the very millisecond of a scrape a range has one more sample than it usually does.
    file = {"rule_files": [str(RULES)], "evaluation_interval": "1m1ms", "tests": tests}
    (tmp_path / "cases.json").write_text(json.dumps(file))
    promtool("test", "rules", tmp_path / "cases.json")


def test_no_rule_lacks_its_cases() -> None:
    assert sorted(re.findall(r"\balert: *(\S+)", RULES.read_text())) == sorted(CASES)


def test_each_rule_names_a_section_that_exists() -> None:
    links = re.findall(r"runbook: (\S+)#(\S+)", RULES.read_text())
    assert len(links) == len(CASES)
    for document, anchor in links:
        headings = re.findall(r"(?m)^#+ (.*)", (ROOT / document).read_text().lower())
        assert anchor in [re.sub(r"[^\w -]", "", it).replace(" ", "-") for it in headings]


def test_prometheus_takes_the_runbooks_configuration(tmp_path: Path) -> None:
    [configuration] = re.findall(r"(?s)```yaml\n(.*?)```", (ROOT / "docs/runbook.md").read_text())
    (tmp_path / "prometheus.yml").write_text(configuration)
    shutil.copy(RULES, tmp_path)
    promtool("check", "config", tmp_path / "prometheus.yml")
