# Certificates before the time is known

> **Superseded in part.** [821](bugs/821-an-expired-certificate-at-a-nodes-start.md) replaced the rule for accepting certificates.

2027-01-01. Status: current, but [821](bugs/821-an-expired-certificate-at-a-nodes-start.md) replaces the rule for accepting certificates.

```
go test ./internal/server/node -run 'WrongClock|ExpiredCertificate'
go test ./internal/auth/credentials
```

## The problem

Entry [540](540-a-time-that-a-majority-agrees-on.md) has nodes check certificates by the cell time, which covers a clock that steps. But a
node that *starts* with a wrong clock gets the cell time from its peers, over TLS. Reading the code showed three harms:

1. A year out either way, the node refuses every peer's certificate, so it never learns the time. With one other node dead, its ranges stop.
2. A signer whose clock is ahead finds its own certificate expired, and signs a new one that begins next year. Nobody accepts it, and it is
   not due for renewal, so the signer stays locked out after its clock is fixed.
3. That signer gives such certificates to other nodes, which then cannot even ask for another.

## How others solve it

Network Time Security has the same circle. [RFC 8915, section 8.5](https://www.rfc-editor.org/rfc/rfc8915#section-8.5) suggests keeping
the last known time on disk, and refusing certificates that had expired by then. chrony has `nocerttimecheck`, which skips the check of
dates for the first few updates of the clock.

## The options

| Option | | Result |
| --- | --- | --- |
| Stay down until the clock is right | derived | It is the simplest, and makes a wrong clock cost a node. It does not cure 2 or 3. |
| Never check dates between nodes | not built | A stolen certificate would be good for ever, unless its node was removed. |
| Ask for the time without TLS | not built | Anyone on the network could then move a range's time. |
| Store the cell time on disk | not built | It gives a lower bound, as the node's own certificate already does, and needs a new file. |
| **Be lenient only until the time is agreed** | measured | Chosen. A signer and another node each rejoin with a clock a year ahead, and a year behind. |

## The rules

```
start --> own certificate seems expired? --> ask a peer; go on if it accepts the certificate
      --> accept a peer's certificate unless it expired before ours became valid
      --> first heartbeats: the time is agreed --> check dates strictly, and replace a provisional certificate
```

A signer that must sign for itself before then makes a *provisional* certificate. It is valid from the authority's own beginning until the
later of the old certificate's end and a lifetime from now. For harm 3, the node that asks refuses a certificate that is not valid by its
own time, and asks the next signer. That is one check, and it covers every reason for which a signer's time could be wrong.

## What it costs

For the first round trips after a start, or for as long as it can reach no peer, a node accepts a certificate that expired within about the
last 30 days. A signer with a provisional certificate accepts one of any age. Such a connection is not closed afterwards. Removal does not
depend on dates, so the way to shut out a stolen certificate is still `node remove`. A cell whose metadata range has one voter has nobody
to agree with, and is always strict.

A node that joins for the first time has no certificate to reason from. It waits until its clock is right.
