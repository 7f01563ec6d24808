# A stopped node was called stuck

- Bug: public-6
- Status: fixed
- Found by: an independent test of the public interfaces
- Tests: The end of the controller's story `cut_from_controller`

## How it showed

The test stopped a node with SIGTERM. Status said that it was running, but stuck, for as long as it was down.

## The cause

The node's shutdown cut its last report short, and that was sent as a hang. The controller kept the word until the next report, so a stuck node that was then killed was called running for ever too.

## The fix

A stopping node sends no such report, and status shows the word only while it is as fresh as any other report must be. A node that the controller told to stop keeps its problem, which has the steps for its operator, but is no longer said to be running.

## The cost

None.
