# W127. Minor units were always hundredths

**Status.** Fixed.

**Found by** an independent test, by a language model, which compared the OpenAPI document with ISO 4217 and then ran the release.

The API said "whole minor units", which to a bank means ISO 4217's: none for yen, and thousandths for dinars. Only one line of the ISO 20022 page said that they were hundredths in every currency.
An amount of 1250 paid 12.50 JPY, and 12.50 KWD in place of 1.250. A valid 12.345 KWD was rejected with `CH20`.
[W67](w67-statement-ids-and-yen.md) had met the yen, and mended only the adapter, with a list of 17 codes. That was the wrong guess: the fault was the network's.

## Where the exponent lives

| Option | Verdict |
|---|---|
| Refuse such currencies | It shuts out Japan, Korea, Chile and most of the Gulf, and `amend currency` would need the same refusal. |
| Look it up by the currency's code whenever an amount is shown | Every balance of an existing network in yen would mean a hundred times as much after an upgrade. So would those of any network after ISO changes its list. |
| In the charter, beside the currency | A network can have no charter, and a successor must keep its exponent even before it names a currency. |
| In format 3, set by the amendment | The same change of worth, at a date. The ledger never needs the number either. |
| **In the genesis** | Chosen. It is fixed when the network is made, and is part of its id. |

An exponent of 2 is left out of the file and of the hash, so every existing id, plan and fingerprint is unchanged, and there is one encoding of each network.
Any other is hashed on top of the id. An earlier verifier therefore refuses such a manifest, and cannot show its amounts wrongly.

`iso_currency` is asked only when a network is made, for a remark, and for the decimals that an ISO 20022 message may have. No check of a manifest depends on its list.

## Finding every place

`Amount` had `Display` and `FromStr`, so any `{amount}` showed hundredths. We removed both, and the compiler listed the places.
New code cannot show or read an amount without the network's `Exponent`. A search for `100` found three more: the audit's signed sums, the spreadsheet's hint about units, and the example that `dev` prints.
A flag is parsed before the network's folder is opened, so it is a `Decimal` until then.
That changes one exit code: with a key and no usable folder, `1.005` gives 3 and no longer 2, since a network in dinars may have paid it. Exports stay in minor units, and Parquet files state the exponent.

## Successors

Closing balances are minor units, so a successor that looked its currency up would turn 12.50 yen into 1250. The mark in `closing.csv` therefore carries the exponent, and a mark without one means 2.
A column of its own would be easier to delete by mistake, since people are told to remove `status`. A `--successor` with no mark must give `--exponent` if ISO's is not 2.

## Spreadsheets

`1,250` and `1.250` were refused as ambiguous. With three decimals most wages look like that, and so do most with none. They are now read as the currency usually means them, but only beside `--expect-total`.
Every misreading errs in the same direction, by a factor of 1,000, so the errors of several lines cannot cancel in the total.

**Tests.** `end_to_end/decimals.rs`, `amounts_have_the_networks_decimals` for spreadsheets and for ISO 20022, and five manifests among the vectors, which both verifiers read.
