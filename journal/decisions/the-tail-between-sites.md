# The tail between sites is mostly the machines' stalls, so we take only the cheap gains

**Topic.** Consensus and the pacemaker.

**Decision.** The simulator's noise imitates rented machines. A leader that wakes late proposes before it gives up. Two paths and two relays are settings, and are off.

**Status.** In force.

**Key numbers.** With the same stalls, an ideal run has a p99 of 258 ms, and 61b9ab97 has 399.

## The question for separate machines

With 400 gateways at 50,000 a second in four sites, a machine's power cut and a site's loss and return, does any transfer fail, and is p99 below that of 61b9ab97?
Do two paths and two relays lower it? The simulator charges nothing for a packet, and one machine cannot carry 280 replicas and 400 gateways.
