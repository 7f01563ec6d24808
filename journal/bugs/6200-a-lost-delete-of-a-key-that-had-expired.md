# A lost delete of a key that had expired

- Bug: hasty-3. The check was wrong, and the product is unchanged.
- Tests: `TestHastyOperatorSeeds`, `TestStoryASalvageListsTheDeletesThatAHomeLostUnseen`

## The problem

In 4 of 500 new seeds, a restored home had lost a delete, the key was "present" at the end, and no salvage listed it. All four had the step that stops the directory, so we guessed at the marks.
That was wrong. The step matters only because it makes nearly all the deletes that a restore loses.

| Seed | The key's ttl ended at | The check ran at |
| --- | --- | --- |
| 8100102 | 82.5 s | 83.0 s |
| 8100172 | 101.0 s | 104.6 s |
| 8100257 | 67.3 s | 71.1 s |
| 8100294 | 131.0 s | 133.5 s |

Each key had expired before its salvage. The check read the home's stored rows, and an expired row stays stored for up to 10 s, until the sweep. No client can read it, so the salvage left it out, as the manual says.
The same run would have passed 10 s later.

## Options

| Option | Result |
| --- | --- |
| List the expired rows that the retired copy lacks | It would call every row that a sweep had removed deleted. |
| List those that the copy cannot have swept | The four seeds would pass, but the list would depend on when the home sweeps. Not built. |
| Keep an adopted home from sweeping until its salvage is forgotten | Its disk would fill for as long as an operator waits, to list deletes that change nothing. Not built. |
| **The check asks the home** | Chosen. |

A stored key now counts as absent only if it is past its expiry and the home answers a read with "not found". So every key that a client can read is still owed.
With a planted bug that leaves out every key with a ttl, 2 of the usual 16 seeds fail, and so does the story.

## What remains

After a restore, a key that came back and then expired or was deleted again leaves no trace, although clients may have read it meanwhile. To list it, a standby would have to log deletes for as long as any snapshot is kept.
