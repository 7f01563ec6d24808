# Range IDs were given out twice after a trust of the metadata range

- Bug: review-1409
- Status: fixed
- What happened: A trusted map gave out IDs under which a missing node still had replicas, or any node had tombstones.
- Test: `TestATrustedMetadataRangeGivesOutNoIDThatAMissingNodeMayHave` in `internal/control/controller`
- Found by a random generator: no

## How it showed

[1400](1400-the-map-missed-a-split-too.md) left this case to an operator, and status did not show it. An independent review read that it could do worse. Messages, logs and tombstones name a range by its ID alone,
so a node could take the entries of the new range for those of the lost one, or tell its replicas that they had been dropped. That harm was not run.

## The cause

The controller skipped only the IDs of replicas that had been reported.

## The fix

The write that records a trust of the metadata range also raises the last ID to 100,000 times the trust's epoch, which is drawn from the clock. That replaces the skipping. The test fails without the fix.

## The cost

After such a trust, new ranges have IDs of 15 digits, which take some six more bytes in a message.

## Review

An independent review read where range IDs are encoded, stored, converted and shown. They are 64-bit words or varints, nothing is indexed by them, and they stay below 2^53 for JSON and the console. It ran no fleet with such IDs.
A table that is created before the controller has recorded the trust could still get an old ID. That is fixed in [1742](1742-a-table-got-old-range-ids-before-a-trust-was-recorded.md).
