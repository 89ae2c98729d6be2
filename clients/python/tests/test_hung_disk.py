"""A file that does not answer holds up no payment."""

import os
from pathlib import Path

from harness import Dev, eventually, start
from iso_calls import one_shard
from test_pending import call

from tallyport import new_key


def test_a_gateway_pays_while_its_folder_hangs_and_says_that_it_is_not_ready(
    tmp_path: Path,
) -> None:
    with (
        Dev(tmp_path, f"--no-gateways {one_shard(3)}") as dev,
        start(tmp_path, "gateway --as 1 --listen 127.0.0.1:0") as gateway,
    ):
        try:
            # Opening a pipe that nobody writes waits as a silent mount does.
            os.mkfifo(dev.dir / "gateways/1/webhook.toml")
            eventually(
                "it says so", lambda: "disk does not answer" in call(dev.dir, "/readyz").text
            )
            key = new_key()
            eventually("it pays", lambda: call(dev.dir, "/v1/transfers", key).status_code == 200)
        finally:
            gateway.kill()
