# A replica's thread reads and writes its own sockets

**Topic.** What a block costs.

**Decision.** One switchboard, with one lock and one epoll, carries the frames of all of an endpoint's links. A replica's thread waits on it directly, and a client drives the same code from one task.
Handshakes, metrics and signals have a second thread. The log is written from the buffer that it is packed in.

**Status.** In force. It replaces the task for each link of [our own links](links.md), and changes no byte on the wire.

**Key numbers.** A replica takes **0.97 and 0.99** of the CPU that it took without these changes, in two runs. The [prototype](what-a-transfer-costs.md) had promised 0.88 to 0.91, so this is a miss.
Sockets and log are now a quarter of the loop's time, and two thirds of that is in the kernel.

## The problem

Packets, wake-ups and the log were 103 of a transfer's 364 µs, and half of that was user code. A frame passed through its link's task, a semaphore, a line, a pump and a channel before the loop saw it.
A send woke the link's task, which could not run until the loop had finished its next sync. A prototype with none of that, and with no bounds, took 322 µs against 366.

## The design

| Part | Before | Now |
|---|---|---|
| Waiting | Tokio's reactor, scheduler and timer wheel | One `epoll_wait`, whose timeout is the next alarm. Another thread wakes it through an eventfd |
| Receiving | Three tasks and two channels | Each ready socket is read into one buffer, and its frames join one line |
| Fairness | A semaphore for each sender | A count of bytes for each sender. A socket whose sender has spent its share is not read |
| Sending | A task for each link | Frames are queued, and each link is written once before the loop waits or syncs |
| Coalesced wake-ups | A hook in tokio, and a second file for each urgent socket | The same wait, on the shard's own sockets alone |
| Opening connections | On the loop's thread | On a second thread, so a storm of dials takes none of the loop's time |
| The log's buffer | It moved when a vote followed a block, and was copied again to be aligned | It is aligned from the start, with room for the votes. Zeros ahead come from a constant |
| The marker | It was copied twice for each write, and written on every tick | It is encoded in place, and a tick skips it after a vote |
| Stopwatches | One for each frame | Eight for each block |

The node is still one future that knows only `Links`, `Events` and a `Clock`, so the simulator runs the same code over channels. The rules for dialling, replacing and seating connections are unchanged.

**A slow disk.** The loop waits for a small write itself while the disk is quick, since a hop to another thread and back costs more than the write. One quick write used to restore that trust, so a disk that stalled
every second write held the loop for all of its stalls. A stall is now followed by sixteen times its length on another thread, up to a minute. The first stall still holds the loop, since nothing foretells it.

## Measurements

These are 40 shards at 50,000 a second on a quiet virtual EPYC of 32 cores, at 16.5 blocks a second, built with frame pointers. In one network, every second replica ran 5c0922b2, and the others ran the same with this entry's and [the giant's](the-giants-loop.md) commits reverted.
Each figure is a mean over 140 replicas. There were only two such runs, and the second was profiled. Identical programs have differed by 2.5% in this method, so the profile is the better evidence.

| For each replica and block | Before | Now | The least |
|---|--:|--:|--:|
| CPU of the process, µs | 4,068; 3,955 | 3,946; 3,900 | 1,500 for the floor |
| CPU of its loop, µs | 3,689; 3,713 | 3,536; 3,646 | |
| Times that the loop sleeps | 12.9; 12.6 | 12.4; 12.4 | About 7: three messages, and two waits for the device in each sync |
| Times that it gets a core | 13.3; 13.0 | 12.8; 12.9 | The same |
| Sends and receives | 12.5, 11.2 | 12.8, 11.5 | 4.3 each for consensus. The rest are slices, proofs and clients |
| Waits, with `epoll_wait` or `poll` | 8.5 | 10.7 | One for each wake-up |
| Writes and syncs of the log, the seal and the marker | 8.5 | 7.8 | 4, without seal and marker |
| All system calls | 43.5 | 45.9 | About 31 for the same messages |
| Copies of a frame between the socket and its decoder, in user code | 1 | 1 | 0 |
| Copies of a block between its encoding and the disk, by reading the code | 3 | 1 | 1 |

The calls went up, since the reactor looks at its sockets after each sync and each yield, where tokio did so only now and then.

No change was timed alone at full size. This is what each part takes of the loop in the profile, in thousandths.

| Part | Before | Now |
|---|--:|--:|
| Tasks, channels and buffers of the links, without the cipher | 44 | 25 |
| Waiting, in user code | 19 | 12 |
| The cipher | 16 | 19 |
| Sending, receiving and waiting, in the kernel | 116 | 115 |
| The log's writer, with its system calls | 62 | 63 |
| The engine's calls, with the marker | 11 | 10 |
| Queueing a replica's frame | 6 | 4 |

The stopwatches took 7 in an earlier profile on another machine, and now take 3.

A client's cost was not measured. One try dealt two programs out to gateways, whose loads are too uneven for that.

## Why the prototype gained more

It skipped admission, the shares, the rate limits and the loop's checks, and it handled a frame where it was read. All of those are a few instructions each, but each is a miss in a cache that 279 other processes have used since the last block.
With the links' and the log's user code free, the profile of the old code allows a gain of about 10%. We did not find a way to keep the bounds and reach that.

## What was left out

| Idea | Why not |
|---|---|
| Lending frames from the read buffer | Allocating, copying and queueing all frames is 0.6% of the loop. A frame waits in the scheduler until its sender's turn, so a lent one would pin 128 KiB or be copied anyway |
| A cheaper seal | Its write is 0.4% of the loop. Only a memory map is cheaper, and that needs `unsafe` |
| `O_DSYNC` in place of a write and a sync | It was [no better](one-log.md) on a device that needs a flush in any case |
| Delaying TCP's acknowledgements until a vote carries them | By estimate 0.2%, and the kernel would do the rest of that work where no process is charged for it |
| Tokio's own wait, with our epoll inside it | Clients work that way. It costs one more system call for each wake-up, and a timer would still go through the wheel |
| A short sleep after any frame that can wait | Not tried. It would merge some of the five wake-ups that consensus does not need, and add its length to every answer |

## What still stands in the way

- **Packets.** Each costs about 1% of a replica's CPU, sent and received, and three quarters of that is the kernel's. Only fewer messages change that.
- **Certificates.** Followers check them one signature at a time, which is 17% of the loop. That is more than all the links take.
- **Two syncs**, which are 6%.

## Wrong guesses

- **That the system calls were the waste.** The old links already made one write for each link and turn, and one read for each wake-up.
- **That handshakes on another thread had made the loop 11% cheaper.** The first comparison began its window when the loopback became busy, which was when 280 replicas dialled each other. It was discarded.
- **That hanging up and renaming a link were still one step.** With handshakes on their own thread, a connection could open under a new name and then be closed for the old one. Reading the code found that, and no test did.
