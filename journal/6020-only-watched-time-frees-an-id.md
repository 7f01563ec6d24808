# Only watched time frees a caller's own request id (losses-1, losses-4)

## The problem

A unit of stock was taken with an own id. The cell restarted with its clocks a day ahead, they were put right, and a repeat 4 s after the first try took a second unit.
It was enough that the standby's cell did so, if a drain followed. An independent test showed both on real processes. Both were regressions of [5010](5010-own-request-ids.md),
whose records expired by the range's time less the steps that a leader had seen. No leader sees a step that happens during an outage.

## What cannot be known

A cell that starts a day ahead sees what it would after a day's outage. In the first case the request is a repeat, and applying it is wrong. In the second it may be
the daily use of the id, and answering it as a duplicate is wrong. Only a refusal is right in both.

## The rule

A record has two ends. It *expires* after 13 hours of watched time, which monotonic clocks measure, and only that frees the id. It *lapses* 13 hours later by the date.
Between the two, a request with that id is answered `request_id_too_old`, whose outcome is unknown, and nothing is applied. The date is the cell time, which goes back when the
clocks are put right, and so the first answer returns then. The ring of slots turns by watched time too: four starts that were each 6.5 hours ahead would have emptied it.

| Option | Why it won or lost |
| --- | --- |
| Watched time alone | After an outage of 11 hours, the daily use of an id is acknowledged and not applied. That was 5010's objection, and it stands. |
| Keep the record as it was, and note the last outage in the range | A standby that is backfilled later does not know of the outage, and a second short one would put newer ids in doubt. |
| Lapse by the range's time | That never goes back, so the repeat would be refused for 13 hours after the clocks were put right. |
| Count only what a leader watches | Every election of a quiet range would lose up to an hour. A follower has watched too: a new leader adds the time for which its process has had the last entry. |
| Count an outage if another cell confirms the date | It would spare a fleet some refusals after an outage of over 10 hours, and two wrong cells would free ids again. Not built. |
| **Two ends in the record** | Chosen. |

A stream now carries the watched time that a record has left. It used to carry a date in the receiver's cell time, and a step of that cell between the pull and the apply shortened it.

## What we nearly missed

A large answer has a whole record and a short one, and equal expiries said that they were from one write. Once expiries are relative, two pages of a backfill give them
different ones, and the short record won. They are now matched by their dates. `TestAStandbyPrefersAWholeAnswerToAShortOneThatCameLater` has the case.

## Cost

- Each record of an own id has 8 more bytes, and an entry of a range that holds any has a few more. Ranges with no own ids store what they did.
- A quiet range that holds own ids makes one entry an hour, until its slots are empty. `TestALargeAnswerLeavesOnlyAShortRecord` demanded none, and now allows those.
- A restart of all of a range's nodes loses its outage and up to an hour. An id is refused for that long after its 13 hours.
- A home encodes again each entry with own ids that it sends to a standby. It had parsed it already. Speed was not measured.
- Records that folder format 8 stored have one date for both ends. One that a start had already aged is not brought back.
