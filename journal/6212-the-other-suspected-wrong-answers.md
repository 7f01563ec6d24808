# The other suspected wrong answers

## A retry after a restore

[6011](6011-own-ids-in-backups.md) left out two kinds of request id, and a retry of either was applied again.

**Dated ids.** Their records would be most of a busy fleet's backup. But a range already has a date up to which it has dropped records, and answers `request_id_too_old` up to there. A restore now raises that date in every range, also in those that get no row.

| The date | |
| --- | --- |
| The cut | A client's clock may be a minute ahead, so an id from before the cut can have a later date. It is used only for older backups. |
| The cut plus a minute | A quick restore would refuse honest ids. |
| **The latest date that any range had seen when it passed the cut** | Chosen. It is one field of the manifest. |

A retry of a write that came just after the cut may be answered unknown too, where it used to be applied.

**Own ids of shared tables.** A record did not say which table of its group it was for.

| Option | |
| --- | --- |
| Give all of a group's records to each of its tables | A group of 1,000 tables that is restored into a lone cell would have each record 1,000 times. With `--table`, a live neighbor would get records of writes that it lacks. |
| **The record has the hash of its table's name** | Chosen. It takes 8 bytes, only in shared tables. |

A fingerprint covers the stored keys, so it cannot match once a table changes its kind or a shared one its name. Such a record is loaded as lapsed, and a repeat is answered unknown. To load it as it is would refuse the repeat of an applied write as `request_id_reused`.
Inventories were said to forget their ids too. They never did, because they keep them in rows.

## A drop that races a restore

A fleet's drop already named the restores that it had seen. A lone cell's checked a row, and then asked the controller. To move the claim into the cell's map would have needed a migration, and a read that a deposed controller cannot answer.
So the row stays, a restore raises a count in the map after it has written the row, and a drop names the count from before its check.

## A token that is already revoked

A task's node and its scheduler can both miss a `token revoke --job`. The operator's next step is to run the job again, so `job run` and `job scale` now carry the count of revocations, as orders and handoffs did.
What is left is a run that no informed party had a hand in. Those nodes cannot tell it from a run that began just before the revocation, whose token must end. That is a refusal, and the command names them as `unreached`.

| Option | Why it lost |
| --- | --- |
| Ask another cell before each token is made | It adds a round trip between regions to every start, and does nothing while the cut lasts. |
| Restart a run whose token was revoked late | It would kill tasks that never use their token. |

## Two more that were real

- A span that had lost its standby under folder format 7 ignored its lag limit ([5614](5614-independent-tests-of-155ceeb7-and-the-next-fixes.md)). The directory now sets the wait whenever a failed cell that could hold the standby has not been forgotten.
- `import` judged expiries by its own clock. If that was ahead it skipped a live row, and if behind it replaced a live key with an expired row. It now goes by the time that the nodes state.

## Those that are no wrong answer

| Suspect | Why |
| --- | --- |
| A gRPC add with no amount adds 0 | On the wire it is an add of 0, which `8defe093` allows, and the answer is the true sum. To refuse it would break every program whose amount can be 0. With a bound, where it would commit an order with no stock, it is refused. |
| Remote reads by separate commands go backward | Each states its true watermark and lag. A replaced standby that is cut off cannot know of a later read elsewhere, and must serve. Only the caller can, by `--min-watermark`. |
| A scan takes the cursor of another fleet's table | A cursor is a place in an order that every fleet shares, so the scan lists just the keys after it. |
| A gateway's feed starves a far cell | That part's cursor does not move, so its changes are late. If they outlive the retention, the reader gets a notice. |
| A cancel that did not wait is dropped, or was read before its standby had it | It is an ordinary write, within the loss that the operator accepted. |
| An operator vouches for both cells that stored a shared table | The rows stay, and return under its name. To overrule a live cell is among the assumptions. |

These six were read, and not run.

## What remains

- A crash while `export` copies its draft over a file that it cannot rename into place can spoil that file. The command has then not exited 0.
