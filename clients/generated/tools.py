"""Running the programs that `./install` has put in place."""

import os
import subprocess
from pathlib import Path

from harness import ROOT

HERE = Path(__file__).parent
NODE_MODULES = HERE / "node_modules"
GENERATOR = ROOT / "target/tools/openapi-generator-cli.jar"
PROMTOOL = ROOT / "target/tools/promtool"

# Without these, Redocly calls its makers.
_OFFLINE = {"REDOCLY_TELEMETRY": "off", "REDOCLY_SUPPRESS_UPDATE_NOTICE": "true"}


def run(folder: Path, *command: object, given: str = "", exits: int = 0) -> str:
    """What a command prints. It must exit as expected."""
    words, variables = [str(word) for word in command], os.environ | _OFFLINE
    ran = subprocess.run(
        words, cwd=folder, env=variables, input=given, text=True, capture_output=True, check=False
    )
    assert ran.returncode == exits, f"{words[0]} failed:\n{ran.stdout}{ran.stderr}"
    return ran.stdout
