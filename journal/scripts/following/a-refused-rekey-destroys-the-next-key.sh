#!/usr/bin/env bash
# The owner makes 1.next.key and has it consented to, and then runs `rekey` without --consent. That exits 2, and the key is gone.
# CONTROL=1 leaves the slip out.
. "$(dirname "$(realpath "$0")")/lib.sh"
network 1
newkey rec.key; newkey first.key
SHOW=0 amend replace-key 1 --key "$(cat first.key.pub)" --recovery-key "$(cat rec.key.pub)" || cannot "no recovery key"
mv first.key coops/cooperatives/1.key; newkey coops/cooperatives/1.next.key; must amend --dir coops show
consent=$("$T" amend --dir coops rekey 1 --recovery-key rec.key --sign-only "$(cat coops/cooperatives/1.next.key.pub)") || cannot "no consent"
[[ $CONTROL ]] || t amend --dir coops rekey 1
t amend --dir coops rekey 1 --consent "$consent" || wrong "a command that exited 2 has destroyed the key"
right "the key is in force"
