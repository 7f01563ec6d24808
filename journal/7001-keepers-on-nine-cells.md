# Keepers on nine cells

[6830](6830-checkout-after-a-failover.md)'s one attempt at `drill keepers --cells 9` failed with `no_progress`, on a host with a load of 150 to 200. We ran each scene once at `6260a75f`, on a virtual machine of 32 cores that ran nothing else.
**The fleet settled in all six runs,** in 23 to 25 s, and once in 55 s. So we changed nothing for that, and suppose that the first attempt lacked CPU.

That machine was not quiet either. The last column is the share of its cores' time for which they waited for the host.

| Scene | Target | Measured | Verdict | Withheld |
| --- | --- | --- | --- | --- |
| `no-fault` | p99 of a durable `Place` 250 ms | 2,000 ms, which is the callers' limit. There were 273 elections. | **Missed** | 49% |
| `killed` | 99% of checkouts in the worst 5 s; no waiting write fails, or takes over 1 s | 99.85%; one failed; 2.0 s | Met; **missed; missed** | 36% |
| `paused` | The same | 100%; none; 0.59 s | Met | 13% |
| `cut-off` | The same | 100%; none; 1.4 s | Met; met; **missed** | 24% |
| `one-link` | 99% | 100% | Met | 18% |
| `lost-region` | Its carts and waiting writes work within 13 s | 10.9 s | Met | 15% |

No run had a wrong answer or a lost write. They read back 76,652 checkouts.

The three scenes that missed a target are the three from which the host withheld most, and each had about a hundred elections or more. That suggests the cause, and does not prove it. They were not repeated.
`keeper-dies` and `full-keeper` were not run on nine cells. Nor were the times measured for a crash beside a dead node, or for a power cut under the standing word.
