# The operators' manual, and the repository's layout

**Topic.** The code.

**Status.** In force.

**Decision.** The manual has only what a user or an operator needs, in the field's words. An internal bound or rule is documented once, in the comment of its constant or module. The longer pages, with the table of all internal bounds, are in `61b9ab9`.

## The problem

A review by a language model found a manual of 67,000 words that an outsider could not read. It used private words without defining them, and its sentences had been shortened until they depended on their neighbours. The journal was one folder of 590 files, and four test rigs stood beside the product in the top folder.

## The operators' pages

| Page | Words before | Words after |
|---|--:|--:|
| `installing.md` | 368 | 359 |
| `deploying.md` | 2,137 | 1,926 |
| `sizing.md` | 1,302 | 1,176 |
| `runbook.md` | 7,036 | 6,027 |
| `amendments.md` | 2,631 | 2,406 |
| `balancing.md` | 457 | 398 |
| `archive.md` | 4,126 | 2,455 |
| `protocol.md` | 7,143 | 5,536 |
| `limits.md` | 7,037 | 1,537 |
| All nine | 32,237 | 21,820 |

The counts are by `wc -w`. Plain sentences are longer than the old ones, so the savings come from leaving things out.

| Option for the internal bounds | Verdict |
|---|---|
| Keep the table of about 170 bounds in the manual | It was 7,000 words, and a second copy of the code's figures that no test compared. Two of its paths led nowhere already. |
| Move the table beside the code | It would have been the same second copy. |
| Keep each bound only beside its constant | Chosen. Of 444 numeric constants in the files that the table named, about 50 had no comment directly above them. Most of those shared a neighbour's or were explained by their module, and 22 comments were added. |

The cost is that nobody can read all bounds in one place any more.

The protocol's page no longer lists each condition under which a view ends or a witness is waited for. Its modules' comments already had them. The archive's page lost the store's layout and the replica's steps in the same way.

**What failed.** The first draft came out 2,500 words under its budget, because it dropped too much: that a third replica on one *machine* is refused, the format of `closing.csv`'s last column, and when a prune can delete early. Reading the old pages against the new ones brought back about 850 words.

## The packaged manual

The package has the manual but not the sources, so 171 of its links led nowhere after the rewrite. The repository has no public address to which they could point. So `scripts/package` turns each such link into the file's path, and a test reads the packaged pages.

## The layout

The journal is now `decisions/`, `bugs/` and `runs/`, each with a generated index. The review also proposed a folder for each topic, and one for superseded decisions. An entry would then move whenever its status changed, which breaks its links, so the index groups entries instead.

The scripts' 14 files named `lib.py` were expected to be copies of one. They were three unrelated libraries, whose `run`, `spawn` and `Gateway` mean different things, and the copies within each family differed only by added functions and one path. They became three modules of one package. Merging the three would have meant rewriting scripts that are kept as evidence.

The script that rewrote paths took the `./` in `../../planted-bugs/run` for a prefix, and broke one test's path. The link check did not see that, and the move was merged before the Rust tests had been built.
