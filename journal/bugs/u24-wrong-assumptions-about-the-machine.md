# U24. Four wrong assumptions about what is around the programs

**Status.** Fixed, but for the second worker of the store of open requests.

**Found** in 76339acc by an independent review, by a language model. The first was seen in a profile, and the others by reading.

| What | Now | Test |
|---|---|---|
| A gateway's store spun a core while it compacted | The cache has [one worker](../decisions/readers-never-hurt-payers.md#the-gateways-store). The small store of open requests keeps two, so that no payment waits for a compaction. How long its second one spins was not measured | None |
| A gateway closed an idle connection after 60 s, just when a common load balancer may reuse it | It waits 75 s | `an_idle_connection_outlasts_a_load_balancers_minute_and_is_closed_later` |
| logind's `RemoveIPC` can delete the marker of an ordinary user | docs/installing.md asks for a system user | None |
| `deploy archive` advised `ReadWritePaths=` for a folder that `ProtectHome` or `PrivateTmp` hides | It says to choose another folder. It does not refuse this one, which works without systemd | `no_line_is_advised_for_a_store_that_the_unit_hides` |

Neither systemd nor a load balancer was run.
