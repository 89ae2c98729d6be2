# H79. A machine that ran already never started a new nominee

**Status.** Fixed.

**Found by** an independent test, by a language model. A new machine took over two seats of an old one, in turn, by the runbook. The second nominee never ran, so `amend seat` failed, and `deploy restart` said that it "has not come back". Only a restart of the supervisor helped, which stops all of the machine's replicas at once. See [the script](../scripts/operator/a-second-seat-never-starts.sh).

**Cause.** The supervisor listed its replicas only at its start, and `systemctl enable --now` leaves a running unit alone.

**Fix.** It looks every second for a replica whose key the folder's manifest nominates. The runbook's last step there is to copy that manifest. It takes up no other new folder, since that may be half made or half moved.

**Test.** `operating::a_supervisor_that_runs_starts_a_new_nominee`.

**Cost.** A look at the folder every second. `deploy restart` leaves a supervisor of 0.2.0 running, and that needs `systemctl restart tallyport` once.

An independent test, by a language model, saw a running supervisor start a second nominee, and `deploy restart` restart it. Beside that it found [H84](h84-a-dropped-nominee-stops-a-restart.md).
