# Leads about clients, and their verdicts

**Topic.** Gateways and clients.

**Status.** In force.

Earlier independent tests of payrolls, the gateway, its connectors, the core and a record under faults left leads that they had no time for. Another, also by a language model, took them up after most redesigns had landed.
"Run" means on real processes, once unless its bug's file says more.

| Lead | How | Verdict |
|---|---|---|
| `lookup` of a payroll's key whose time is forgotten | Run | A bug: [W104](../bugs/w104-a-payrolls-forgotten-key.md). |
| A spreadsheet saves the reference `0007` as `7` | Run | Held: exit 2 on another machine, with or without `--correction`. |
| A single transfer with a payroll's key | Run | Held after the payroll: exit 2, or 409. Before it, a bug: [W101](../bugs/w101-a-payroll-under-a-used-key.md). |
| A corrected copy after 20 days, and a decline after 390 | Read | Both windows are gone: [a payroll is known by its name](a-payroll-is-known-by-its-name.md), and notes are read for every period since 2026. |
| A foreign currency in opening balances | Run | Held: `HUF`, `£` and a column of `USD` are refused. |
| An own alias while its shard is paused | Run | Held: 503, and 200 afterwards. |
| A live reservation's notice is pruned | Not tried | Another test found it, as H55. |
| Acceptances of notices older than the latest 65,536 | Run | Held: 3,000 of 100,000 at random, at 300 a second, each within 0.5 s. |
| An alias is resolved before `Tallyport-Seen` is applied | Read | Fixed earlier: `find` in `api/requests.rs` catches up first. |
| Legs written as lists | Run | `[["1:7", 1]]` is still paid, as it was meant. The two items differ in type, so they cannot be mistaken. Left as it is. |
| A return of a credit that has an undone entry's number | Run | Held: the new credit went back to its own payer, and the undone one got 404. |
| Python's `Tallyport-Seen` of a lost block | Run | Held: a right balance in 0.6 s, also with a height 100,000 too high. |
| A receiver answers 413 to a batch | Run | As documented: delivery stops, and its status says why. With a smaller `--batch` all came, in order. |
| A camt.053 of a future period | Run | It is an interim statement of the present moment, and is dated so. Nothing in it is untrue. |
| Webhooks, feeds and figures while gateways are killed or cut off | Run | Held: [9,451 requests and 3,792 reads](../scripts/clients/readers-under-faults.py). |
| A processing instruction, `us-ascii`, an empty `<RmtInf/>` | Run | Fixed earlier: each is `ACSC`. |
| A witness that was admitted, or given a key, after the old disks' date | Run | Held for both, with [a restarted gateway](../scripts/witnesses/old-disks-against-every-amendment.sh). |
| A webhook's delivery before three old disks | Run | Held, with the gateway killed during the delivery: the five did not go on. |
| An alias while the payee's shard's clock is slow | Run | Held at 20 s, by `lookup` and by `GET`, for payer and payee. |
| No header is written after a resume | Run | Fixed earlier, as [L38](../bugs/l38-no-witness-after-a-resume.md). Block 111 took the place of the undone 144. |
| `Tallyport-Seen` of a commit that is believed by vouching | Read | Fixed earlier: `accept_past` raises the height, which the gateway stamps. See [W49](../bugs/w49-stale-read-after-a-change-of-seats.md). |
| A close is aborted as `shard_unavailable` in another shard's outage | Read | As [the protocol](../../docs/protocol.md) says: that shard may hold a standing vote on the account. |
| Returns on a hot account | Run | Held among 30,000 credits: 0.1 s by the command, and 5.7 s by pacs.004 at a new gateway 50 ms away. Not tried from the archive. |
| A repeat of a committed return | Run | Held: 0.9 s at another such gateway. |
| The record's load with distance, three old disks, a resume and rekeys | Run | Held: 27,242 requests and 31 faults at 60 ms. Two earlier runs failed because the script dropped a new key after exit code 3, which is mended. In a third one replica ended by SIGHUP, in the second in which the shell that had started the run ended. Not tried with an upgrade. |
| A `webhook.toml` that is copied to a successor | Run | A bug: [L52](../bugs/l52-a-webhook-on-a-successor.md). |
| A `client/` folder of another network | Run | A bug: [U20](../bugs/u20-another-networks-client-folder.md). |
