# A shard is spread over regions and sites first, and load comes second (H26, W37)

**Topic.** Commands and operations.

**Decision.** `deploy plan` first decides how many replicas each machine gets in all, and then deals them out to the shards. **Status.** In force.
**Key numbers:** of 200 random lists with 7 to 12 sites, every shard had seven sites in 200, against 0 before. The busiest machine has 1.69 times the mean load, against 1.17.

## The problem (H26)

The old rule took the idlest machines that kept a site to two replicas. Two machines of one site are equally idle, so it took them in pairs: seven sites gave each shard four,
and two sites then stopped half of the shards. `bergen` and `Bergen` were two sites, so one town could get four replicas. Nothing said what a plan survives.

## Options

| Option | Why not |
|---|---|
| Shard by shard, as before, but preferring a new site | Not built. It gives the spread, but an early shard's choice can force later ones onto busy machines. |
| A minimum-cost flow | Not built. It is exact, but sites lie within regions, and on such a tree the greedy choice is exact too. |
| **Totals first, and then a deal** | Chosen. |

All shards want the same. If the seats are sorted by region and site and dealt round, a site with *t* seats gives each of *k* shards *t/k*, rounded up or down. So the next seat in that site
has `t / k` others of its shard beside it, and that is its cost. Costs only rise, so a heap whose stale offers are renewed gives each seat to the cheapest machine.
The test tries every choice of seven machines beside the plan's, on 256 random lists, and every move of one replica.

| Shards, machines | Before | Now |
|---|---|---|
| 40, 280 | 0.01 s, release build | 0.01 s, test build |
| 4,096, 28,672 | 8.7 s, release build | 0.34 s, test build |

## What it costs

The random lists had 1 to 6 machines in a site, and 2 to 40 shards. With seven sites, a site of one machine holds a replica of every shard. That is the 1.69. We chose safety, since
cores can be added later, and the guide says so.

## When sites and regions disagree

Take four regions, one with four sites and three with one site of two machines. Seven sites put four replicas in one region. Two in each region leave five sites. A plan can survive
two sites or one region, and not both. Whoever lists regions fears their loss, so the region wins. But where no plan can survive a region, evening out the regions would give up a site for nothing. So
that limit holds only if it can be met, and otherwise sites come first.

## What stays as it was

A plan's digest is in the network id, so the plan has no region, and only `plan` can say how many regions it survives. Reading a plan still compares sites letter by letter:
refusing an old plan with two spellings would keep a running network from ever joining again. `join` prints what it really survives.

## Money (W37)

`plan` shared its flags with `dev`, and so its default of 10000.00 for each account. The default is now 0, and the total is always printed. A refusal was the other option, but it would
also stop whoever only wants to see a placement.

## An independent review

A language model that had not written the change checked `plan`'s claims with a program of its own, which removes every set of up to three machines, sites or regions, and tries every choice of seven machines.
On 278 random lists, of which 70 allow no placement, and on five lists of 14 machines with 40 shards, every claim was exact, and every shard had the widest spread.

Seven sites of two machines get 20 replicas on each. With sites of 1, 1, 2, 2, 2, 3 and 3 machines, the lone ones get 40, and no plan that survives two sites can give them fewer. In 14 lists one move could
have relieved the busiest machine without giving up a site, but only by spreading a shard less evenly over regions. So the aims force the uneven load. `plan` did not mention it, and now names the busiest machine.
