#!/bin/bash
# Makes resumed.tar.xz: make_resumed.sh TALLYPORT FIRST_PORT
#
# TALLYPORT must be the binary of commit 02298fda. The network has one shard, which pays 1.00, pays 2.00,
# loses its disks and the second payment, resumes, and pays 4.00.
set -euo pipefail
here=$(dirname "$(realpath "$0")") tallyport=$(realpath "$1") port=$2 work=$(mktemp -d)
cd "$work"

# Runs the network until its backup has one more payment.
pay() {
    "$tallyport" dev --no-gateways --port "$port" --shards 1 --cooperatives 4 \
        --accounts-per-cooperative 20 --retention-days 36500 >/dev/null &
    until "$tallyport" balance 0:1 &>/dev/null; do sleep 1; done
    "$tallyport" transfer --from "0:1=$2" --to "1:1=$2" --receipt "$1.receipt"
    sleep 8
    kill $!
    wait $! || true
}

pay kept 1.00
cp -r tallyport-dev/archive behind
pay undone 2.00
rm -r tallyport-dev/{replicas/*/data,archive,client}
mv behind tallyport-dev/archive
height=$("$tallyport" archive rebuild --shard 0 --out rebuilt --json | grep -oP '"height":\K\d+')
cp rebuilt/network.toml tallyport-dev
"$tallyport" archive resume rebuilt/0.backup --accept-loss-after "$height"
pay later 4.00
tar --create --xz --sparse --exclude logs --exclude pid --file "$here/resumed.tar.xz" tallyport-dev ./*.receipt
rm -r "$work"
