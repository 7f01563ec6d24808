# Two teams could get one DNS name, and two cells one quota

- Bugs: what the fixes of tasks-19 had left, and known-26
- Status: known-26 is fixed. A corner of tasks-19 is open, and marked.
- Found by: an independent test of those fixes, and a reading of the project's records
- Tests: `TestATeamCannotTakeAServicesCallersByAnotherCase` in `cmd/cellstone`; `TestANamesakeIsKnownWhileItsCellIsSilent` and `TestAQuotaHoldsThoughTheOnlyCellThatHearsBothBiddersGetsANewScheduler` in `internal/jobs/scheduler`

**tasks-19.** Names that differ only in case were both accepted if they came together, or if the first one's cells were silent. No one place saw both. [Entry 9304](../9304-one-home-for-a-names-spellings.md) has the fix, and what remains.

**known-26.** Two cells could not reach each other, and the third, which had noted the first one's claim, elected a new scheduler. Within half a second the second cell started four tasks where one was left of the quota.
Claims were only in memory. A scheduler now stores a claim that has grown before it answers the bid. The other way was for a new one to abstain for 5 s, which lost tasks cannot spare, and which fails if the silent cell stays so.

That costs one write of the metadata range in each other cell for a bid that grows. It is behind protocol 15. Above 5,000 claims in all, counted by cell and team, none is stored, and the bug is back.
