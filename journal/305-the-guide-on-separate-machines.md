# The deployment guide, on separate machines

We followed [the guide](../docs/operations/deploy.md) on thirteen machines, with TLS and host names: first the fleet of three cells, and then a lone cell of six. On the fleet
we ran checkout and made a backup. We restored that into the lone cell, ran a job there, and drained and removed a node.

**One thing tripped us.** With `listen: NAME:7400` and no `advertise`, a node took the address that the name resolved to, so its certificate lacked the name. Our own
clients did not mind, since they check the authority and no host. So every test had passed, and `endpoints` printed URLs that curl refused. A node now keeps the host as written.

**Not followed.** These machines do not run systemd, so we used the guide's `nohup` line, and the unit has only been through `systemd-analyze verify`. The authority's folder
was made on another machine and sent with the program, not by `scp`.
