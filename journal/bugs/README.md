# Bugs

`scripts/journal-index` generates this page from the entries. [The journal's README](../README.md) says where to start.
The open bugs are the [known issues](../../README.md#known-issues).

## Reviews

| Entry | Status |
|---|---|
| [A second reading of format 2: old bytes made money, and one fence could end all amendments](reviewing-format-2.md) | Fixed |
| [A second reading of the engine and of tags on heads: an absent leader could be fooled in every turn](reviewing-the-engine.md) | Fixed |

## Lost records

| Entry | Status |
|---|---|
| [L1: a replica vouched for history that it had only in memory](l1-vouching-from-memory.md) | Fixed |
| [L2: a refilled open segment was lost in a restart of all](l2-refilled-open-segment.md) | Fixed |
| [L3: a refilled file was not synced, so a power cut lost it](l3-refilled-file.md) | Fixed |
| [L4: a replica said that it lacked nothing while it lacked the newest 10 s](l4-open-segment-uncounted.md) | Fixed |
| [L5: a store that hung held up the refill, and disks that were replaced in turn lost history](l5-hanging-store.md) | Fixed |
| [L6: a quote that was never closed dropped the rest of a CSV file](l6-unclosed-quote.md) | Fixed |
| [L7: `archive seed` dropped history that was only in the log](l7-seeding.md) | Fixed |
| [L8: a block with very many entries could not be refilled](l8-long-blocks.md) | Fixed |
| [L9: a file of history that could not be read was never repaired or reported](l9-unreadable-file.md) | Fixed |
| [L10 and L12: what the proof did not cover](l10-silence-proves-nothing.md) | A [limit](../../SECURITY.md#limits-of-the-fault-model) where no witness is heard within 1.5 s |
| [L10 and L12: the client is a witness](l10-the-client-is-a-witness.md) | A [limit](../../SECURITY.md#limits-of-the-fault-model) where every witness is silent |
| [L10: three old disks undid a confirmed commit](l10-witnesses.md) | A [limit](../../SECURITY.md#limits-of-the-fault-model) |
| [L11: `supervise` took old data that was copied over the folder](l11-copied-back.md) | Fixed |
| [L12: after `resume`, a slice kept from the lost blocks made money](l12-void-after-a-resume.md) | Fixed |
| [L13: `rebuild` and `resume` went on past two traces of a later block](l13-traces-of-a-later-block.md) | Fixed |
| [L14: losing the segment that carried an index hid all the segments before it](l14-lost-index.md) | Fixed |
| [L15: the gauge of missing history read 0 for segments that a store had lost](l15-silent-losses.md) | Fixed |
| [L16: a disk without its `identity` was taken for the replica's own](l16-nameless-disk.md) | Fixed |
| [L17: after one failed sync, a power cut took what later syncs had confirmed](l17-failed-syncs.md) | Fixed |
| [L18: replicas that share a store deleted each other's snapshot](l18-deleted-snapshot.md) | Fixed |
| [L19: an object that the store would not send was called spoiled](l19-refused-reads.md) | Fixed |
| [L23: after a change of seat, old disks ignored their witnesses](l23-witnesses-bring-their-amendments.md) | Fixed |
| [L24: after a rekey, old disks turned the gateway away](l24-a-grant-without-its-rekey.md) | Fixed |
| [L25: a gateway was no witness for what only its feed had served](l25-the-feed-left-no-witness.md) | Fixed |
| [L26: a quick restart asked no witness](l26-a-quick-restart-heeds-witnesses.md) | Fixed |
| [L27: a proposal that was given up applied on one shard](l27-a-given-up-proposal.md) | Fixed, by [the signing rule](../decisions/one-signature-a-round.md) |
| [L28. `prune` deleted history within a retention that had been lengthened](l28-prune-misses-an-amendment.md) | Fixed |
| [L29. `deploy restore` dropped a later member's key](l29-restore-drops-a-key.md) | Fixed |
| [L30. `rebuild` passed over a store at a wrong path](l30-a-store-at-a-wrong-path.md) | Fixed |
| [L31. An export that failed deleted the earlier one](l31-an-export-that-fails.md) | Fixed |
| [L32. An export deleted balances, and a user's own table](l32-an-export-deletes-other-files.md) | Fixed |
| [L33: a webhook that was removed and set again skipped entries](l33-a-removed-webhook-forgot-its-place.md) | Fixed |
| [L34: a gateway's header was never synced, and its only copy of a 202 was called a cache](l34-the-header-was-never-synced.md) | Fixed |
| [L35: old disks ended format 1 too early](l35-the-upgrade-asks-its-witnesses.md) | Fixed |
| [L36: damage to the log's last write passed for a torn write](l36-a-seal-for-the-last-write.md) | A [limit](../../SECURITY.md#limits-of-the-fault-model) |
| [L37: two shards that were resumed in turn made money](l37-a-second-resume-made-money.md) | Fixed |
| [L38: a gateway that ran through a resume no longer wrote its header](l38-no-witness-after-a-resume.md) | Fixed |
| [L39. A resume dropped history that every disk had](l39-a-resume-drops-the-open-segment.md) | Fixed |
| [L40. `rebuild` missed later blocks that running replicas knew of](l40-rebuild-misses-a-witness.md) | Fixed |
| [L41: a gateway dropped its own header if its manifest lacked that term](l41-a-header-of-a-later-term.md) | Fixed |
| [L42: a halted shard that ran on was resumed with an undone credit](l42-a-halted-shard-ran-on.md) | Fixed |
| [L43: a give-up that left nobody out split the network](l43-a-plain-give-up-split-the-network.md) | Fixed |
| [L44: three old disks undid a commit, although their markers knew better](l44-the-marker-knew.md) | Fixed |
| [L45: an old disk with a longer log passes its marker](l45-a-longer-old-log.md) | Fixed |
| [L46. A very busy shard's backup had only snapshots](l46-a-backup-of-snapshots-alone.md) | Fixed |
| [L47. An export deleted the only copy of pruned rows](l47-an-export-after-a-prune.md) | Fixed |
| [L48. A stalled shard's last history reached its store too late](l48-a-copy-that-came-too-late.md) | Fixed |
| [L49. A rekey destroyed a key](l49-a-rekey-destroys-a-key.md) | Fixed |
| [L50: an image at another path passes its marker](l50-an-image-at-another-path.md) | Fixed |
| [L51. A rebuild took the false chain of misled replicas](l51-a-false-backup.md) | Fixed |
| [L52. A copied webhook skipped a successor's first entries](l52-a-webhook-on-a-successor.md) | Fixed |
| [L53: one lost segment kept every later open segment from being copied](l53-one-lost-segment-loses-the-last.md) | Fixed |
| [L54. Two exports at once lost each other's files](l54-two-exports-at-once.md) | Fixed |
| [L56. A rebuild took the longer of two chains in one term](l56-a-rebuild-takes-the-longer-chain.md) | Open only if no store has the rebuilt chain's segment in the place of the other chain's decisions, and the catalog's dates allow them |
| [L57. A backup had a state, and lacked the history just before it](l57-history-before-a-snapshot.md) | Fixed |
| [L58. A move could hand a wrong booked date on](l58-a-move-handed-on-a-wrong-date.md) | Fixed |
| [L70. A wrong date swept away other replicas' markers](l70-a-date-swept-the-markers.md) | Fixed |
| [L71. A successor network dropped a cooperative's debt and caps](l71-a-successor-drops-a-position.md) | Fixed |
| [L72. A rebuild took an added shard back to its genesis](l72-a-rebuild-to-genesis.md) | Fixed |
| [L73. A store's failed sync counted as done](l73-a-failed-sync-counts-as-done.md) | Fixed |
| [L74. A backup stopped while it deleted old objects](l74-a-backup-stops-while-it-deletes.md) | Fixed |
| [L75. A rebuild overlooked a commit in the copy of an open segment](l75-a-commit-in-an-open-segment.md) | Fixed |
| [L76. An older segment that a shared store loses is gone](l76-a-shared-store-loses-a-segment.md) | A [limit](../../SECURITY.md#known-limits) |
| [L78. After a move, a restarted gateway no longer defended what it had confirmed](l78-a-gateway-forgot-its-former-home.md) | Fixed |
| [L79. An added shard was no witness against disks from before it](l79-an-added-shard-was-no-witness.md) | Fixed |
| [L82. A folder that left a provider's gateway lacked its last header](l82-a-pools-folder-lacked-its-last-header.md) | Fixed |
| [L84. A gateway overlooked failed syncs of its folders](l84-a-gateway-overlooked-failed-syncs.md) | Fixed |

## Wrong payments and answers

| Entry | Status |
|---|---|
| [W1: a payroll that was run again after an outage paid twice](w1-payroll-after-an-outage.md) | Fixed |
| [W2: a payroll whose lines were sorted was paid again](w2-sorted-lines.md) | Fixed |
| [W3: a file that was edited while a run was in doubt paid a payee twice](w3-edited-while-in-doubt.md) | Fixed |
| [W4: two kinds of copy of a payroll were paid](w4-copies.md) | Fixed |
| [W5: `retry` and `lookup` meant the first body that was tried with a key](w5-one-key-two-bodies.md) | Fixed |
| [W6. A double click on the console's Send paid twice](w6-double-click.md) | Fixed |
| [W7. The Python client took another key's outcome for its own](w7-another-keys-outcome.md) | Fixed |
| [W8: a joint transfer that had paid was called unsent](w8-stale-proposals.md) | Fixed |
| [W9: a key that was refused as premature later paid](w9-premature-keys.md) | Fixed |
| [W10: after a stall, one lying leader committed a key that "never pays"](w10-late-keys.md) | Fixed |
| [W11. The Python client raised from a call that paid](w11-raising-after-paying.md) | Fixed |
| [W12: `statement` said "Certified complete" and left payments out](w12-stale-statements.md) | Fixed |
| [W13: a CSV statement that was cut short looked whole over HTTP/1.0](w13-a-file-cut-short.md) | Fixed |
| [W14: the feed "from now" began in the past](w14-a-now-in-the-past.md) | Fixed |
| [W15: `archive export` believed a store's `pruned`](w15-export-trusts-pruned.md) | Fixed |
| [W16. The console showed two false things as certified](w16-console-shows-what-is-not-so.md) | Fixed |
| [W17: one lying leader committed on a lapsed standing vote](w17-lapsed-vote.md) | Fixed |
| [W18: six small ones](w18-six-small-ones.md) | Fixed |
| [W19. A payroll could not be finished on another machine in the minute of its aborts](w19-inherited-aborts.md) | Fixed |
| [W20: a payroll that stopped called lines unpaid that had paid, or still might](w20-lines-called-unpaid.md) | Fixed |
| [W21: after 4,096 steps back of the date, a payroll could pay twice](w21-eras-wrap.md) | Fixed |
| [W22: a lease was renewed past a freeze that home had not been told of](w22-lease-past-a-freeze.md) | Fixed |
| [W23 and W24. Two payments had one id, and a payee was told that its credit had no decision](w23-one-id-two-payments.md) | Fixed |
| [W27. A declined payroll was paid by a rerun on another machine](w27-declines-elsewhere.md) | Fixed, for 390 days |
| [W28 and U2. The advice for a corrected payroll paid its good lines again](w28-corrected-payrolls.md) | Fixed |
| [W29, W30 and W31: an export claimed more than it had](w29-exports.md) | Fixed |
| [W32. A new network called a paid key unpaid, and paid a payroll again](w32-a-new-network.md) | Fixed for keys, and for payrolls on a network that opens from a `closing.csv` |
| [W34 to W36, S15 and H28. Five faults where a gateway meets other programs](w34-what-callers-wrote.md) | Fixed |
| [W38: a copy of a payroll paid twice, in five ways](w38-copies.md) | Fixed |
| [W39: a payroll paid 400.00 of 2200.00, and exited 0](w39-paid-short.md) | Fixed |
| [W40: a new end-to-end id paid a declined payroll](w40-new-id-lifts-a-decline.md) | Fixed |
| [W41: amounts in a foreign currency were paid one for one](w41-a-foreign-currency.md) | Fixed |
| [W42: ambiguous lines were paid](w42-ambiguous-lines.md) | Fixed |
| [W43. A successor network paid a key again](w43-a-successor-pays-again.md) | Fixed |
| [W44: a pacs.008 that was resent with a new time paid again](w44-a-resend-with-a-new-time-paid-again.md) | Open only for the `UETR` of what a gateway of 0.2.0 has paid in the last five days |
| [W45: XML that was not well formed paid](w45-malformed-xml-paid.md) | Fixed |
| [W46: a console's tab that outlived its network paid twice](w46-a-tab-outlives-its-network.md) | Fixed |
| [W47: a proposal undid one of its own changes](w47-a-proposal-undid-itself.md) | Fixed |
| [W48: a stale read after a payee's lookup](w48-stale-read-after-a-lookup.md) | Fixed |
| [W49: a stale read after a change of seats](w49-stale-read-after-a-change-of-seats.md) | Fixed |
| [W50: after a resume, an undone payroll exited 0 as paid](w50-undone-payroll.md) | Fixed |
| [W51: statements kept entries that a resume had undone](w51-statements-kept-undone-entries.md) | Fixed |
| [W52: notices kept reservations that a resume had undone](w52-notices-kept-undone-reservations.md) | Fixed |
| [W53: a feed skipped entries after a resume](w53-a-feed-skipped-entries.md) | Fixed |
| [W54: a webhook posted a credit that the gateway knew to be undone](w54-a-webhook-posted-an-undone-credit.md) | Fixed |
| [W55: a slow clock hid a reservation](w55-a-slow-clock-hid-a-reservation.md) | Fixed |
| [W56: `lookup` told a payer who had paid "Aborted. Make a new one"](w56-lookup-denies-a-payroll.md) | Fixed |
| [W57: receipts of another network or month stood for this run's](w57-stale-receipts.md) | Fixed by [payrolls on once-keys](../decisions/payrolls-on-once-keys.md) |
| [W58: `paid_now` was 3000 for a run that paid nothing](w58-paid-now.md) | Fixed |
| [W59: `status` and the alerts missed a halted shard](w59-a-halt-went-unseen.md) | Fixed |
| [W60: a POST ignored `Tallyport-Seen`](w60-a-post-ignored-seen.md) | Fixed |
| [W61: an own reservation was called another's, or lost its id](w61-an-own-reservation-was-anothers.md) | Fixed |
| [W62: a late acceptance was `unsigned`, and a stalled shard was bad input](w62-wrong-reasons.md) | Fixed |
| [W63: the console called an accepted reservation unpaid, and a settled transfer in flight](w63-the-console-says-too-much.md) | Fixed |
| [W64. A successor network lifted a suspension](w64-a-successor-lifts-a-suspension.md) | Fixed |
| [W65: a figure that was called final changed when the date stepped back](w65-a-final-figure-changed.md) | Fixed |
| [W66: sound payments of ISO 20022 were rejected, with false reasons](w66-sound-payments-were-rejected.md) | Fixed |
| [W67: a final camt.053 had a new id each time, and yen had decimals](w67-statement-ids-and-yen.md) | Fixed |
| [W68: `DecisionsSlow` counted a key's age, and a restart ended `MoneyNotConserved`](w68-a-keys-age-was-a-wait.md) | Fixed |
| [W69: closing balances had a payment that a resume had undone](w69-an-undone-snapshot.md) | Fixed |
| [W70. A sound store of a busy shard was called flawed](w70-a-busy-store-is-called-flawed.md) | Fixed |
| [W71: a balance was stale after `iso20022 send` had confirmed a payment](w71-a-stale-balance-after-iso20022-send.md) | Fixed |
| [W72: a generated client threw at member numbers of over ten digits](w72-long-member-numbers.md) | Fixed |
| [W73: a command that was killed in its search left an earlier receipt](w73-a-search-left-an-earlier-receipt.md) | Fixed |
| [W74: a lookup aborted a transfer](w74-a-lookup-aborted-a-transfer.md) | Fixed |
| [W75: a webhook that was cut off reported no lag](w75-a-cut-off-webhook-had-no-lag.md) | Fixed |
| [W76: the audit called made money balanced](w76-the-audit-passed-made-money.md) | Fixed |
| [W77. `archive verify` passed a spoiled copy of indexes](w77-a-spoiled-copy-of-indexes.md) | Fixed |
| [W78: a stale read at a gateway of several cooperatives](w78-stale-read-at-a-gateway-of-several.md) | Fixed |
| [W79: own transfers were called foreign in a crowd](w79-own-transfers-were-foreign-in-a-crowd.md) | Fixed |
| [W80: `1,250.755` paid 1.00](w80-a-split-amount-with-more-decimals.md) | Fixed |
| [W81, W82 and U11: whose payment it is](w81-not-anothers.md) | Fixed by [payrolls on once-keys](../decisions/payrolls-on-once-keys.md) |
| [W83: a machine with one key of two paid a payroll again](w83-one-key-of-two.md) | Fixed |
| [W84: a pacs.028 about a payment got the status of a return](w84-a-question-got-a-returns-status.md) | Fixed |
| [W85: what a gateway of 0.2.0 had paid was said to be unpaid](w85-what-0-2-0-had-paid-was-rejected.md) | Fixed |
| [W86: `entry.undone` made a receiver lose real credits](w86-undone-named-real-credits.md) | Fixed |
| [W87: the console said "Committed" beside a balance without the transfer](w87-a-notice-beside-an-old-balance.md) | Fixed |
| [W88: a pruned entry hid what a resume had undone](w88-a-pruned-entry-hid-the-undone.md) | Fixed |
| [W89, H55 and H61: a short retention let a prune delete what was in use](w89-a-prune-deletes-what-is-in-use.md) | Fixed |
| [W90: after a prune, a quiet cooperative's last hour was "too old"](w90-a-quiet-cooperative-after-a-prune.md) | Fixed |
| [W91. A repeated `amend submit` exited 2](w91-a-repeated-submit.md) | Fixed |
| [W92. A successor network gave final figures for times before its opening](w92-a-successors-past.md) | Fixed |
| [W93. A pruned period was exported as empty](w93-an-empty-export.md) | Fixed |
| [W94. `deploy restart` said "Restarted" with nothing restarted](w94-restarted-with-no-restart.md) | Fixed |
| [W95. A chain of exports kept payments that a resume had undone](w95-a-chain-across-a-resume.md) | Fixed |
| [W96. An old proposal was reported as the present state](w96-an-old-submission.md) | Fixed |
| [W97: a first date that was far ahead closed every day until then](w97-a-first-date-closed-the-future.md) | Fixed |
| [W98: a resume with few stores left forgot the steps back of the date](w98-a-resume-forgot-the-steps-back.md) | Fixed |
| [W99: a currency in a title in capitals, or beside one odd cell, was passed over](w99-a-title-in-capitals.md) | Fixed |
| [W100. A misled replica vouched for a commit that its shard never made](w100-a-misled-voucher.md) | Fixed |
| [W101. A payroll paid again under a single transfer's key](w101-a-payroll-under-a-used-key.md) | Fixed |
| [W102: `archive rebuild` called a segment lost that the stores had](w102-rebuild-overlooks-a-copy.md) | Fixed |
| [W103. What was seen under an overruled amendment passed for kept](w103-seen-under-an-overruled-amendment.md) | Fixed |
| [W104. `lookup` denied a paid payroll whose key was old](w104-a-payrolls-forgotten-key.md) | Fixed |
| [W105: a short fall of the date took back a true leap](w105-a-fall-took-back-a-true-leap.md) | Fixed |
| [W106: a long outage undoes a correction of the date](w106-an-outage-undoes-a-correction.md) | Fixed in format 3, by [the booked date](../decisions/the-booked-date.md) |
| [W107, W108 and T51: a gateway took what was pruned for what never was](w107-answers-beside-a-prune.md) | Fixed |
| [W109. A true fork was set aside with no alarm](w109-a-fork-without-an-alarm.md) | A [limit](../../SECURITY.md#limits-of-the-fault-model) |
| [W110: an old transaction and a new use of its id were mixed up](w110-an-old-key-and-a-new-use-of-its-id.md) | Fixed |
| [W111. `status` called a shard serving that had no room for history](w111-status-misses-a-shard-without-room.md) | Fixed |
| [W112. `status` called a running network down](w112-a-running-network-is-called-down.md) | Fixed |
| [W113: a pacs.028 about a return got the status of a payment](w113-a-question-got-a-payments-status.md) | Fixed |
| [W114. `archive verify` called a sound backup spoiled after an amendment](w114-a-backup-ahead-of-its-amendments.md) | Fixed |
| [W115: a joint transfer that all have signed is called unsigned](w115-signed-and-called-unsigned.md) | Fixed in format 3 |
| [W116. A successor could open with a hundred times the money](w116-closing-balances-times-100.md) | Fixed |
| [W117. A freeze hid a reservation in `closing.csv`](w117-a-freeze-hid-a-reservation.md) | Fixed |
| [W118. A shard that paid was called stalled](w118-a-paying-shard-is-called-stalled.md) | Fixed |
| [W119. A command of 0.2.0 missed what a newer one had kept](w119-an-old-command-in-the-folder.md) | Fixed, and then [no longer supported](../decisions/no-code-for-old-programs.md) |
| [W120: what 0.2.0 paid last week answered for this week's payment](w120-last-weeks-payment-answered-for-this-weeks.md) | Fixed |
| [W121: `status` called a shard stalled that it had no time for](w121-status-cut-short.md) | Fixed |
| [W122: a gateway with a fast clock can abort a fresh key](w122-a-fast-gateway-aborts-a-fresh-key.md) | Fixed |
| [W123: a gateway that was cut off rejects a copy of what paid five days ago](w123-a-stale-date-rejects-what-paid.md) | Fixed |
| [W124. A second correction overlooks a line that the first has paid](w124-a-second-correction.md) | Fixed by [payrolls on once-keys](../decisions/payrolls-on-once-keys.md) |
| [W125: a correction pays again what another name has paid](w125-a-line-of-another-name.md) | Fixed by [payrolls on once-keys](../decisions/payrolls-on-once-keys.md) |
| [W126: a command in a crowd can fail to write its height for 0.2.0](w126-a-crowd-warns-of-0-2-0.md) | Fixed, by [deleting the writes without the lock](../decisions/no-code-for-old-programs.md) |
| [W127. Minor units were always hundredths](w127-minor-units-were-hundredths.md) | Fixed |
| [W128. A payroll paid a line that an unread column withheld](w128-an-unread-column.md) | Fixed by [payrolls on once-keys](../decisions/payrolls-on-once-keys.md), which need `--expect-total` |
| [W129. A forked Python client returned another member's balance](w129-a-client-over-a-fork.md) | Fixed |
| [W130. "Send it again" paid on another network](w130-sent-again-to-another-network.md) | Fixed |
| [W131. The console called an ended reservation "Reserved"](w131-a-reservation-that-had-ended.md) | Fixed |
| [W132. The console's panels grew old](w132-panels-that-grew-old.md) | Fixed |
| [W133. A pacs.002 broke two rules of its own definition](w133-a-report-broke-its-own-rules.md) | Fixed |
| [W135. An export called a segment missing while seats changed hands](w135-a-store-that-is-behind.md) | Fixed |
| [W137. A payroll paid again if its old key was given as its name](w137-a-payrolls-key-as-its-name.md) | Fixed |
| [W138. A final figure changed when entries that were booked ahead were pruned](w138-pruned-entries-were-booked-ahead.md) | Fixed |
| [W139. A payroll that an earlier release had paid before its date was paid again after a prune](w139-a-payroll-paid-early-and-pruned.md) | Fixed |
| [W160. A correction paid a paid end-to-end id again, and called the new one paid](w160-a-correction-repeats-an-end-to-end-id.md) | Fixed |
| [W161. A payroll paid dollars, pounds or a deduction as wages in euros](w161-a-sheet-in-dollars-paid-euros.md) | Fixed |
| [W162. A correction paid less than `--expect-unpaid`, and exited 0](w162-a-correction-pays-less-than-is-owed.md) | Fixed |
| [W163. Two runs of one correction debited one payer twice](w163-two-runs-debit-one-payer-twice.md) | Fixed |
| [W164. A payroll that waited through a resume exited 0 with 2,200 lines unpaid](w164-a-payroll-outlasts-a-resume.md) | Fixed |
| [W165: an ISO 20022 payment that format 2 had made under a wrong date paid again](w165-a-wrong-date-hid-a-filed-payment.md) | Fixed |
| [W166. A payroll that format 2 had paid under a wrong date was paid again](w166-an-old-payroll-under-a-wrong-date.md) | Fixed |
| [W167. An emptied shard spoiled the closing files, and the advice paid a key twice](w167-an-emptied-shards-time.md) | Fixed |
| [W168. The manual led to wrong payments](w168-the-guide-led-to-wrong-payments.md) | Fixed |
| [W169: Python paid a key with quotes of its own under another key](w169-python-paid-a-quoted-key-under-another.md) | Fixed |
| [W170. A reference in GBK was paid garbled](w170-a-reference-in-gbk.md) | Fixed |
| [W171: a pacs.028 called a rejected payment settled](w171-a-status-request-called-a-rejected-payment-settled.md) | Fixed |
| [W172. A new shard booked payments into days that were final](w172-a-new-shard-booked-into-closed-days.md) | Fixed in format 4 |
| [W173. A late launch booked payments into past days, or before its opening](w173-a-late-launch-booked-into-past-days.md) | Fixed for networks that begin in format 4, as all new ones do |
| [W174. One wrong clock booked a new shard years ahead, for good](w174-one-clock-booked-a-shard-far-ahead.md) | Fixed in format 4 |
| [W175: `lookup` said that a paid key never applied](w175-a-paid-key-was-called-too-late.md) | Fixed |
| [W176. An export of a moved cooperative had no accounts](w176-an-export-of-the-former-home.md) | Fixed |
| [W177. `status` left an added shard out](w177-status-left-a-shard-out.md) | Fixed |
| [W178. Replicas that could not vote were counted, and were ready](w178-counted-though-it-could-not-vote.md) | Fixed |
| [W179. An audit missed a moving cooperative, and said that it had checked every account](w179-an-audit-in-a-handover.md) | Fixed |
| [W180. Exit code 2 came for a paid key, and after an amendment had passed](w180-a-final-no-without-proof.md) | Fixed |
| [W181. A cap declined for good a payment that fits](w181-a-cap-declined-a-line-that-fits.md) | Fixed in format 4 |
| [W182: a 202 came for a payment that was never sent](w182-a-202-for-a-payment-that-was-never-sent.md) | Fixed |
| [W183. A paid payroll called its lines `unsent`](w183-an-old-payroll-calls-paid-lines-unsent.md) | Fixed |
| [W184. The console dropped an unsettled transfer without showing its outcome](w184-the-page-dropped-a-paid-transfer.md) | Fixed |
| [W185. The console said that it did not answer, while it did](w185-equal-questions-queued.md) | Fixed |
| [W186. The console called healthy shards stalled for some seconds](w186-healthy-shards-called-stalled.md) | Fixed |
| [W187. The file of unpaid lines had the paid one of two equal lines](w187-the-unpaid-file-had-a-paid-line.md) | Fixed |
| [W188. A successor paid again what format 2 had paid, after a switch under slow clocks](w188-a-successor-paid-again-after-a-slow-switch.md) | Fixed |
| [W189: a pacs.028 calls a duplicate settled if it has the paid one's `TxId` and `UETR`](w189-a-question-trusts-a-reused-uetr.md) | Fixed |
| [W190: `lookup` denies a paid key of the form `COOP.UUIDv7`](w190-a-key-that-looks-like-a-name.md) | Fixed |
| [W200. Each jump of the date took up to 10 s from a reservation](w200-a-jump-took-time-from-a-reservation.md) | Fixed in format 4, at the third attempt |
| [W201. The notice of a reservation that was still open could be pruned](w201-a-live-reservations-notice-was-pruned.md) | Fixed |
| [W210. After a move and a prune, a paid transfer was in flight for ever](w210-in-flight-for-ever-after-a-move.md) | Fixed |
| [W211. The positions of a pruned period were a 503 for ever](w211-pruned-positions-were-a-503.md) | Fixed |
| [W212. A lookup of a pruned transfer was a 503 for ever](w212-a-pruned-id-was-a-503.md) | Fixed |
| [W216. A sheet that said `Salary (KES)` was paid in euros](w216-a-currency-that-is-also-a-word.md) | Fixed |
| [W222. A provider's cooperative was "ready" with a key that had been replaced](w222-ready-with-a-replaced-key.md) | Fixed |
| [W232: putting slow clocks right after the switch freed the ISO 20022 ids of format 2](w232-a-leap-after-the-switch-freed-ids.md) | Fixed for a correction of over two days |

## Halts

| Entry | Status |
|---|---|
| [H1: two liars stopped their shard by choosing who saw their blocks](h1-late-parents.md) | Fixed |
| [H2: a restarted replica waited for ever for a block that its peers no longer called final](h2-lost-tips.md) | Fixed |
| [H3: one cooperative stopped any shard with forged grants](h3-forged-grants.md) | Fixed |
| [H4: one block had to forget millions of ids](h4-piled-ids.md) | Fixed |
| [H5: liars with short links made every correct leader seem gone](h5-racing-views.md) | Fixed |
| [H6: one lost segment kept a replica out for ever, in silence](h6-lost-segment.md) | Fixed |
| [H7: a disk that filled while the store was away crash-looped after it was back](h7-full-disk.md) | Fixed |
| [H8: clocks that were put right kept a cooperative from paying](h8-forgotten-dates.md) | A [limit](../../SECURITY.md#limits-of-the-fault-model) |
| [H9: a shard that needed a vote which took over 3 s stopped for good](h9-slow-votes.md) | Fixed |
| [H10: a replica could not start while its folder store hung](h10-hung-mount.md) | Fixed |
| [H11: the runbook's way out of three lost disks left the shard stalled](h11-three-disks.md) | Fixed |
| [H12: blocks that were never notarized filled memory, and were written again and again](h12-piled-blocks.md) | Fixed |
| [H13: proposals for far views leaked memory, and kept a repaired leader from leading](h13-far-views.md) | Fixed |
| [H14: a shard that ran out of room stayed shut after it was given more](h14-stale-free-space.md) | Fixed |
| [H15: a gateway that was killed in its first start could never start](h15-a-half-made-store.md) | Fixed |
| [H16: a full disk ended a gateway](h16-a-gateways-full-disk.md) | Fixed |
| [H17. A repeat of a transfer across many shards got its receipt late, or never](h17-repeats-across-many-shards.md) | Fixed |
| [H18. A busy account's statement stayed empty for minutes](h18-empty-statements.md) | Fixed |
| [H19. Three fast clocks stopped a shard that had two more faults](h19-three-fast-clocks.md) | Fixed, by [the fifth fix](h19-three-fast-clocks.md#the-fifth-fix) |
| [H20: a bad sector in `history-loose` or `snapshot` stopped every start](h20-unreadable-inventory.md) | Fixed |
| [H21: a shard whose blocks were slower than its votes stopped for good](h21-slow-blocks.md) | Fixed |
| [H22: a power cut during a long write kept a gateway from ever starting again](h22-torn-journal.md) | Fixed |
| [H23: a replica died of a disk that had room again](h23-room-again.md) | Fixed |
| [H24: slow clocks can hold a shard's date back after an outage](h24-slow-clocks.md) | A [limit](../../SECURITY.md#limits-of-the-fault-model) for a date that is over 60 s slow, which takes three faults |
| [H27. Alerts did not fire when they should](h27-silent-alerts.md) | Fixed |
| [H30. A half-signed proposal blocked the resume of every shard](h30-half-signed-when-all-is-lost.md) | Fixed |
| [H31. Replicas that have missed two changes of seat may never catch up](h31-left-behind-two-terms.md) | Fixed |
| [H32: lookups of a lost site's names stalled every shard](h32-lookups-take-the-disks-threads.md) | Fixed |
| [H33: with the first name server down, no connection was ever made](h33-a-slow-name.md) | Fixed |
| [H34: only one of a name's addresses was served, or tried](h34-one-address-of-a-name.md) | Fixed |
| [H35: a hot account's credits could never be returned](h35-a-hot-account-could-not-return.md) | Fixed |
| [H36. A replica that was moved listened at its old address](h36-a-moved-replica.md) | Fixed |
| [H37: after a give-up, the council could pass nothing](h37-stuck-after-a-give-up.md) | Fixed |
| [H38. After a prune, no replica with a new store could be seated](h38-a-new-store-after-a-prune.md) | Fixed |
| [H39. A longer retention made an earlier prune a flaw](h39-a-longer-retention-after-a-prune.md) | Fixed |
| [H40. A backup from a resume gave a replica that never started](h40-a-backup-from-a-resume.md) | Fixed |
| [H41. One command as root locked the service out](h41-root-locks-the-service-out.md) | Fixed |
| [H42. Two liars and a retired key stranded the replicas that had missed a change of seat](h42-misled-by-a-retired-key.md) | Fixed |
| [H43: a gateway without `data/` did not start on a full disk](h43-no-start-without-data.md) | Fixed |
| [H44. A replica that was destroyed came back without its key](h44-a-destroyed-replica-comes-back.md) | Fixed |
| [H45. One replaced key kept a gateway of several from starting](h45-one-replaced-key-stops-a-gateway.md) | Fixed |
| [H46. A shard that was lost for good blocked every later rebuild](h46-a-lost-shard-blocks-rebuilds.md) | Fixed |
| [H47: a credit whose proof is too long cannot be returned](h47-a-proof-too-long-to-return.md) | Fixed in format 3, up to a stated limit |
| [H48: after two give-ups, the council could pass nothing](h48-stuck-after-two-give-ups.md) | Fixed |
| [H49: a link-local address in its name stopped a replica from starting](h49-a-link-local-address.md) | Fixed |
| [H50: after a fork, the runbook's steps no longer started the shard](h50-a-store-kept-a-fork-alive.md) | Fixed |
| [H51: a paused payroll blocked every command in its folder](h51-a-paused-command-blocked-its-folder.md) | Fixed |
| [H52. What root had run in a user's folder did not start after the upgrade](h52-roots-service-cannot-upgrade.md) | Fixed |
| [H53. The supervisor forgot a replica whose disk was away for a moment](h53-the-supervisor-forgets-a-replica.md) | Fixed |
| [H54: a half-upgraded shard stalled on a proposal that was given up](h54-a-half-upgraded-shard-stalls.md) | Fixed |
| [H56. A correct replica stopped an upgrade](h56-a-benched-replica-stops-the-upgrade.md) | Fixed |
| [H57. A program that followed an abandoned amendment followed no further](h57-an-abandoned-amendment.md) | Open |
| [H58. Two rekeys under one number locked their owner out](h58-two-rekeys-under-one-number.md) | Fixed |
| [H59. Over a slow line, segments were never archived](h59-a-slow-line-to-a-store.md) | Fixed |
| [H60. A nominee that got the oldest segment waited for the pruned ones](h60-an-oldest-segment-hides-a-prune.md) | Fixed |
| [H62. A replaced replica ran for ever](h62-a-replaced-replica-runs-on.md) | Fixed |
| [H63: Python's statement of today never ended](h63-a-statement-without-an-end.md) | Fixed |
| [H64. Half a give-up blocked the resume of every shard](h64-no-resume-after-half-a-give-up.md) | Fixed |
| [H65. A resume overruled an amendment that its own backup had executed](h65-a-resume-under-a-used-number.md) | Fixed |
| [H66. A client never heard that a resume had overruled its amendment](h66-an-overruled-client.md) | Fixed |
| [H67. One moved replica kept a machine's others from starting](h67-one-move-stops-a-machine.md) | Fixed |
| [H68. A sound backup "proved nothing"](h68-a-backup-that-proves-nothing.md) | Fixed |
| [H69: a list of present balances needed the archive](h69-the-present-needed-the-archive.md) | Fixed |
| [H70. Nobody was left to tell a shard of its resume](h70-nobody-tells-of-the-resume.md) | Open |
| [H71. Neither of two resumes of every shard overruled the other](h71-two-resumes-of-one-rank.md) | Fixed |
| [H72: whole disks got amnesia when they came back from elsewhere](h72-a-whole-disk-comes-home.md) | A [limit](../../SECURITY.md#limits-of-the-fault-model) |
| [H73. Without the command's guard, changes of seat halted shards that still ran 0.2.0](h73-seats-during-the-upgrade.md) | Fixed |
| [H74. Replicas that are misled before the next term has a block halt the shard](h74-misled-before-the-next-term.md) | A [limit](../../SECURITY.md#limits-of-the-fault-model) |
| [H75. A statement of half-pruned history gets no answer](h75-half-pruned-and-two-out.md) | Fixed |
| [H76: liars kept every correct leader gone after its link had closed once](h76-gone-while-views-race.md) | Fixed |
| [H77: a disk without room for a second copy of the open segment restarts without end](h77-no-room-for-a-second-copy.md) | Fixed |
| [H78. One cooperative's new key blinded a console that had several](h78-one-rekey-blinds-a-console.md) | Fixed |
| [H79. A machine that ran already never started a new nominee](h79-a-second-seat-never-starts.md) | Fixed |
| [H80: a paused command hung every other in its folder](h80-a-paused-transfer-hung-its-folder.md) | Fixed |
| [H81: a burst of ISO 20022 payments paid nothing](h81-a-burst-of-iso-payments-starved.md) | Fixed |
| [H82: clocks that are half put right halt a shard that has two more faults](h82-clocks-half-put-right.md) | A [limit](../../SECURITY.md#limits-of-the-fault-model) |
| [H83. A shard that was moved while it was down never started](h83-a-moved-shard-never-starts.md) | Fixed |
| [H84. A dropped nominee stopped `deploy restart`](h84-a-dropped-nominee-stops-a-restart.md) | Fixed |
| [H85: after a short retention, a quiet cooperative pays no ISO 20022](h85-a-short-retention-stops-iso-payments.md) | Open until five days after the switch to format 3, whose [once-keys](../decisions/iso-20022-on-once-keys.md) end it |
| [H86: a date that three fast clocks had only supposed went round for ever](h86-a-wrong-date-goes-round.md) | Fixed |
| [H87: a filed ISO 20022 payment waits for its date](h87-a-filed-id-waits-for-its-date.md) | Fixed |
| [H88. A replica was not ready a minute after its disk had room again](h88-not-ready-after-a-full-disk.md) | Fixed in the check, whose fault it was |
| [H89. Lookups of old transfers stopped their cooperative's payments](h89-old-lookups-stopped-payments.md) | Fixed |
| [H90. A large batch blocked a webhook for good](h90-a-batch-too-large-for-its-receiver.md) | Fixed |
| [H92. After a move and a prune, a quiet cooperative's reports of today are too old](h92-today-is-too-old-after-a-move.md) | Fixed |
| [H93. A relay panicked when a payee had moved](h93-a-relay-panicked-after-a-move.md) | Fixed |
| [H94. A search stops at a pruned stay](h94-a-search-stops-at-a-pruned-stay.md) | Fixed |
| [H95. The cache's worker waited for itself](h95-the-caches-worker-waited-for-itself.md) | Fixed before any release had it |
| [H110. One cooperative's rekey stopped its provider's others](h110-a-rekey-stopped-a-provider.md) | Fixed |
| [H111. After a move, new requests needed the former shard](h111-new-requests-need-a-former-home.md) | Open for payrolls and ISO 20022, on a network that began in format 2 |
| [H112. A payment of reserved money had no outcome for up to 30 days, and then paid](h112-reserved-money-had-no-outcome.md) | Fixed in format 4 |
| [H113: a gateway whose disk hung stopped paying and reading](h113-a-hung-disk-froze-the-gateway.md) | Fixed |
| [H114. A successor's new replica took ten times its steady memory](h114-a-successors-first-start.md) | Fixed |
| [H115. A chain of exports broke at a move to a pruned shard](h115-a-chain-of-exports-broke-at-a-move.md) | Fixed |
| [H116. A folder's old knowledge refused a block, a proposal or a new shard](h116-a-folders-old-knowledge.md) | Fixed |
| [H117. A successor never answered a search for an inherited key](h117-a-search-for-an-inherited-key.md) | Fixed |
| [H118: another cooperative's names made an event too large, and stopped a webhook](h118-an-event-was-over-its-size.md) | Fixed |
| [H119. A new replica could not go back to release 0.2.0](h119-a-new-replica-could-not-go-back.md) | Fixed |
| [H123. Moves in a row held transfers back until they lapsed](h123-moves-in-a-row-let-transfers-lapse.md) | Fixed in format 4 |
| [H126. After one lost segment, no replica of its shard could be replaced](h126-a-lost-segment-ended-replacements.md) | Fixed |
| [H129. A resume stranded a new cooperative for good](h129-a-resume-stranded-a-newcomer.md) | Fixed before any release had it |
| [H130. After a late launch, a move to a shard with no payment stalled](h130-a-late-launch-stalled-a-move.md) | Fixed before any release had it |

## Security holes

| Entry | Status |
|---|---|
| [S1: whoever coordinated a deployment could take six of a shard's keys](s1-coordinator-takes-a-shard.md) | Fixed |
| [S2: `join` skipped the plan if the manifest was already in the folder](s2-join-skips-the-plan.md) | Fixed |
| [S3: every user of the machine could read the ledger from `DIR/archive`](s3-readable-archive.md) | Fixed |
| [S4: a stranger made a gateway refuse every payment](s4-strangers-at-a-gateway.md) | Fixed |
| [S5. One liar made a gateway keep megabytes for each repeated key](s5-long-proofs.md) | Fixed |
| [S6: one liar made a refilled history 320 times as large](s6-padded-refill.md) | Fixed |
| [S7: one forged object in a store took a replica's memory, or a command's](s7-forged-objects.md) | Fixed |
| [S8: a read token took all of a gateway's connections](s8-readers-take-every-place.md) | Fixed |
| [S9. A stranger held gigabytes of a console's memory](s9-bodies-at-the-console.md) | Fixed |
| [S10. Each liar cost a console 200 MiB](s10-padded-status.md) | Fixed |
| [S11: one cooperative filled a stream with the prepares of aborted payrolls](s11-aborted-prepares.md) | Fixed |
| [S12: the coordinator chose the timing, and nobody checked it](s12-coordinator-chooses-the-timing.md) | Fixed |
| [S13. The proof of one's own balance gave away a neighbour's payment](s13-guessable-neighbours.md) | Fixed |
| [S14: several cooperatives together keep a neighbour's transfers out](s14-cartels.md) | Fixed |
| [S16. The Python client gave its token to `HTTP_PROXY`](s16-token-at-a-proxy.md) | Fixed |
| [S17: a TLS private key was written into the log](s17-a-private-key-in-the-log.md) | Fixed |
| [S18. `deploy join` stripped every amendment](s18-join-strips-amendments.md) | Fixed |
| [S19. A restored key signed a rival amendment](s19-restore-drops-signatures.md) | Fixed |
| [S20: answers that a reader left unread filled a gateway's memory](s20-unread-answers-filled-a-gateway.md) | Fixed |
| [S21. A rekey took up a leftover key](s21-a-leftover-next-key.md) | Fixed |
| [S30. The command sealed names by an old manifest](s30-names-by-an-old-manifest.md) | Fixed |
| [S31: a read token could make the paying gateway take gigabytes](s31-unread-feeds-took-gigabytes.md) | Fixed |
| [S32. The steps for a stolen key left the stolen token](s32-a-stolen-token-outlived-the-rekey.md) | Fixed |
| [S33. A replica's memory rose for an hour under a steady load](s33-idle-threads-kept-memory.md) | Fixed |

## Promises of time

| Entry | Status |
|---|---|
| [T1: when CPU falls in a surge, repeats and lookups choke the shard](t1-the-slump.md) | Open |
| [T2: what is admitted is not tied to the floor of speed](t2-the-floor.md) | Open |
| [T3: a liar kept its view open for five to seven waits, or for as long as the last stall](t3-long-turns.md) | Fixed by [the pacemaker that followed](../decisions/a-view-ends-by-agreement.md), in which no wait follows a lag |
| [T4: at a distance, liars that dropped slices aborted healthy transfers](t4-dropped-slices.md) | Fixed |
| [T5: a read at a second gateway got a 503 after 5 s, with no fault](t5-displaced-pulses.md) | Fixed |
| [T6: a repeat of a decided key got a 429](t6-a-429-for-a-decided-key.md) | Fixed for a gateway's own aborts and for keys from before its start |
| [T7: a transfer that had a 202 could end with no certified outcome](t7-accepted-too-late.md) | Fixed |
| [T8: with slow disks and liars, transfers across six shards took over 10 s](t8-slow-disks.md) | Fixed, by [saving two votes in one sync](../decisions/two-votes-in-one-sync.md) |
| [T9: after a long stall, the shard's return took over 10 s](t9-long-stalls.md) | Fixed |
| [T10: refusals and aborts while every shard had its quorum and room](t10-refusals-with-room.md) | Open |
| [T11: one leader's date aborted a transfer that waited for a window](t11-wait-for-a-window.md) | Fixed |
| [T12: closes that had waited made one light block take seconds](t12-waiting-closes.md) | Fixed |
| [T13: a co-payer's money was held for a home that had stopped long before](t13-pledges-to-a-stopped-home.md) | Fixed |
| [T14: a lookup dropped a proof that came before the request](t14-early-proofs.md) | Fixed |
| [T15: dozens of clients of one cooperative each had its whole share](t15-a-crowd-of-clients.md) | Fixed: what home cannot start in time [lapses](../decisions/a-client-sends-at-once.md), however many clients sent it |
| [T16: starved replicas with liars](t16-starved-with-liars.md) | Open |
| [T17: a starved gateway refused late](t17-late-refusals.md) | Open, though it is better |
| [T18: liars can spend waits that grew for a slow block or vote](t18-spent-waits.md) | Fixed |
| [T19: the test of lies about time waited for liars that were on the bench](t19-benched-liars.md) | Fixed |
| [T20: a shard whose blocks stayed slow stalled after every pulse](t20-forgotten-overtime.md) | Fixed |
| [T21: one replica gave up on a view, and the others waited for it in vain](t21-giving-up-alone.md) | Fixed |
| [T22: at 50,000 a second under liars, some runs refuse over 0.01%](t22-refusals-under-liars.md) | Fixed: the refusals came from allowances, and [a client now sends at once](../decisions/a-client-sends-at-once.md) |
| [T23: a surge of payments to one merchant took over 4.72 s at a steady speed](t23-one-merchants-tail.md) | Fixed |
| [T24: keys of a wrong date waited for that date](t24-keys-of-a-wrong-date.md) | Fixed |
| [T25: at 50,000 a second among colluders and restarts, some transfers took over 10 s](t25-colluders-and-restarts.md) | Fixed |
| [T26: links that take seconds break the 10 s, and liars can make that minutes](t26-slow-links.md) | Open |
| [T27: with two replicas down, one slow disk breaks the 10 s](t27-one-slow-disk.md) | Fixed |
| [T30: with syncs of 100 ms and failing leaders, transfers take over 10 s](t30-slow-disks-under-churn.md) | Fixed |
| [T31. A request that waits for room can take over 10 s](t31-late-lapses.md) | Open |
| [T32. Changes of seat in quick succession stop a shard's streams](t32-seats-in-a-row.md) | Fixed |
| [T33. Gateways and replicas that share too little CPU take over 10 s](t33-too-many-gateways.md) | Open |
| [T34. After a resume, a gateway shunned all seven replicas for ten seconds](t34-shunned-after-a-resume.md) | Fixed |
| [T35: acceptances starved after a restart](t35-acceptances-starved-after-a-restart.md) | Fixed |
| [T36: returns starved after an outage](t36-returns-starved-after-an-outage.md) | Fixed |
| [T37: after 1,800 refusals, an HTTP/2 connection was ended with paid transfers unanswered](t37-refusals-ended-an-http2-connection.md) | Fixed |
| [T38: calls outlasted their timeouts on a stalled shard](t38-timeouts-were-overrun.md) | Fixed |
| [T39: reads of notices hung in an outage](t39-reads-of-notices-hung.md) | Fixed |
| [T40. Just after an outage, requests waited or lapsed although there was room](t40-lapses-after-an-outage.md) | Fixed, as far as the simulator shows it |
| [T41: a surge that saturates the replicas' machine takes over 10 s](t41-a-lasting-surge.md) | Open |
| [T42: a transfer that could not start had no outcome](t42-a-lapse-was-no-outcome.md) | Fixed |
| [T43: after 40 like debits, a payment whose time had nanoseconds stayed `PDNG`](t43-like-debits-kept-a-payment-pending.md) | Fixed |
| [T44: a caller that read slowly but steadily was cut off](t44-a-steady-reader-was-cut-off.md) | Fixed |
| [T45: a gateway's restart stopped its payments of ISO 20022](t45-a-restart-stopped-iso-payments.md) | Fixed |
| [T46: a payment of ISO 20022 can wait for history to be read](t46-iso-payments-wait-for-history.md) | Open until five days after the switch to format 3, whose [once-keys](../decisions/iso-20022-on-once-keys.md) end it |
| [T47: an acceptance by a bare id read every later notice](t47-a-bare-id-read-every-later-notice.md) | Fixed |
| [T48. A change of seat just after an outage takes distant transfers past 10 s](t48-a-seat-just-after-an-outage.md) | Open |
| [T49. After a prune, a newcomer waited minutes for peers that were down](t49-a-slow-newcomer-after-a-prune.md) | Fixed |
| [T50. Distant requests lapsed while a cooperative's key was replaced twice](t50-lapses-beside-two-new-keys.md) | Fixed |
| [T52: a payroll spent its tries on minutes that were over](t52-tries-spent-on-the-past.md) | Fixed |
| [T54: a very large burst takes over 10 s to abort](t54-a-burst-of-aborts.md) | Fixed by [the client's window and backlog](../decisions/bounding-the-debt.md) |
| [T55: a nearer gateway kept another's ISO 20022 payments pending](t55-a-nearer-gateway-starved-another.md) | Open in format 2 only |
| [T56: after a change of seat, older entries were read a turn at a time](t56-old-entries-waited-for-turns.md) | Fixed |
| [T57. With syncs of 200 ms and failing replicas, transfers take over 10 s](t57-slower-disks-under-churn.md) | Open |
| [T58: a command with a fast clock withdrew an early key](t58-an-early-key-was-withdrawn.md) | Fixed |
| [T59: more of an outage's backlog fails](t59-a-backlog-is-aborted.md) | Fixed by [the client's window and backlog](../decisions/bounding-the-debt.md) |
| [T60: two shards that each need a very slow disk take 17 s](t60-two-slow-shards.md) | Open |
| [T61: fewer of a burst commit if it has waited for its shard](t61-a-stall-costs-commits.md) | Fixed by [the client's window and backlog](../decisions/bounding-the-debt.md) |
| [T63. A gateway that was starting signed with a key that had been replaced](t63-a-starting-gateway-signed-with-the-old-key.md) | Fixed |
| [T64. A moved cooperative's reports need its former shard](t64-reports-need-the-former-home.md) | Fixed |
| [T65. Distant liars that hold out break the ten seconds after an outage](t65-liars-that-hold-out.md) | Open |
| [T66. A move's try just after a slow recovery can break the 10 s](t66-a-try-just-after-a-recovery.md) | Fixed in format 4 |
| [T67: where decisions are slow, a window refuses load that its shard has room for](t67-a-window-is-slow-to-grow.md) | Open |
| [T80: a returning replica filled its line with copies of the same blocks](t80-a-returning-replica-flooded-its-line.md) | Fixed |
| [T81: a move's copy delays other cooperatives' transfers on a narrow line](t81-a-copy-crowds-a-narrow-line.md) | Fixed, in format 4 |
| [T82: a read of old entries jammed a gateway's line, and stopped its payments](t82-old-entries-jammed-a-gateways-line.md) | Fixed |
| [T83: one burst jams a gateway's line for over a minute](t83-a-gateway-jams-its-own-line.md) | Fixed, at the third attempt |
| [T84: an empty replica never got a snapshot over a narrow line](t84-a-snapshot-never-came.md) | Fixed |
| [T85: a refill of history got nothing over a shared line](t85-a-refill-got-nothing.md) | Fixed |
| [T86: an audit gave up on a line of 20 Mbit/s](t86-an-audit-gave-up.md) | Fixed |
| [T87: when every cooperative sends payrolls, some are aborted and not refused](t87-payday-aborted-what-it-should-refuse.md) | Open, and smaller |
| [T88: a slow shard, or a stalled handover, got a healthy shard's own payments refused](t88-a-slow-shard-or-a-move-held-up-bystanders.md) | Fixed, with the limits below |
| [T89: after a slow handover, transfers were aborted long before their 5 s](t89-young-transfers-were-withdrawn.md) | Fixed |
| [T90: a file of 1,000 returns stopped a gateway's payments](t90-returns-jammed-a-gateways-line.md) | Fixed |
| [T91. One cooperative's ISO 20022 messages stopped a provider's others](t91-xml-took-the-square-of-its-size.md) | Fixed |
| [T92. A day's positions never came from a slow store](t92-positions-from-a-slow-store.md) | Fixed |
| [T93. A dead shard kept unrelated reservations held](t93-put-off-notices-kept-money-held.md) | Fixed in format 4 |
| [T94: one slow payroll gets the next ones refused](t94-a-refusal-on-narrow-lines.md) | Fixed |
| [T100: lasting payrolls jam a narrow line](t100-payrolls-jam-a-narrow-line.md) | Open in part |
| [T101: a move took slow disks for a narrow line, and aborted other transfers](t101-slow-disks-taken-for-a-narrow-line.md) | Fixed |
| [T102: a replica that catches up still fetched everything several times](t102-catching-up-fetched-copies.md) | Fixed |
| [T110. A shard that slowed down made its gateways dearer](t110-a-slow-shard-made-gateways-dearer.md) | Fixed |
| [T113: a busy network slowed its blocks too late and too little](t113-pacing-came-too-late.md) | Fixed |
| [T114: a wait for a core was taken for a slow disk](t114-a-wait-for-a-core-was-a-slow-disk.md) | Fixed |
| [T116: a replica that had just started benched a correct leader](t116-benched-by-old-clock-readings.md) | Fixed |
| [T119: over lines with twice the room that they need, one machine's return collapses the network](t119-a-return-over-narrow-lines.md) | Open |
| [T123: a distant replica caught up at one block a round trip](t123-distance-was-taken-for-a-narrow-line.md) | Fixed |

## Other bugs

| Entry | Status |
|---|---|
| [N8: a payroll whose payers have all moved to another cooperative](n8-payers-that-move.md) | Fixed by [payrolls on once-keys](../decisions/payrolls-on-once-keys.md) |
| [N13: transfers are refused while their shards have quorums](n13-refusals-with-quorums.md) | Open |
| [N17: a payer is shown debited while the payee's shard is down](n17-in-flight.md) | A [limit](../../SECURITY.md#limits-of-the-fault-model) |
| [N23: a file that is cut at the end of a line pays short](n23-cut-files.md) | Fixed by [payrolls on once-keys](../decisions/payrolls-on-once-keys.md) |
| [N26: a date that is ahead ends reservations and return windows early](n26-a-wrong-date-ends-reservations.md) | Fixed in format 3, by [the steady clock](../decisions/the-steady-clock.md) |
| [N29: proofs of double votes vanished at a restart](n29-proofs-outlast-a-restart.md) | Fixed |
| [U4. The console, tried in a browser](u4-the-console-in-a-browser.md) | Fixed |
| [U6. Two commands did not follow amendments](u6-commands-that-did-not-follow.md) | Fixed |
| [U7: small gaps in the connectors](u7-small-gaps-in-the-connectors.md) | Fixed |
| [U8: a payee's console could not look up its own credit](u8-a-payees-console.md) | Fixed |
| [U9. Two tools failed an operator who came later](u9-an-operator-who-came-later.md) | Fixed |
| [U10. The package lacked a dependency that S3 needs](u10-no-ca-certificates.md) | Fixed |
| [U11: employers with a payee in common cannot share a name](u11-a-common-payee.md) | Fixed by [payrolls on once-keys](../decisions/payrolls-on-once-keys.md) |
| [U12: a full message that repeated its namespaces was refused](u12-repeated-namespaces-were-refused.md) | Fixed |
| [U13. `deploy restore` brought back a replica whose key was shredded](u13-restore-takes-a-shredded-key.md) | Fixed |
| [U14: a gateway never caught up after a prune](u14-never-caught-up.md) | Fixed |
| [U15: generated clients could not ask a gateway of several whether it is ready](u15-no-token-for-readiness.md) | Fixed |
| [U16. A newcomer could not follow a resume of every shard](u16-a-newcomer-after-a-resume.md) | Fixed |
| [U17. A new auditor could not rebuild](u17-a-new-auditor-cannot-rebuild.md) | Fixed |
| [U18. A renewed certificate was not served](u18-a-renewed-certificate.md) | Fixed |
| [U19. The commands of ISO 20022 could not reach a gateway over HTTPS](u19-iso-commands-and-https.md) | Fixed |
| [U20. Another network's `client/` made reads time out](u20-another-networks-client-folder.md) | Fixed |
| [U21. A command said "timeout" of a commit that it knew to be in flight](u21-in-flight-is-called-a-timeout.md) | Fixed |
| [U22: a payroll that reaches no shard reports no lines](u22-no-counts-without-a-shard.md) | Fixed by [payrolls on once-keys](../decisions/payrolls-on-once-keys.md) |
| [U23: a payroll can need keys beyond those of its payers](u23-a-shared-name-needs-more-keys.md) | Fixed by [payrolls on once-keys](../decisions/payrolls-on-once-keys.md) |
| [U24. Four wrong assumptions about what is around the programs](u24-wrong-assumptions-about-the-machine.md) | Fixed, but for the second worker of the store of open requests |
| [U25. Unhelpful words in the console, the API and the packaged manual](u25-unhelpful-words.md) | Fixed |
| [U26: after a restart on a slow disk, history stays above its limit for a while](u26-history-is-pruned-late-after-a-restart.md) | Open |
| [U40. The manual said to add a line to a payroll that was paid as one transfer](u40-a-whole-payroll-cannot-grow.md) | Fixed |
| [U41. Five small faults of the console's page](u41-small-faults-of-the-page.md) | Fixed |
