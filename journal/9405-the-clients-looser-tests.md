# The client's looser tests, read again

- Date: 2027-01-10. Status: current.

[8201](8201-a-window-and-a-forecast.md) changed four tests of `a70e083e`. Someone who did not write that change has compared each with its old form.

| Old test | Finding |
| --- | --- |
| `TestAnOverloadedRangeUsesUpNoOtherRangesBudget` | Only renamed, to `TestAnOverloadedRangeFailsNoCallOfAnother`. |
| `TestTheBacklogOfALeaderChangeCostsNoBudget` | Only renamed, to `TestTheBacklogOfALeaderChangeFailsNoCall`. Its constant has the same value. |
| `…StopsReading…` | Its case of 1 s has the old scene and the old bound. The old test demanded that of calls with 10 s, after 200 ms of trouble. That is [surge-6](bugs/8204-refused-checkouts-fail-a-bulk-load.md): a bulk load was refused at 1,024 unsent calls. |
| `TestCongestedRangesShareOneLimit` | It allowed 20,480 calls at 60,000 a second, so it demanded the refusal of calls that would wait a third of their deadline. That is [surge-4](bugs/8203-a-stall-starts-a-storm-of-refusals.md): a stall of 280 ms at 107,000 writes a second leaves 60,000 calls, which all have time. |

The last one's replacement allows 45,000. We tightened that to 40,000, after one run in which the client kept 38,426, and the next full run of the tests failed.
In 48 runs with the race detector the client kept 37,306 to 41,001, so the bound is 45,000 again. The test also demands that no call times out, which the old one did not.
