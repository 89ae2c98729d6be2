# Code that only lets an old program run is deleted

**Topic.** The code.

**Decision.** The product keeps whatever reads old data, and whatever a running network of `76339acc` needs to upgrade in service. It keeps nothing whose only use is to let
a program of 0.1.0 or 0.2.0 go on running beside a later one. The changelog has a step in place of each such piece.

**Status.** In force.

**Key numbers.** The product lost about 250 lines, and the tests and the lab about 580.

## The problem

Three fixes after 0.2.0 had each kept a second mechanism for that release's programs. One of them, the write without the lock, was itself an open bug, [W126](../bugs/w126-a-crowd-warns-of-0-2-0.md).
Each also had tests, promises and pages, which every later change had to keep true.

## What went

| Deleted | It served | The step instead |
|---|---|---|
| Replicas' [signing of lapses](a-quorum-signs-a-lapse.md), with its model, its planted bug, the liars' false lapses and the lab's checks | A gateway or command of 0.2.0, which ended a request by that proof. Later ones [withdraw it](a-lapse-ends-in-an-abort.md) | Upgrade gateways and commands before replicas |
| The command's write of `heights.json` without the lock, and its second copy of a sent request | A command of 0.2.0 [in the same folder](../bugs/w119-an-old-command-in-the-folder.md), which reads no notes | Upgrade the commands of one folder together |
| The wait of `amend submit` before a second change of seat | Replicas of 0.2.0, which do not space those changes themselves | Upgrade the replicas first |
| The tests of 0.1.0's Python, Java and TypeScript clients, with its OpenAPI document, and promises P83 and P93 | Nothing in the product, but they forbade any change that such a client would notice | None is needed today |

## What stays, and why

- **`Lapse::verify` and its vectors.** A saved proof is stored data.
- **The wire's two variants for lapses.** Borsh numbers variants by position, so removing them would change every later message. A replica declines the question.
- **A command's removal of others' drafts.** We first meant to delete it, since writers that all hold the lock cannot overtake each other. But a command of `76339acc` still writes without the lock,
  and if it is paused before its rename it could later lower the heights. Removing its draft prevents that, and also clears away the drafts of killed commands.
- **The outside check's rule that an answer which names a lapse breaks P4.** It judges any gateway, and costs three lines.
- **Format 1's state machine and its upgrade,** which are 6,100 lines. They open stored data. The other way is an upgrade in two steps, through a pinned release of today's code, as TigerBeetle and
  CockroachDB require. That would change the promise that stored data opens in every later release, so it was not taken.

## Cost

The simulator draws lies from a list, which is now one shorter, so each seed gives another run than it did.
