#!/usr/bin/env bash
# A suspension is submitted again after the reinstatement. It says "Amended", in epoch 1, and that the cooperative is suspended.
# CONTROL=1 leaves the reinstatement out.
. "$(dirname "$(realpath "$0")")/lib.sh"
network 1
must amend --dir aud suspend 1 --propose suspend.toml; sign suspend.toml; must amend --dir aud submit suspend.toml
[[ $CONTROL ]] || amend reinstate 1 || cannot "no reinstatement"
t amend --dir aud submit suspend.toml; said=$(grep -o 'in epoch [0-9]*' <<<"$out"); now=$(epoch)
((rc == 0)) && [[ $said != "in epoch $now" ]] && wrong "exit 0 and '$said', but the network is in epoch $now"
right "exit $rc, '$said'"
