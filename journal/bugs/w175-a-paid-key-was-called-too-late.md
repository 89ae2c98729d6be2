# W175: `lookup` said that a paid key never applied

**Status.** Fixed.

**Found by** an independent test, by a language model.

**How it showed.** A transfer paid under an undated key that was a UUID with a time at its front, such as a ULID. Once home had forgotten the ids of that time, `lookup KEY` exited 1 with "never applied, and never will", and the gateway served a certificate of absence. The console could not follow `rent-01`, or a UUIDv4.

**Cause.** Paying read the text as a key, and asking read it as an id. Any spelling of any UUID passes for an id, and only a UUIDv7 with hyphens is a dated key.

**Fix.** The command, the gateway's routes by id and the console parse the text as one type, `Sought`: a name, an undated key, or either. Only `COOP.ID` and a dated key can be told that they are too late.
`lookup` and the console follow an undated key to its holder, unless a request has that very id. The gateway's routes by id answer a plain 404, which points to `?key=`.

Narrowing the spellings of an id would have been simpler. But ISO 20022's `AcctSvcrRef` is an id without hyphens, and an alias is a UUIDv5, which is also a likely key.

**Cost.** A bare id that is no UUIDv7 with hyphens costs `lookup` and the console a pulse and a read more, and needs `COOP.` before it to get a certificate of absence. `lookup 17` is no longer bad input.

**Tests.** `gateway::sought::an_undated_key_is_never_called_too_late_as_an_id`, and the console's `test_a_transfer_is_followed_by_its_key`.

**What the fix broke.** An independent test, by a language model, found that an id without hyphens, or an alias, now needed a shard that makes blocks, since the key's holder was sought first. A timeout there was also reported as `not_found`. The command now seeks the id first, and `an_id_that_could_be_a_key_is_found_while_its_shard_makes_no_blocks` shows that. The console has done so since [W190](w190-a-key-that-looks-like-a-name.md).
