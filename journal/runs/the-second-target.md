# The second target, on separate machines

## The question

Does `national` at 150,000 a second, in seven sites 10 to 70 ms apart and through 400 real gateways, keep p99 under 500 ms, and under 1 s when a site is lost?
And does the brief's load keep it under 250 ms with faults? One machine of 32 cores cannot answer either: 400 gateways at 50,000 a second already need about 45 cores.
