#!/usr/bin/env bash
# Checks format and lints, then runs every test. Installs what it needs.
set -euo pipefail
cd "$(dirname "$0")"

cargo fmt --version >/dev/null 2>&1 || rustup component add rustfmt
cargo clippy --version >/dev/null 2>&1 || rustup component add clippy

missing=()
command -v curl >/dev/null || missing+=(curl)
# It gives a gateway or a command a wrong clock.
command -v faketime >/dev/null || missing+=(faketime)
# Debian ships Python without the part that puts pip in a virtual environment.
python3 -c 'import ensurepip' 2>/dev/null || missing+=(python3-venv)
# The console is tested in a real browser. CHROMIUM may name one that is not on the path.
command -v "${CHROMIUM:-chromium}" >/dev/null || missing+=(chromium fonts-dejavu-core)
# Clients are generated and run in Java and TypeScript. Redocly needs Node.js 20.19 or later.
command -v javac >/dev/null || missing+=(default-jdk-headless)
command -v mvn >/dev/null || missing+=(maven)
command -v npm >/dev/null || missing+=(npm)
if ((${#missing[@]})); then
  if ((EUID != 0)) || ! command -v apt-get >/dev/null; then
    echo "The tests need more programs. On Debian: sudo apt-get install ${missing[*]}" >&2
    exit 1
  fi
  apt-get update
  apt-get install -y --no-install-recommends "${missing[@]}"
fi

# The archive is tested against a real S3 server. Its build takes six minutes of CPU, so it
# is kept outside the checkout, and goes on beside the steps below.
garage_version=2.5.0
garage="${XDG_CACHE_HOME:-$HOME/.cache}/tallyport/garage-$garage_version"
if [[ ! -x $garage/bin/garage ]]; then
  mkdir -p "$garage"
  CARGO_PROFILE_DEV_DEBUG=false CARGO_PROFILE_DEV_STRIP=true \
    cargo install garage --version "$garage_version" --locked --debug --root "$garage" \
    --no-default-features --features bundled-libs,sqlite >"$garage/build.log" 2>&1 &
  garage_build=$!
  trap 'kill "$garage_build" 2>/dev/null || true' EXIT
fi

python3 -m venv target/venv
export PATH="$PWD/target/venv/bin:$PATH"
pip install --quiet --disable-pip-version-check --requirement test-requirements.txt ./clients/python
clients/generated/install

cargo fmt --all --check
(cd clients/python && ruff format --check && ruff check && mypy)
(cd outside-check && ruff format --check && ruff check)
ruff format --check --line-length 100 crates/console/tests clients/generated
cargo clippy --workspace --all-targets --locked -- -D warnings
cargo check --manifest-path fuzz/Cargo.toml --target-dir target --all-targets --no-default-features --locked
RUSTDOCFLAGS="-D warnings" cargo doc --workspace --locked --no-deps --document-private-items
cargo test --workspace --locked --no-run
if [[ -v garage_build ]]; then
  wait "$garage_build" || { cat "$garage/build.log" >&2; exit 1; }
  trap - EXIT
fi
ln -sf "$garage/bin/garage" target/venv/bin/garage
# The lab's tests and the Python ones start the `tallyport` binary.
cargo build --workspace --bins --locked

# What failed is told again at the end, which may be all that is kept of a long log.
export failures=$PWD/target/failures
: >"$failures"

# Runs one suite, and prints its output whole.
suite() {
  local output status=0 for_root=() began=$SECONDS
  # Some kernels let only root make a socket's packets vanish.
  ((EUID == 0)) || for_root=(--skip silence::)
  case $1 in
    clients/*) output=$(cd "$1" && pytest --quiet 2>&1) ;;
    outside-check) output=$(TALLYPORT_BIN=target/debug "$1/run" --quick 2>&1) ;;
    crates/*) output=$(pytest --quiet "$1" 2>&1) ;;
    --*) output=$(cargo test --workspace --locked --no-fail-fast "$1" -- "${for_root[@]}" 2>&1) ;;
  esac || status=1
  printf '%s\n== %s %s in %s s\n' "$output" "$1" "$( ((status)) && echo FAILED || echo passed)" $((SECONDS - began))
  ((status == 0)) || printf '%s\n== %s FAILED\n' "$(tail -n 60 <<<"$output" | cut -c 1-300)" "$1" >>"$failures"
  return $status
}
export -f suite

# Runs the suites that its input names, several at once on a large machine. The longest go first.
side_by_side() {
  xargs -P $((($(nproc) + 7) / 8)) -I{} bash -c 'suite "$1"' _ {}
}

# These run real networks, and mostly wait. A replica that gets no core makes its clients refuse
# transfers, so they never run beside the other suites, whose simulations take every core.
networks=(--test={end_to_end,attacks,runs} outside-check clients/python clients/generated
  --test={shares,tcp,file_limit})
# These flood or starve real processes, so they have the machine to themselves.
alone=(crates/console/tests --test=denial --test=ten_seconds)
status=0

{
  printf -- '%s\n' --test={ledger,simulator,shard} --lib --bins --doc
  cargo metadata --locked --no-deps --format-version 1 | python3 -c '
import json, sys
for package in json.load(sys.stdin)["packages"]:
    for target in package["targets"]:
        if target["kind"] == ["test"]:
            print("--test=" + target["name"])'
} | awk '!seen[$0]++' | grep -vxF -e "$(printf -- '%s\n' "${networks[@]}" "${alone[@]}")" |
  side_by_side || status=1
printf -- '%s\n' "${networks[@]}" | side_by_side || status=1
for name in "${alone[@]}"; do suite "$name" || status=1; done
((EUID == 0)) || echo "NOT RUN: the tests in crates/net/tests/tcp/silence.rs, which need root." >&2
cat "$failures"
exit $status
