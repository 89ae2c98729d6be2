"""The usual linters accept the gateway's OpenAPI document, and everyone's metrics."""

import json
import re
import tomllib
from pathlib import Path

import httpx
import pytest
from harness import PATIENCE_S, Dev, fresh
from tallyport import new_key
from tools import NODE_MODULES, PROMTOOL, run


def test_redocly_finds_no_error(document: Path) -> None:
    lint = ["lint", "--extends", "recommended", "--format", "json", document]
    report = json.loads(run(document.parent, NODE_MODULES / ".bin/redocly", *lint))
    assert report["totals"]["errors"] == 0


def test_no_shape_is_a_choice_between_objects(document: Path) -> None:
    """A generated client would throw on reading one, and so perhaps after money has moved."""
    assert re.findall(r'"(?:all|any|one)Of"', document.read_text()) == []


@pytest.mark.parametrize("whose", ["gateway", "replica", "console"])
def test_promtool_accepts_the_metrics(dev: Dev, whose: str) -> None:
    with dev.client(2) as client:
        # A family of metrics has no line until it has counted something.
        client.transfer({fresh(2): 1}, {fresh(1): 1}, idempotency_key=new_key())
    replica = tomllib.loads((dev.dir / "network.toml").read_text())["replicas"][0]
    url = {
        "gateway": dev.gateway_file(2, "url"),
        "replica": f"http://{replica['address'].replace('127.0.0.1', '127.0.0.2')}",
        "console": re.findall(
            r"console is at (http://[\d.:]+)", (dev.folder / "dev.log").read_text()
        )[0],
    }[whose]
    token = {"Authorization": f"Bearer {(dev.dir / 'console/read.token').read_text().strip()}"}
    metrics = httpx.get(f"{url}/metrics", headers=token, timeout=PATIENCE_S).raise_for_status()
    assert "# TYPE tallyport_" in metrics.text
    run(dev.folder, PROMTOOL, "check", "metrics", given=metrics.text)
