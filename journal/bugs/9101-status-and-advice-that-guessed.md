# Status, errors and advice that guessed

- Bugs: ops-5, fleetrec-7, user-6, user-7, ops-6
- Status: fixed
- Found by: independent tests of the operator's tools, of fleets, and of the manual

Each of these worked out an answer from something beside the thing that knew it.

| Bug | How it showed | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| ops-5 | Status was healthy while an interrupted repair kept every shard closed. | Status took a shard for open unless a failover could have closed it. A lone cell asked none. | Each cell's own status asks the shards that it is home to. The fleet's joins those answers, and the verdict, the problem, the alert and the console all come from that list. | `TestStatusNamesTheShardsOfAnUnfinishedRepair` |
| fleetrec-7 | One answer called a new standby `damaged`. A failover could be refused for it. | The cell had answered just before its backfill ended, and was judged by the map from just after. | A cell that has gained a standby since it was asked is asked again. After three tries its streams count as unknown. A span manager also no longer lets an older round of reports replace a newer one. | `TestNoAnswerCallsAStandbyDamagedBecauseItsBackfillEndedMeanwhile` |
| user-6 | A durable shard's error advised `--accept-loss` 0.3 s before it opened. | The caller cannot know what a shard waits for. | A durable shard's error advises nothing, and points to status, which asks the shard's keeper. | `TestADurableShardsErrorLeavesTheAdviceToStatus` |
| user-7 | A drain said that a machine's first node could be stopped, while its second held every range. | The drain looked at one node. | The controller refuses to drain the first node before the others, or to remove it before them while it is up. The command also waits for their replicas. | `TestAMachinesFirstNodeLeavesLast` |
| ops-6 | The shards of a cell that only a backup had could not be reopened. | The name was looked up among the fleet's cells. | It is looked up in the inventory's layout too. | `TestTheShardsOfACellThatOnlyABackupHadCanBeReopened` |

A reshuffled seed of `TestStoryAShardThatRestartedWithoutItsStandbyReopensOnceThatIsBack` showed one more. If a leader moved just before an adoption, status said that a shard waited for a keeper which was up.
Its log was compared only once the standby was back. It is now compared at once.

## Options

For ops-5, the node that is asked could have asked every shard itself. In 27 cells that is a connection to a hundred other nodes for each status, which is how storms of handshakes begin.

For fleetrec-7, judging by the older map is no better, since a cell can as well answer by the newer one. Nor may a report's older revision excuse it: that is just what a restored standby shows.

## The cost

A cell's status makes one read in each of its shards, beside its other questions. It waits up to 0.8 s for a shard that has no leader.
