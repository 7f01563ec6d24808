# Tests that passed by the luck of their seeds

An independent review ran the simulation's tests on other seeds, and found several that an unrelated change of timing could fail.
Nearly every fix changes the timing, so these came first. No seed and no limit was changed.

| Test | How often it failed | What was wrong | What was done |
| --- | --- | --- | --- |
| `TestSeeds` | In 4 of 16 series of 36 seeds | The test. It demands a split by size, and left it to a draw of 10% whether any range grew that large. | Every twelfth seed has large values and a small limit. The four series (from 7000109, 7000145, 7000289 and 7000433) now pass. |
| `TestStoryABackfillFinishesUnderSteadyWritesWithLittleMemory` | On about half of all seeds | The product | The bugs cells-6 and cells-7 are fixed. |
| `TestStoryAFailoverNamesANewHomeThatDoesNotServe` | On 5 of 82 seeds | The product | See [851](bugs/851-a-new-home-that-was-named-as-closed.md). |
| `TestStoryEntriesForALeadersStuckStoreAreBoundedAcrossRanges` | On 5 of 583 seeds | The simulation. Its comparison of replicas flushed a store that the story had slowed, and so undid the scene. | The comparison spares a slowed store, as it already spared a hung one. |
| `TestStoryAStreamWaitsForATableThatItHasNotHeardOf` | On 1 of 32 seeds | The story. Its client took routes from a random cell, and one cell was kept from learning the route. | The client asks the span's home. |
| Two tests of package `sickness` | On 16 and 4 of 40 seeds | Partly the product | See [852](bugs/852-packet-loss-that-begins-everywhere.md). Their draws depend on no other package. |

The review also showed that the two changed stories are as strict as before: each still fails when the mechanism that it tests is taken out.

`TestRandomSeedsCatchEveryPlantedBug/no-fence` is unchanged. It demands "two homes" in 3 of 8 failures, which a harmless change
fails with a chance of 1.3% (*derived*, from the measured share of 69%). The smallest demand on 24 failures that is as strict at
every share up to 53% is 11. That fails by chance 0.5% of the time, and takes three times as long, so we did not take it.

## `call_hung` and `checkout_unverified`

[595](595-the-promises-on-separate-machines.md) saw these two findings in `split-brain` on a starved machine, and could not explain them.
We ran five fleets at once on four cores that other work also used, with the two seeds of that entry and three more. Four failed with
`checkout_unverified` and `no_progress`, and two of those with `call_hung` as well, for calls of up to 48 s. The fifth had found nothing when we stopped it.

- `checkout_unverified` means that writes had no answer two minutes after the load ended. The fleets were completing 1 to 3 writes a second, and in one
  even a status took over two minutes. No check found a wrong answer.
- For `call_hung`, we gave each call a control: a timer of the same length that only noted when it ran. We then confined two fleets to one core. Of the 48 calls through the Go client
  that took over 5 s longer than their timeout, 39 returned before their control had run at all. A dump of the goroutines showed over
  1,100 that were ready to run, and the Go client's calls waiting in the `select` that their deadline ends.

So the recorder's own process does not get to run its timers. The drill's load arrives at a fixed rate, and each request is a goroutine, so a starved recorder
falls ever further behind. This second experiment reached delays of 9 s, and not the 31 s that the check needs, so it shows the mechanism but does not repeat the finding.
The checks are unchanged. `scripts/test` gives the drills the machine to themselves.

## How long the quick tests take

With the fixes up to entry 2101, `scripts/test quick -count=1` took 152 s on 6 cores, in one run. That misses its aim of two minutes. The simulation's package took 132 s of it.
