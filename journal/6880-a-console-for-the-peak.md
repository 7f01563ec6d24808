# A console for the peak

- Date: 2027-01-10. Status: current.
- Problem: the page showed no inventories, keepers or standing order, and an independent test found twelve faults in it.
  For a while it did not load at all, because two of its scripts declared one name, and only tests with a browser noticed.

## Keeping the page loading

| Option | |
| --- | --- |
| Run a browser in the quick tests | They would need Chromium, and a second or two for each start. |
| Run the script in a Go interpreter | It needs a made-up DOM, which would be more code than the test is worth. |
| **Parse the joined script in Go** | Chosen. It takes 20 ms, and finds a name that is declared twice or never, a missing element and a missing feed. |
| Write TypeScript, and commit its output | `go build` would embed generated code, and a merge could leave that stale. |
| **JSDoc types, checked by `tsc` in strict mode** | Chosen too. The feeds' types are generated from Go's, so a field that is renamed fails the linter. A field that is added fails nothing. |

## What the screenshots changed

A real fleet of three cells was viewed at 1,440 and 390 pixels: healthy, with a dead cell, after a standing order's failover, and from a node that was cut off.

- Problems came below the figures, all in one color. They now come first, causes before effects, and those that stop keys are red.
- The first advice for a silent cell repeated the problem's own `--dry-run`. It now gives the choice, the stated loss, and the command with that limit.
- A cell that had been failed over stayed red, as if it still needed a decision.
- The first command to reopen a shard named the cell that held its dropped carts. After two failovers that is not the shard's own cell, and the command would have given up
  *another* shard's orders. It has a test now.
- A node that was cut off said that all orders had stopped. It now says that it does not know, and gives no advice.
- On a telephone, the column of possible loss was off the screen.

## What remains

- Whether a keeper has room is known only for each cell's fullest log, so one full log counts against all the spans that its cell keeps.
  A keeper that has yet to begin its log counts as serving. `no_keeper` and `keeper_full` are exact, and are shown.
- The page does not show stock or carts a second. The status has neither.
- The page now asks for spans with each status. That has not been timed with 1,000 tables.
- A refused join token was tested against a stand-in for the node. Only Chromium was tried. `docs/console.png` shows the earlier layout.
