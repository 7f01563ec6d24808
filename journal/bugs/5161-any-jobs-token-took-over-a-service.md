# Any jobs token could take over a service

- Bug: records-11
- Status: fixed
- Found by: an independent review of the project's own records
- Test: `TestAWeakerTokenCannotStopAJobOrTakeItsName`

## How it showed

A token that was refused an update of an admin's service stopped it, and ran its own under the name. Lookups then led to its tasks.

## The cause

A stop carried no caller, and `Shard.Authorize` passed everything but a running service.

## The fix

`Authorize` has lost its exceptions. Every change to a name that the shard remembers, for a batch job too, takes the table rights of that job's tasks. Replays of requests that folder format 6 stored keep the old rule, since those were accepted.

## The cost

A weaker token waits up to a day to reuse a name. A stop between nodes has one more field.

## Other options, and what is left

Owners were considered, but replacing a service's token depends on another token's being able to update it. So a job with no tables is still open to every token with the role `jobs`, and a name is free once its job is forgotten.
