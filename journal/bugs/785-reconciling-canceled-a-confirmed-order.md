# The runbook canceled an order that the new home had confirmed

- Bug: operations-3
- Status: fixed
- What happened: The runbook's procedure for salvaged orders canceled, in silence, an order that its shopper had placed again since the failover.
- Test: `TestTheRunbookReconcilesSalvagedOrders` in `cmd/cellstone`
- Found by a random generator: no

## How it showed

In a cell's last second, order A took the last mug, and order B was canceled as sold out. The failover dropped both. Shopper B repeated the request,
and the new home confirmed it. An independent review then ran the runbook's text, which deleted B and printed nothing about it.

## The cause

The procedure went by the dropped record alone. It canceled by placing the order and then deleting it, whatever the order had become.

## The fix

The procedure never calls the shop's DELETE. It writes a cancellation only over an order that is absent or pending, with a condition, and prints
every order whose state differs from what its shopper was told. Reading the order first and deleting it afterwards would have left a race with the shopper.
An order that its shopper had canceled, and that the fleet has as confirmed, is now printed for a person too, because nothing shows which answer came last.

Two smaller faults went with it. A confirmed order whose reservation had been released passed as having stock, and a dropped key that is not UTF-8
stopped `jq` before it had named every order.

## The tests

The test takes the script from docs/operations/runbook.md, and runs it twice against the example shop and a real cell, with ten orders in different states.
Its list of dropped writes is made by hand. `TestSalvageForgetsOnlyWhatItHasWrittenOut` runs the section's other two scripts after a real failover.

## The cost

A dropped cancellation of a confirmed order now needs a person.

## Review

An independent review read the change, and ran the script that first showed the bug, which now passes. It found nothing to change.
