# Writes through one gateway lost their order between tokens

- Bug: review-1520
- Status: fixed
- What happened: A write that was sent through a node after another token's write had been acknowledged there could get the lower version, so a standby could show it without the earlier one.
- Test: `TestWritesOfClientsThatShareWatermarksKeepTheirOrder` in `client`
- Found by a random generator: no

## How it showed

[The API](../../docs/applications/api.md#homes-and-standbys) promises that order for one node's gateway. [Entry 926](926-remote-reads-went-backward-through-a-gateway.md) suspected that it did not hold.
An independent review set one node's clock in each of two cells 80 ms ahead, which is within what a cell tolerates, and sent 1,500 writes in turn through one node, each with one of two tokens.
Four got a version below that of the write before them in the same cell. A standby shows writes by their versions. No remote read was caught in the gap.

## The cause

A Go client orders its writes by sending each cell the highest clock that it has had from that cell. A node has one client for each token, and closes it after an idle minute. Each had its own clocks.

## The fix

The clocks are now part of `client.Watermarks`, which all of a node's forwarders share. A clock is signed by its cell, so one token cannot use this to move another's.

## The tests

The client's test fails without the fix, and `TestForwardersShareTheirWatermarks` shows that a node shares the value. With the fix, three more runs of the case above had no such write among 4,500.

## The cost

All of a node's forwarders update one atomic pointer for each cell. That was not measured. A node that restarts begins again with no clocks, as a new Go client does.

## Review

An independent review saw the test fail without the fix, and checked the rest by reading. A caller cannot put a value into the shared clock: it is raised only by a home's signed answer,
a caller's own watermark is only compared with an answer, and the correction for a machine's wrong clock is not shared. A restored cell keeps its ID and its secret, so it accepts the clock from before the restore,
and its ranges move up to it. That hides no loss, which is found by marks that only pulls raise.

It found one more cost. A clock that once ran far ahead now stays with a node until that restarts, and not only until a token is idle, and reaches every range of the cell that is written through the node.
