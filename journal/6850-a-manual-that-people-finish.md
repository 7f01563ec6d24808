# A manual that people finish

- Repeat: `find docs -name '*.md' | xargs cat | wc -w`, and `go test ./internal -run 'Manual|Links'`

## The problem

The manual had 128,000 words, with 45 pages at its top level. TigerBeetle's has 59,000. Each fix had added its own sentence, so the page on recovery gave the usual failover
and a restore that is undone during a standby's replacement the same weight. Earlier cuts had shortened the sentences and kept every fact, and some pages read as riddles.

## Options

| Option | |
| --- | --- |
| Shorten each sentence again | That had made the riddles. |
| Delete the rare cases | An operator who meets one has nothing. |
| Move them into packages' comments | Right for formats. But most rules of recovery span five packages, and most rules about tuning were there already. |
| **Write each page again for one reader, and keep what is left over in the journal** | Chosen. A page gives the usual case, then what to do in each rare one, and leaves the diagnosis to status, which names the command. |

## Where the words went

| | Words |
| --- | --- |
| Before | 127,900 |
| Formats, now `FORMAT.md` beside each package, unchanged | 12,500 |
| The references of the simulation, the drills and the benchmarks, now beside their code, unchanged | 16,500 |
| Cut by rewriting | about 41,000 |
| After | about 58,000 |

So two fifths of the fall is a move, and not a cut. Those pages were for people who change Cellstone. The promises' tables of tests are still counted, on one page of their own.

A script compared each old paragraph and row with the new pages. Any whose words and numbers were not mostly found in one place is kept whole, in
[6851](6851-details-of-applications.md), [6852](6852-details-of-jobs.md), [6853](6853-details-of-operations.md) and [6854](6854-details-of-concepts.md).
That errs toward keeping, so they repeat much that the manual says in other words. A second script listed each flag, field and error code that had vanished, and the codes went back into the command line's page.

## Checks

Every command and flag that the manual names was compared with the program's help. The carts' and the runbook's commands were played on a local fleet, with an adoption after a restore, a vouch after a power cut, and a cold cell.

## What remains

- No new reader has followed the pages, and nobody but their writer has compared the promises with the old ones. The pages on `node trust`, on replacing the directory and on upgrading were not played.
- Only the plainest cases of entries that were superseded are marked, 54 in all. The index was made from the entries' titles and openings.
- The pages beside the code were moved and not rewritten, and several of the formats are hard to read.
- The page on performance is still one table of many commits' results. It needs one run of the final code.
