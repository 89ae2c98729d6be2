# Each change of the first redesign by itself, on separate machines

## The question

[The first redesign](the-time-of-the-main-job.md#after-the-first-redesign) was quicker in the simulator and slower between real sites. Which change lost the time: the bench, the shorter interval, or the client?
One machine has neither distance nor machines that are slow by themselves, so it cannot say. Half of the brief's size, with the same load on each machine, can.
