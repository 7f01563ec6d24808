# What a null, a zero or an absent field means in a request

## The problem

A JSON add with `"by": null`, which is how JavaScript sends NaN, was answered as applied, so an order committed with no stock. A null `min` was already refused, from a list of three names.
Going through the fields showed that the protocols disagreed elsewhere too. A ttl of zero was refused by the command line and Redis, and meant "never" in Go, gRPC and JSON. A check
without a condition was refused in gRPC, and always held in Go. In the admin API, `"dry_run": null` made a failover real, and `scale-job` without a count stopped every task.

## Options

| For JSON's null | |
| --- | --- |
| Add `by` to the list of refused names | The next field would be forgotten in the same way. |
| Refuse every null | It breaks the natural loop over a scan, which begins with `after` null, for no gain. |
| **Refuse every null but those of a short list** | Chosen. A new field is refused until somebody decides otherwise, and a test walks the descriptors. |

| For gRPC's amount, where proto3 sends nothing for 0 | |
| --- | --- |
| Make `by` optional, and refuse it when absent | This was the first plan. It changes the generated Go type, so programs stop compiling, and a released stub could no longer add 0 to create a counter or to renew a ttl. |
| Leave it | Python's `by=None` would commit the same empty order. |
| **Refuse 0 only beside a min or a max** | Chosen. That is the case in which "applied" tells the caller that stock was taken. A test of a bound can be written as two adds. |

The admin API is also spoken by nodes, whose encoder sends null for a nil list or pointer. So its reader compares the JSON with the Go type, and allows a null only where that encoder could have sent one.

## What still differs

An empty `table`, `request_id` or `cell`, and a `limit` of 0, mean "none" in gRPC and JSON, because proto3 cannot say otherwise, and generated JSON clients send them so. The command line refuses empty flags.
A gRPC add with no amount and no guard adds 0.
