# Crowded folders, changing users and fast clocks

An independent test, by a language model, of the fixes to W119, L50 and W122. It used release builds, on a busy machine. Most rows are one run.

| Script | What was tried | Result |
|---|---|---|
| [A crowd](../scripts/last-fixes/a-crowd-in-one-folder.sh) | 10 or 20 commands at once: plain, paused and killed, with the lock never free, and beside 0.2.0 | No stale answer and no failure in about 16,000. [W126](../bugs/w126-a-crowd-warns-of-0-2-0.md) |
| [Users](../scripts/last-fixes/whole-disks-change-users.sh) | 144 starts as three users, with a pipe, a loop of links and a squatted folder in `/dev/shm` | No amnesia. All 305 payments stood |
| [An image](../scripts/markers/an-image-under-another-user-passes.sh) | Three old disks under another user | All three got amnesia |
| [Fast commands](../scripts/last-fixes/fast-clocks-of-every-size.sh) | Ten clocks, 5 to 31 s fast | Paid up to 14 s, refused from 15 s. No key was spent |
| [Right clocks](../scripts/last-fixes/a-right-clock-after-a-stall.sh) | 72 commands as stalls of 18 s ended, half with two replicas 20 s slow | All paid |
| [Fast gateways](../scripts/last-fixes/a-gateway-under-a-minute-fast.sh) | Started in a stall, 55 or 120 s fast | Every key paid in the end |

**The outside check** now names every shard to `archive verify --live`. By reading, that is the same check on at least as many shards, with the same deadline and the same judge.

**Not tried.** A command of 0.2.0 on a slow disk, whose draft is removed. A crowd across a resume. A payroll whose clock is 16 to 30 s fast. A marker that 0.2.0 wrote last, which by reading has no second name.
