# Path checks filled a narrow link

- Found by: an independent check of the clients' record, as a lead
- Test: `TestPathChecksLeaveASaturatedLinkToTheCommands`

## How it showed

Two cells restarted behind a link of 300 kbit/s, and their spans stayed closed for a minute. Each waited for the other to compare its copy.

## The cause

We first suspected that comparisons queued behind the streams' backlog. But it needs no backlog and no load, only TLS.

A node that is 400 ms overdue has its path checked, with a direct dial and up to three through relays. On a saturated link every node is overdue, and each dial is a handshake of a few KB.
The handshakes shared the link, so hardly any ended within its 5 s. A check that fails is repeated after a second, and so they kept the link full by themselves. The connections that carried commands timed out among them.

## The fix

A node checks at most two nodes of a cell at once. Once a dial has taken a second, it makes one check at a time, 5 s apart, and gives its dials longer. So a slow direct dial usually ends before any relay is tried.

A connection's own dial now has 10 s. At first it had that long only after a slow dial had succeeded. The new test then failed in 5 runs of 10, because the first dials could all time out together. The table is from that first version.

| An idle fleet of two cells, 150 kbit/s, one run each | Before | After |
| --- | --- | --- |
| Every key took a write after | Not within 50 s | 17 s |
| Handshakes of checks that timed out | 162 | 0 |

## The cost

A cut is found later: by up to 5 s if two other nodes of that cell have just gone silent, and by up to about 30 s on a link where a dial takes over a second.
