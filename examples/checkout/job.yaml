# The shop as a service. README.md shows how to run it, and how to lend it more nodes.
name: checkout
kind: service
pool: checkout
count: 6
spread: [cells, domains]
command: [/usr/local/bin/checkout]
tables:
  write: [default] # Its tasks can use no other inventory or table, even if an admin submits it.
cpu: 3 # Most of a local node, so each copy has one to itself.
memory: 512MiB
ports: http
health:
  http: /health
grace: 10s
