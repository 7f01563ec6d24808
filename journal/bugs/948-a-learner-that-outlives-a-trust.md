# A learner that outlived a trust differed from the trusted replicas

- Bug: review-948
- Status: fixed
- What happened: In one of 60 new seeds, two replicas of a range had different contents at the same log index after `node trust`.
- Test: `TestReplicasAgreeAfterATrustThatALearnerOutlives` in `internal/lab/sim`
- Found by a random generator: yes, by `TestGoingBackSeeds`, with seed 94538

## How it showed

An independent review of entry 890 met this failure. The simulation's observer said that range 4 differed at index 63.

## The cause

The check was wrong, and the nodes were right. In the trace, the learner applies entry 63 in term 3 at 5.62 s, and two voters lose their disks at 5.68 s. The third voter, whose log ends at 23, is trusted and leads from 8.919 s.
Its first message contradicts the learner, which erases its replica at once and acknowledges nothing. The learner takes a snapshot at 9.25 s. The trusted history reaches its own entry 63 at 11.7 s.

The observer forgets the cell when the disks are lost. But it then read the learner again, before the trust, and kept that state as the truth for index 63.

## The fix

The observer notes the term of each replica that is running when the disks are lost. It allows two states at one index only if one is such a replica's, from no later term, and the other is from a later trust epoch.
Every other pair is compared as before. Each seed now also fails if, at its end, a member of a trusted range has applied nothing from after the trust.

## The tests

The seed passed once other changes had reshuffled it, so the test is now a story with the same scene. It fails without the allowance.

## The cost

None.

## Review

An independent review saw the story fail without the allowance, and found the allowance narrow enough. It needs a replica that was running when the disks were lost, and it never excuses two states of one epoch.
