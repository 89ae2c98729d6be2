# Where the main job's time goes, on separate machines

## The question

At the brief's size, through 400 gateways and between four sites, which phases does a transfer wait in, and are the machines then busy or idle?
The simulator gives computing no time, and one machine of 32 cores cannot carry 280 replicas and 400 gateways, so only separate machines can say.
