# What fixes have left, with no marked test yet

Each of these bugs is fixed as it first showed. The case here remains, by its file's account. Most were found by reading, and were not run.

| Bug | What is left |
|---|---|
| [L50](bug-l50-an-image-at-another-path.md) | An old image that another user starts passes its marker |
| [L53](bug-l53-one-lost-segment-loses-the-last.md) | A partial copy of a segment that is lost for good stops new copies of the open one |
| [L52](bug-l52-a-webhook-on-a-successor.md) | On a successor with generated balances, a copied webhook obeys its old `--after-entry` |
| [W109](bug-w109-a-fork-without-an-alarm.md) | After a true fork and a change of seat, the replica that has the undone commit raises the alarm, but gives that commit up |
| [W104](bug-w104-a-payrolls-forgotten-key.md) | Gateways, the console and a single `transfer` say that a paid payroll's very old key was never decided |
| [W107](bug-w107-answers-beside-a-prune.md) | What a gateway of 0.2.0 paid, and 0.2.0 pruned within five days, may pay again under a new time |
| [W103](bug-w103-seen-under-an-overruled-amendment.md) | A webhook's cursor that 0.2.0 wrote under an overruled amendment misses the resume |
| [W98](bug-w98-a-resume-forgot-the-steps-back.md) | A rebuild by 0.2.0's command forgets the steps back of the date |
| [W95](bug-w95-a-chain-across-a-resume.md) | An export that goes on from one of 0.2.0 only warns of a resume |
| [W92](bug-w92-a-successors-past.md) | A successor's plain statement or export of a day before its opening is empty, and called complete |
| [W90](bug-w90-a-quiet-cooperative-after-a-prune.md) | A shard whose date has ever stepped back still refuses a recent statement after a prune |
| [W57](bug-w57-stale-receipts.md) | A kill can leave earlier receipts in a mount point, or in a folder with other files |
| [H57](bug-h57-an-abandoned-amendment.md) | A folder needs its manifest copied by hand if the abandoned amendment had replaced the council |
| [H65](bug-h65-a-resume-under-a-used-number.md) | Members sign a stale resume that 0.2.0's command has proposed |
| [H70](bug-h70-nobody-tells-of-the-resume.md) | A shard needs its manifest copied by hand if every shard that executed its resume is lost |
| [H72](bug-h72-a-whole-disk-comes-home.md) | An intact disk that did not vote when it left its machine can get amnesia on its return |
