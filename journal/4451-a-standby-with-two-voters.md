# A standby with two voters

## The problem
A cell with one of its three domains dead placed no new range. After another cell's failover, spans then had no standby, and jobs were refused ([4082](4082-the-festival-to-scale.md)).

| Option | Verdict |
| --- | --- |
| Put the third replica on a dead node | It would never start. An empty replica may be one that lost its disk, so a new range must hear from all its nodes. |
| Put two replicas in one domain | That domain would hold a majority. |
| Accept jobs with no standby | It weakens a promise, and does nothing for tables. |
| **Start with two voters, and add the third when a domain is live** | Chosen. Both store every write, as in a range of three that has lost one. The plan already grows the ranges of altered tables, and of jobs. |

Only a span with no standby, or whose standby's cell was failed over, gets such a copy. A drain or a rebalancing must not give up three good replicas for two.
A new table's first try does not get one either, since its second may find a cell that is whole.

## The cost
- The directory does not know that a cell lacks a domain. After a failover it may now keep a standby there, where it used to try another cell after 15 s.
- Such a copy has only as many ranges as its home, and not one for each copyset.
- **A table with five replicas still waits,** so festival-4082 stays open for those. It would need four voters, two in each domain, which placement's limit for a domain does not allow.

## Tests
`TestACellWithOneOfThreeDomainsDeadPlacesANewCopy` has lost its mark, with the same scene and check. The mark is now on `TestACellWithOneOfThreeDomainsDeadPlacesACopyWithFiveReplicas`.
`TestStoryACellWithADeadDomainStandsByAfterAFailover` plays the failover, a new job and the domain's return.

On real processes, the festival's scene `lost-cell` passed at the seed that had found this, with a storage node of a cell of three killed first. That was one run of an altered drill. The drill itself still kills only batch machines there.

## An independent review

It found no lost write. A power cut of both voters, and one old disk, are survived in the simulation. An empty disk is not: the standbys had not regained three voters two minutes after the domain returned. That is the known bug review-4451.
A drain also promoted four such standbys, so the rule above holds only for placing a copy. We kept the change, because without it those spans have no standby at all. Restores of a whole cell, and a failover onto two voters, were not tried.
