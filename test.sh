#!/usr/bin/env bash
# Checks format and lints, and runs the tests. Installs what it needs.
#
#   ./test.sh           everything but the longest model checks, and the sweep of the runbook's steps
#   ./test.sh --long    only those, and the property tests with a fresh seed
#   ./test.sh --quick   for a merge: the lints, and the tests that start no real network
#
# .config/nextest.toml says which Rust tests run together.
set -euo pipefail
cd "$(dirname "$0")"
[[ $# == 0 || $* == --long || $* == --quick ]] || { echo "usage: ./test.sh [--long | --quick]" >&2 && exit 2; }

cargo fmt --version >/dev/null 2>&1 || rustup component add rustfmt
cargo clippy --version >/dev/null 2>&1 || rustup component add clippy

missing=()
# Debian ships Python without the part that puts pip in a virtual environment.
python3 -c 'import ensurepip' 2>/dev/null || missing+=(python3-venv)
if [[ $* != --quick ]]; then
  command -v curl >/dev/null || missing+=(curl)
  command -v xz >/dev/null || missing+=(xz-utils)
  command -v openssl >/dev/null || missing+=(openssl)
  command -v dpkg-deb >/dev/null || missing+=(dpkg)
  # It gives a gateway or a command a wrong clock.
  command -v faketime >/dev/null || missing+=(faketime)
  # The feed is tested behind a real proxy.
  command -v nginx >/dev/null || [[ -x /usr/sbin/nginx ]] || missing+=(nginx-light)
  # The console is tested in a real browser. CHROMIUM may name one that is not on the path.
  command -v "${CHROMIUM:-chromium}" >/dev/null || missing+=(chromium fonts-dejavu-core)
  # Clients are generated and run in Java and TypeScript. Redocly needs Node.js 20.19 or later.
  command -v javac >/dev/null || missing+=(default-jdk-headless)
  command -v mvn >/dev/null || missing+=(maven)
  command -v npm >/dev/null || missing+=(npm)
fi
if ((${#missing[@]})); then
  if ((EUID != 0)) || ! command -v apt-get >/dev/null; then
    echo "The tests need more programs. On Debian: sudo apt-get install ${missing[*]}" >&2
    exit 1
  fi
  apt-get update
  apt-get install -y --no-install-recommends "${missing[@]}"
fi

mkdir -p target/logs target/tools
export PATH="$PWD/target/venv/bin:$PWD/target/tools:$PATH:/usr/sbin"
# What failed is told again at the end, which may be all that is kept of a long log.
failures=target/logs/failures
: >"$failures"

# Runs one step, and prints its output whole.
step() {
  local name=$1 log=target/logs/$1 began=$SECONDS verdict=passed
  shift
  # A step that is a function must stop at its first error too, which it would not under `||`.
  set +e
  (set -e && "$@") &>"$log"
  (($? == 0)) || verdict=FAILED
  set -e
  flock "$failures" cat "$log" - <<<"== $name $verdict in $((SECONDS - began)) s"
  [[ $verdict == passed ]] || { tail -n 60 "$log" | cut -c 1-300 && echo "== $name FAILED"; } >>"$failures"
}

stop_if_failed() { [[ ! -s $failures ]] || { cat "$failures" && exit 1; }; }

# Builds a program from its crate. That takes minutes of CPU, so it is kept outside the checkout.
install_crate() {
  local root="${XDG_CACHE_HOME:-$HOME/.cache}/tallyport/$1-$2"
  [[ -x $root/bin/$1 ]] || CARGO_PROFILE_DEV_DEBUG=false CARGO_PROFILE_DEV_STRIP=true \
    cargo install "$1" --version "$2" --locked --debug --root "$root" --no-default-features --features "$3"
  ln -sf "$root/bin/$1" target/tools
}

install_python() {
  python3 -m venv target/venv
  pip install --quiet --disable-pip-version-check --requirement test-requirements.txt ./clients/python
}

lint_python() {
  (cd clients/python && ruff format --check && ruff check && mypy src)
  (cd testing/outside-check && ruff format --check && ruff check)
  ruff format --check journal/scripts
  ruff check journal/scripts
  ruff format --check --line-length 100 crates clients/generated testing/planted-bugs/run scripts/{journal-index,timeline}
  ruff check --line-length 100 crates clients/generated testing/planted-bugs/run scripts/{journal-index,timeline}
}

# It has a build folder of its own, so that it need not wait for the tests' build. Nothing waits for it
# until the simulated tests have ended, so it takes only the cores that they and the build leave idle.
lint_rust() {
  export CARGO_TARGET_DIR=target/lint
  renice -n 19 -p $BASHPID >/dev/null
  cargo fmt --all --check
  cargo clippy --workspace --all-targets --locked -- -D warnings
  cargo check --manifest-path testing/fuzz/Cargo.toml --all-targets --no-default-features --locked
  RUSTDOCFLAGS="-D warnings" cargo doc --workspace --locked --no-deps --document-private-items
}

nextest() {
  local for_root=() ignored=default
  [[ $1 != long ]] || ignored=all
  # Some kernels let only root make a socket's packets vanish.
  ((EUID == 0)) || for_root=(--skip silence::)
  cargo nextest run --workspace --locked --profile "$1" --run-ignored $ignored -- "${for_root[@]}"
  grep -o 'KNOWN ISSUE.*' "target/nextest/$1/junit.xml" | cut -d '<' -f 1 || true
}

# Runs the property tests on cases that no earlier run has had.
fresh_properties() {
  local names seed=$SRANDOM
  names=$(find crates -name '*.rs' -exec sed -sn '/^ *proptest! {/,/^}/ s/^ *fn \(\w*\)(.*/\1/p' {} +)
  echo "PROPTEST_RNG_SEED=$seed"
  PROPTEST_RNG_SEED=$seed cargo nextest run --workspace --locked $names
}

pytest_in() { cd "$1" && pytest --quiet "${@:2}"; }

# On a small machine, what is meant to run side by side takes turns.
beside() { if (($(nproc) >= 16)); then "$@" & else "$@"; fi; }

step nextest install_crate cargo-nextest 0.9.132 default-no-update &
step build cargo test --workspace --locked --no-run &
if [[ $* == --long ]]; then
  wait && stop_if_failed
  step long nextest long
  step fresh-properties fresh_properties
  stop_if_failed
  exit
fi
built=$(jobs -p)
beside step rust-lints lint_rust
# The archive is tested against a real S3 server.
[[ $* == --quick ]] || beside step garage install_crate garage 2.5.0 bundled-libs,sqlite
step python install_python
[[ $* == --quick ]] || beside step generators clients/generated/install
step python-lints lint_python
wait $built && stop_if_failed

beside step doc-tests cargo test --workspace --locked --doc
step simulated nextest simulated
wait
[[ $* != --quick ]] || { stop_if_failed && exit; }

# A replica that gets no core makes its clients refuse transfers, so real networks start only now.
beside step outside-check env TALLYPORT_BIN=target/debug testing/outside-check/run --quick
beside step python-client pytest_in clients/python -m "not alone"
beside step generated-clients pytest_in clients/generated
step networks nextest networks
step console pytest --quiet crates/console/tests
wait

step alone nextest alone
step python-alone pytest_in clients/python -m alone

((EUID == 0)) || echo "NOT RUN: the tests in crates/net/tests/tcp/silence.rs, which need root." >&2
stop_if_failed
