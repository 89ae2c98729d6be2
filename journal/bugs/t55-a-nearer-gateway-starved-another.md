# T55: a nearer gateway kept another's ISO 20022 payments pending

**Status.** Open in format 2 only. [Once-keys](../decisions/iso-20022-on-once-keys.md) end it.

**Found by** an independent test of the clients and connectors, by a language model. It came with [W44's fix](w44-a-resend-with-a-new-time-paid-again.md), so no release had it.

**How it showed.** With no fault, a cooperative's gateway beside its shard got some 40 payments a second. Those at its other gateway, 80 ms away, waited up to 19 s in place of 0.9 s.
At 300 ms, one was still `PDNG` after two minutes. See [the script](../scripts/iso-20022/a-nearer-gateway-starves-another.sh).

**Cause.** A gateway wrote only the place after the last page that it had read. The nearer one had nearly always taken that place by then.

**Fix.** A gateway that loses tries the next 2 places at once, then 4, and so on up to 64. It has then not read the pages just before its own, so two rules decide which pages of a minute count.

| A page does not count if | Because otherwise |
|---|---|
| An earlier place was decided by a later block | It could lie beyond a gap, unseen, and come to light after another page's filing had paid |
| An earlier page that counts has any of its names | A `TxId` and its `UETR` could be filed under different requests. This also voids the further copies |

So a page that counts is what its writer would have written after reading all before it. Every page of the earlier code meets both rules.

**Options that were not built.** The winner could pause now and then. That delays a cooperative with one gateway too, and no one pause suits every distance.
The loser could ask for a pause through the ledger, which adds a lookup to every round.

**A first attempt** doubled the places only at the next round, after reading on to the present. The test then took 37 s, since each reading chases the nearer gateway's pages. A lost write returns those pages too, so the tries now follow each other.

**Test.** `test_a_nearer_gateway_does_not_keep_a_payment_pending`, and `a_page_does_not_count_if_it_was_beyond_a_gap_or_repeats_a_name`. The script's waits are now 1.9 to 4.0 s.
[Copies that raced](../scripts/iso-20022/copies-race-at-three-gateways.sh) at three gateways, under kills and pauses, paid 4,397 `UETR`s once each, and a new gateway gave the same statuses.

**Cost.** Gateways that compete leave void copies of pages in the ledger, which a new gateway must read too.

An independent test, by a language model, [raced whole messages at five gateways](../scripts/iso-20022/batches-race-at-five-gateways.sh) beside one of 0.2.0, with kills, pauses and wiped folders. 7,942 `UETR`s paid once each, as their statuses said.
So did the seven runs with stepping clocks that reached that check. Its first two such runs had failed, and neither was traced. One had a `RJCT` and an `ACSC`, which 0.2.0 causes by rejecting only a key, so the script now leaves those rejections out.
In the other a payment stayed `PDNG`, as [H87](h87-a-filed-id-waits-for-its-date.md) causes, so the script now ends by moving the date on. One more run was cut off at its time limit.

**That was not enough.** The test `test_a_nearer_gateway_does_not_keep_a_payment_pending` failed in one of two full runs of the tests: the payment was rejected, and not paid.
It passed eight times by itself.

**The second fix.** A gateway reads and tries up to 256 places at once. The distant gateway reads about 26 pages a second, and the near one writes as many, so the key expired unfiled. Without it four runs of five failed. With it seven of seven paid, but in 12 to 29 s.
We called that fixed, which was a wrong guess. With 300 ms each way and a near gateway that sent about 95 payments a second, one of two runs paid after 28 s, and the other was still `PDNG` after 120 s. So the test stays marked in format 2.
