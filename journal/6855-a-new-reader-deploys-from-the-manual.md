# A new reader deploys from the manual

The manual had just been halved, and nobody had followed it. Someone who had read no source did so: 19 processes on loopback addresses, with TLS, from the description in deploy.md.

`fleet up` took 16 s. A program written from carts.md then offered 20 durable carts a second while the first cell was killed and failed over. Three holds failed, 587 orders were acknowledged, and the stock matched them exactly.
The cell came back on the program from the unpacked Debian package, and the salvage, the failback and `inventory check` were clean. systemd and the copy over ssh were not tried.

| What stopped or misled the reader | Change |
| --- | --- |
| `fleet up` printed three addresses of one cell. When that cell died, the runbook's first command, `status`, got no answer. | It adds a node of each other cell. The first cell stays first, because new carts go there. |
| A hold in the dead cell said "the call was canceled", though its caller had canceled nothing. | It says that the cell does not answer. |
| A waiting node's log advised `cell init`, where the page says `fleet up`. | It names both. |
| `node run --help` gave some sizes two defaults, of which one was `0 B`. | That one is gone. |
| The failover promoted 7 spans and listed 5, and an idle stream's cut-off was 22 s before the kill. | recovery.md says why. |
| The runbook's steps left `unsalvaged` standing, and deploy.md did not say how to move its two folders. | Both pages say. |

The promises were also compared with their text at `82a0cdbc`, sentence by sentence. None had vanished, but some clauses had, and P12 had come to say that a job survives any restore of its home. Those are restored.

## What remains

Just after the failover exited 0, status said "Some keys are out of reach, in west-1" while that cell's new ranges were starting. Carts went on there, and the next status, 20 s later, was right.
The likely cause is that `verdict` counts the ranges of new standbys, which serve no key. That was not confirmed or fixed.
