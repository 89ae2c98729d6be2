# `scene` runs the Python on its standard input, with deployed.py and the calling script's folder at hand.
# It runs in network, mount and process namespaces of its own, so its firewall rules touch nothing else,
# and nothing outlives it. That needs root.
HERE=$(cd "$(dirname "$0")" && pwd) SCRIPTS=$(cd "$(dirname "${BASH_SOURCE[0]}")/.." && pwd)
scene() {
  local code; code=$(cat)
  [[ -x ${TALLYPORT_BIN:-}/tallyport ]] || { echo "COULD NOT TRY: set TALLYPORT_BIN"; exit 2; }
  unshare --net true || { echo "COULD NOT TRY: no network namespace"; exit 2; }
  HERE=$HERE PYTHONPATH=$HERE:$SCRIPTS PYTHONDONTWRITEBYTECODE=1 exec unshare --net --pid --mount --fork --mount-proc --kill-child \
    bash -c 'ip link set lo up && mount -t tmpfs markers /dev/shm || exit 2; python3 -u -c "from lib.deployed import *
$1"; exit $?' scene "$code"
}
