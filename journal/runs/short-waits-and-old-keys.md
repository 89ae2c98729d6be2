# Short waits, early keys and old ISO keys

An independent test, by a language model, of the latest fixes in `d4e32381`. It found [W123](../bugs/w123-a-stale-date-rejects-what-paid.md). Each of these was run once, and held.

| Fix | Trial | Result |
|---|---|---|
| T38 | [Waits of 0 to 1 s at six gateways for 110 s](../scripts/iso-20022/short-waits-under-faults.sh), with random kills, wipes and pauses | 5,040 payments, each booked as its caller was told. No call outlasted its time. Only two got a 503. |
| T58 | [Five clocks and six ages of key](../scripts/aborts/clocks-keys-and-timeouts.sh) | All 30 paid. |
| W121 | The same script: 14 timeouts in four states of a network | No false exit code, and no overrun. |

The fixes of W116, W117, W118, L54, H84 and H86, and the room for withdrawals, were only read.

## Leads

- A search that its deadline cuts short at a cooperative with millions of entries.
- A pacs.028 takes a pulse and then asks the register. If the five days end between those, it may do as in W123.
- A command goes by its own clock if its one pulse fails. So T58 may show again after a stall.
