"""A network knows nothing of keys from before its opening."""

import json
from datetime import UTC, datetime
from pathlib import Path

from tallyport import Client, Network, Unknown, dated_key


def test_a_key_from_before_the_opening_is_unknown_without_any_gateways_word() -> None:
    vectors = json.loads((Path(__file__).parents[3] / "vectors/receipts.json").read_text())
    [toml] = (it["toml"] for it in vectors["manifests"] if it["name"] == "an opening date")
    network = Network.from_toml(toml)
    assert network.opened_ms is not None
    key = dated_key("rent", datetime.fromtimestamp(network.opened_ms // 1000 - 1, UTC))
    client = Client("http://127.0.0.1:2600", "token", network, timeout=0.1)
    with client:
        outcome = client.transfer({"0:1": 1}, {"1:1": 1}, idempotency_key=key)
    assert isinstance(outcome, Unknown)
    assert "before this network opened" in str(outcome)
