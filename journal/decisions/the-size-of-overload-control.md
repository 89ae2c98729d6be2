# The older rules for overload stay, and overload control has grown

**Decision.** The older rules for overload that [allowances](allowances.md) and [one scheduler](one-scheduler.md) did not
replace all stay, since each still has a job.

**Status.** Superseded by [queues that may drop](a-queue-for-each-cooperative.md). The aim was to make overload control smaller, and that is **missed**.

**Key numbers.** Overload control has grown from 2,306 lines and 76 constants at `1a76bef` to 3,189 lines and 85 constants at
`67ce951`.

**Words.** *Pressure*: the time added to the block interval when CPU is short.

## How it was counted

A file counts if its main purpose is to limit, defer or refuse work, or to slow a shard down. Lines are all of a file's, comments included, up to its
`#[cfg(test)]`. Constants are its named `const` items.

| Part | Files at `1a76bef` | Lines | Constants | Files at `67ce951` | Lines | Constants |
|---|---|--:|--:|---|--:|--:|
| What a client may send | `patience`, `backlog`, `backlogs`, `rate`, `window`, `sending` | 785 | 19 | `patience`, `allowance`, `allowances`, `enquiries`, `window`, `sending`, `reserving`, `losses`, the gateway's `line` | 1,057 | 24 |
| A replica's time and mempool | `quotas`, `meters`, `pool` | 523 | 21 | `admission/` but for the archive's `throttle`, `pool` | 847 | 18 |
| The pacemaker | `pace`, `pressure`, `typical`, `timeouts`, `leader_bench` | 517 | 19 | The same, and `lag` | 761 | 26 |
| The links | `meter`, `inbox`, `outbox`, `clients`, `limits` | 481 | 17 | The same | 524 | 17 |
| **All** | | **2,306** | **76** | | **3,189** | **85** |

An earlier count had about 3,400 lines and 87 constants at `1a76bef`. Its list of files was not kept. Adding the files that retry and route, which have grown since, gives 3,612 and 104.

## What is gone, and what stays

The client's guesses (`backlog`, `backlogs`, `rate`) and the replica's `quotas` and `meters` are gone. Their successors also order the work, count it, and serve a gateway
that is short of CPU. These older rules were read again, and stay:

| Rule | Why an allowance does not replace it |
|---|---|
| A window for each cooperative, and a part of it for each other shard | It bounds what is deferred too. Two seconds of requests to a stalled shard could otherwise fill it. |
| A cooperative's share of a block, and the slowing of links for waste | They are for a client that ignores its allowance. |
| The links' own meter | A frame is read before the scheduler sees it. |
| Pressure | It makes blocks cheaper when CPU is short. An allowance only makes the load smaller. |
