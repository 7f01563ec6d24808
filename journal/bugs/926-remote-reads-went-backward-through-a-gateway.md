# Remote reads went backward through one gateway

- Bug: clients-4
- Status: fixed
- What happened: while a standby was replaced by a slower one, one token read a count of 187 through a node, and another token then read 151 through the same node.
- Test: `TestRemoteReadsOfClientsThatShareWatermarksDoNotGoBackward` in `client`, and `TestForwardersShareTheirWatermarks` in `internal/server/node`
- Found by a random generator: no

## How it showed

An independent review read one counter with many tokens through one node of a fleet of real processes, and drained the standby's cell.

## The cause

A node has one Go client for each token, and closes it after an idle minute. Each had its own watermarks.

## The fix

All of a node's forwarders share one `client.Watermarks`, through the new field `Config.Watermarks`. It lasts as long as the node's process, so
a node that restarts begins again with none. [Entry 925](925-remote-reads-went-backward-for-one-client.md) describes the mechanism.

The review also suspected that writes with different tokens through one gateway may not keep their order, since the forwarders do not share their clocks. That is [entry 1520](1520-writes-through-one-gateway-lost-their-order.md).

## The tests

The client's test fails without the fix. The node's test checks that its forwarders' clients have the shared watermarks. They replace the script that was marked as an
expected failure, which had to catch one particular second. Run once more with the fix, that script read 76 at the old standby and then 79 at the new one.

## The cost

After a change of standby, every token's remote reads of the span wait until the new one has caught up. A node's remote reads share one lock. That was not measured.

## Review

An independent review found the new tests less strict than the script. The node's test looked only at the configuration, so it would have passed if a
forwarder had not been given the watermarks. It now checks the clients of two tokens, and a client that is opened again after an idle close.
No test sends these reads through a real node's gateway any longer.

A second independent review checked that rewrite of `TestForwardersShareTheirWatermarks`, by reading only. It is stricter than the test that it replaced.
If `newForwarders` made no shared watermarks, each client would make its own, so the new test fails wherever the old one did. It also fails if a client is opened without them, or if an
idle close drops them. It would pass if all the pointers were nil, which the client's defaults rule out, and a renamed field makes it panic and not pass.

The two Go tests together are still narrower than the script, which sent JSON through a real node. The node makes its clients in one place, for every protocol, so reading shows no path that they miss.
