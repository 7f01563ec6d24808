# cell init ran before the old cell had called

- Bug: review-877
- Status: fixed
- What happened: Wiped nodes founded a second cell, although the rest of their cell was up and could reach them.
- Test: `TestInitFoundsNoCellOnAWipedNodeThatItsCellIsLookingFor` in `internal/control/membership`
- Found by a random generator: no

## How it showed

An independent review drained and wiped the first three nodes of six, which were everybody's `--join` addresses, as `docs/operations/deploy.md` has it. It started them and ran `cell init`
at once, as a provisioning script would. They founded a second cell, through which all eight keys read as missing.

## The cause

Such a node learns of its cell only when a member calls it. The cell controller called silent nodes every 3 s, and the command came first.

## The fix

The controller calls them every half second, and a node founds no cell in its first 1.5 s. The command waits for that. Both times follow `--report-interval`.

No fix is possible if no member's call arrives. The node then has an empty folder, the same flags and the same answers as on the day of the first founding, so any rule that
refuses now would have refused then. That is so behind a cut, and can be so when more than eight nodes are silent, since the controller calls eight at a time. `docs/promises/README.md` states this assumption.

## The tests

The test above. With real processes over TLS, the three nodes went back into their cell in three tries of three.

## The cost

Founding a cell takes up to 1.5 s longer. The controller makes up to 16 small calls a second while nodes are silent.

## Review

A second independent review read the fix and found no fault within the stated assumption. No existing check was changed. The test passes with the race detector, and new cells of
real processes were founded as usual. The run with wiped real nodes was not repeated.
