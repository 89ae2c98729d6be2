# Which dates format 2 has had

**Topic.** Gateways and clients.

**Status.** In use.

The register of ISO 20022 is addressed by minute, so its reader must know which minutes the shard has been through. It took those to end at the present, or at the switch, and [paid twice](../bugs/w165-a-wrong-date-hid-a-filed-payment.md).

| Option | Why not, or why |
|---|---|
| A wider margin | Any margin has a wrong clock beyond it. A year is 525,600 lookups at each start. |
| Read up to the furthest date | One block of the year 2090 makes that 33 million lookups. |
| Put the furthest date into the cooperative's leaf | Format 3 may not change, and networks have switched already. |
| The shard's jumps alone | They are exact, and cover rejections. But a replica of 0.2.0 notes none. |
| The entries' eras alone, up to `earlier_entries` | They are always there, and cover all that has paid. But a rejection makes no entry. |
| **Both, and the five days before each peak** | At most 7,210 lookups for a peak, however far ahead it is. |

A debit that was held at the switch has a later number than `earlier_entries`, and nothing in its entry says that it was held. Taking every later debit for a candidate would be safe, but each like debit costs up to a million hashes ([T43](../bugs/t43-like-debits-kept-a-payment-pending.md)). Format 2 admitted no id that was over a minute beyond its furthest date, so that bounds them.

`Switch::date_ms` cannot be private, since the calendar is in another crate. A lint in `crates/clippy.toml` refuses it everywhere else.

**A wrong guess.** The first draft asked the first shard for its jumps at every start, for ever. A departure's `last_ms` bounds all of that shard's dates, so five days after it no question is needed.
