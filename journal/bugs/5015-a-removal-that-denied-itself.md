# `node remove` denied its own removal (leads-9)

An independent test killed the controller while a removal was being synced. The node that served the command asked the next controller, was told `unknown_node`, and passed that on as exit code 1.

The command line already remembered that an attempt was in doubt, but the node's own retries did not. Every change that an operator asks of the controller now goes through `askForChange`,
which reports any failure after such an attempt as unknown. A removal takes `unknown_node` for success then, if the node was a member when it began.

The test is `TestAChangeWhoseAnswerWasLostIsNeverDenied`. The fix has no cost.
