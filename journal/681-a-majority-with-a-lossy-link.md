# A majority that includes a lossy link

> **Superseded** by [1860](bugs/1860-a-lossy-link-stalls-the-majority-that-is-left.md), which mended the stall.

2027-01-01. Status: current. This is an investigation, and changes no code. The miss became the bug [review-1860](bugs/1860-a-lossy-link-stalls-the-majority-that-is-left.md), which has since been fixed.

```sh
cellstone dev up --detach --cells 1 --nodes 3 --batch 0
cellstone bench checkout --mode blocking --rate 1000 --items 10000 --duration 28s --out result.json &
sleep 3; cellstone dev slow east-1-n3 --loss 10%; sleep 5; cellstone dev kill east-1-n2; wait
```

## The problem

[652](652-a-newcomer-after-the-stall-work.md) saw stalls of 1.0 to 2.2 s when one of three nodes lost 10% of its packets and another was killed.
Promise P17 allows 300 ms. We suspected our own elections, because the two survivors keep timing each other out.

## What we found

We logged each gap between two frames from a peer, and compared the gaps with the ranges' stalls. Three runs shared a busy machine, which
matters little at this scale. In the 20 s after the kill, their longest stalls were 0.8, 1.4 and 1.6 s. These are some of them (*measured*).

| The link delivered nothing for, ms | A range that stalled at that moment took no write for, ms | Was a leader elected? |
| --- | --- | --- |
| 594 | 596 | No |
| 605 | 605 | No |
| 559 | 602 | Yes |
| 603 | 853 | Yes |
| 1,402 | 1,424 | Yes |

So most of a stall is the link's own silence, and an election usually adds little to it. One stall of 1.4 s began at the kill, and had no single
gap of over 280 ms. We did not trace it. An election and a first commit need several round trips, and each can lose 200 ms.

The injected loss follows TCP. The first loss of a packet is repaired at once, and the next ones wait for 200, 400 and 800 ms. With 10% loss, one packet in a
thousand therefore holds up its connection for 600 ms, and one in ten thousand for 1.4 s (*derived*). A loaded link sends hundreds each second.

## The options

| Option | | Why not |
| --- | --- | --- |
| Keep the leader while no other majority exists | *Not built* | It would save the elections, but the gaps alone are twice the limit. |
| Send each frame on several connections | *Not built* | It needs reordering and deduplication in the transport, for a double fault. |
| A shorter least retransmission timeout | *Not built* | It is a setting of the operator's kernel (`ip route ... rto_min`), which a local fleet cannot test. |
| **Keep it as a known miss** | | [sick-nodes.md](../docs/concepts/sick-nodes.md#limits) tells operators to mend or drain a sick node, although checkout looks well. |

We also saw that the lossy node calls itself well 5 s after the kill, because it then has only one link. That is now among the documented limits.
