# One home for a name's spellings

- Date: 2027-01-10. Status: current.
- Problem: DNS ignores case, and `Shop` and `shop` have different homes. A team's submission asked every cell for namesakes ([bug 8707](bugs/8707-tokens-did-more-than-their-roles-say.md)).
  Two that came together both passed, as did one while the namesake's cells were silent. And each waited 2 s for any dead cell.

| Option | |
| --- | --- |
| Refuse capitals, or stop ignoring case | Programs that follow the manual break. |
| Refuse a team's new service while any cell is silent | One dead cell would stop every team. |
| Ask again after accepting, and stop the loser | Both can lose, and a stopped job hides the other from DNS for a day. |
| The older job answers in DNS | Every lookup must ask for namesakes, and callers still go astray while the older is silent. |
| Store each spelling in the shard of the name in lower case | Complete. But a submission then needs two homes and two standbys, and the rows need a bound, a release, and a migration of the jobs that exist. |
| **That shard's scheduler remembers the spellings** | Chosen. Submissions pass through it in turn, and every 10 s each cell tells it of the names that have capitals. |

A name in lower case, which is nearly every name, now asks only its own home, so a dead cell no longer delays it. For the first 20 s of a scheduler or a shard, every cell is asked as before.

## What remains

The memory is lost if that scheduler changes. A namesake whose cells are silent from before then is unknown to it, and so is a submission that was in flight. The stored option closes both, and is the one to try next.
The two new calls wait for protocol 15. An admin's submission with ports makes one call more.
