#!/usr/bin/env bash
# Checks format and lints, then runs every test. Installs what it needs.
set -euo pipefail
cd "$(dirname "$0")"

cargo fmt --version >/dev/null 2>&1 || rustup component add rustfmt
cargo clippy --version >/dev/null 2>&1 || rustup component add clippy

command -v curl >/dev/null || { apt-get update && apt-get install -y curl; }
# Debian ships Python without the part that puts pip in a virtual environment.
python3 -c 'import ensurepip' 2>/dev/null || { apt-get update && apt-get install -y python3-venv; }
python3 -m venv target/venv
export PATH="$PWD/target/venv/bin:$PATH"
pip install --quiet --disable-pip-version-check --requirement test-requirements.txt ./clients/python

# The console is tested in a real browser.
if ! command -v "${CHROMIUM:-chromium}" >/dev/null; then
  { apt-get update && apt-get install -y --no-install-recommends chromium fonts-dejavu-core; } || {
    echo "Install Chromium (on Debian: sudo apt-get install chromium), or set CHROMIUM to it." >&2
    exit 1
  }
fi

cargo fmt --all --check
(cd clients/python && ruff format --check && ruff check && mypy)
ruff format --check --line-length 100 crates/console/tests
cargo clippy --workspace --all-targets --locked -- -D warnings
# The lab's tests start the `tallyport` binary, so it is built first.
cargo build --workspace --locked
cargo test --workspace --locked
(cd clients/python && pytest --quiet)
pytest --quiet crates/console/tests
