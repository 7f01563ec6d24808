# A client kept its routes from before an adoption

**Bug:** porter-1, found by an independent test of the operator's tools.

**How it showed.** Ten seconds after `cell adopt` had exited 0, a node of another cell refused the adopted keys as `no_quorum`, for 5 s from its first call.

**Cause.** The client in that node had a route from a term that the restore had undone. It takes an earlier term only after a range has failed for 5 s. An adoption keeps the copy, so nothing else dropped the route.

**Fix.** When a span's epoch rises and its home's copy stays the same, the client forgets its routes within that span. The Go clients of earlier releases still take the 5 s.

**Test.** `TestAnAdoptedHomeIsFoundAtOnce`, whose first call took 5.05 s before.

**Cost.** One more lookup of each such range.
