# Standard names in place of private words

The source had its own words for ordinary things. Twenty of them occurred over 3,000 times, and an independent review could not follow 14 of 60 sampled comments without the glossary.

| Earlier entries say | It is now |
| --- | --- |
| steward | cell controller (`controller.Runner`) |
| cell group | metadata range |
| chief | cell leader |
| envoy | span manager |
| liaison, courier, desk | actor host, range client, actor loop or receiver set |
| warden, papers | credential manager, credentials |
| tenant | node agent |
| docket, clerk, parcel | job shard, shard writer, handoff (in the range client, a call) |
| heir | new home |
| remnant, wreck | retired copy, retired part |
| seed, seeding | backfill |
| outbox | backlog (a connection's queue of frames is still an outbox) |
| census, herald | epoch sum (in the admin server, a fleet view), join barrier |
| straddle | boundary entry |
| petition, brief | renewal request, node sync |
| tenure | leadership (`replica.leaderState`) |
| survey | status report, or poll |
| audit, beat | consistency check, heartbeat |
| door | listener; in admission, a shedder |
| hall, visitor | connection limiter, tracked connection |
| mood | load level |

Stored names, documented commands, flags, error codes, JSON fields and the drills' scenes keep their spelling: `{docket-N}`, `remnants`, `heirs`, `no_steward`, `--audit-every` and `crash/steward`.

## How

| Option | Why it was or was not taken |
| --- | --- |
| Rename by hand, one package at a time | Every open change would conflict with it, for days. |
| Replace text | One word had several meanings, and a new name can capture another variable and still compile. |
| **A throwaway program that renames by declaration** | Taken. It could be replayed on any commit, and so ran when nothing else was open. |

The program chose each new name by the package that declares the identifier. It then checked that every identifier in the tree refers to the same declaration as before, and it listed each renamed field
without a JSON tag. One of those, in the generator of the released fixtures, read a stored name and got a tag. Comments and messages were changed word for word, and only a sample was read.

## Wrong guesses

- We expected the new names to be free. `Outbox` became `Backlog` beside a method of that name, which is now `BacklogSize`.
- Some of the words are also verbs, and a rule that looked for an article before them took most nouns for verbs. The few verbs were listed instead.

Other private words remain, such as ledger, draft, duty, stage and globe.
