# After a lost answer, a call wrote twice, or said that it had changed nothing

- Bugs: api-7, api-12, api-8
- Status: fixed
- Found by: an independent test of the clients
- Tests: those of `lostanswers_test.go` and `TestSeeds` in `internal/lab/inventorysim`, and `TestAWriteThatMayHaveTakenEffectOutranksEveryRefusal` in `internal/transfer`
- Found by a random generator: yes, now. The seeds already lost answers, but checked only the stock. They now also count each call's writes.

## How it showed

- A hold of 5 lost its answer, and the shopper held 1. The first call then wrote again, so reads gave 5, 1, 5.
- An order lost its answer, and the shop canceled it. The call answered `cart_ended`, although its writes to the customer's keys stood.
- An import exited 3, "refused", after it had overwritten 37 of 60 keys. A `stock import` did so after it had stored its claim.

## The cause

Each let a later fact replace an earlier doubt. A final row shows that a write cannot land later, but not that it has not landed.
An import kept only its first failure, and the claim of a stock import kept no doubt at all.

## The fix

- A hold, like an update, leaves no sign once the cart has changed again. If such a write gets no answer, and the cart is then neither what it was nor what
  was written, the call ends as `unknown`. The seeds found three more ways to that wrong answer: the hold had expired, been canceled, or been placed with other lines.
- An order does leave a sign, which is the time of its call. A call that finds its own order canceled gives the answer that was lost. `unknown` would have been true too,
  but the repeat that it asks for gets `cart_ended`, so the caller would never have learned of the order.
- Among an import's failures, an unknown one outranks every refusal. The claim keeps its doubt as a change of stock does.

## The cost

A process does not read a cart before its first hold of it. If that write gets no answer and the cart already existed, the call is now `unknown`, where it used to try again by itself.
A repeat settles it. Calls that lose no answer do the same work as before.
