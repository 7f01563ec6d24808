#!/usr/bin/env python3
"""Nodes are given --memory, and are held to exactly that by a cgroup, as in the benchmark `big`. They are loaded with
several times as much, and then serve checkout. docs/operations.md says that a node keeps within --memory.
The bug needs a build with cgo, which is what a plain `go build` makes. The script needs a memory cgroup, and 9 GB of disk."""
import os
import time

from fleet import Background, NoScene, disk_mib, hold_to, run, start_cell, status_mib

MEMORY_MIB, DATA_MIB, ORDER = 256, 2500, 300


def main():
    # Threads matter, and not speed, so each node is told that it has the cores of an ordinary server.
    nodes = start_cell(f"--memory={MEMORY_MIB}MiB", env=dict(os.environ, GOMAXPROCS="16"))
    was_killed = [hold_to(node, MEMORY_MIB) for node in nodes]
    load = Background("bench", "checkout", "--preload", (DATA_MIB << 20) // (ORDER + 30), "--preload-size", ORDER,
                      "--rate", 10000, "--duration", "30s", "--items", 100000)
    peak, began = 0, time.time()
    while load.running() and "reading back" not in load.progress():
        if time.time() - began > 600:
            raise NoScene("the load took over 10 minutes")
        for node, killed in zip(nodes, was_killed):
            now = status_mib(node, "RssAnon")
            peak = max(peak, now or 0)
            if now is None:
                fate = f"was killed by the kernel, at {peak} MiB" if killed() else "has ended"
                print(f"After {time.time() - began:.0f} s, with {disk_mib(node['data_dir'] + '/store')} MiB stored, {node['name']} {fate}. --memory is {MEMORY_MIB} MiB.")
                return True
        time.sleep(0.1)
    if "reading back" not in load.progress():
        raise NoScene("the load failed: " + load.progress()[-300:])
    print(f"After {time.time() - began:.0f} s, with {disk_mib(nodes[0]['data_dir'] + '/store')} MiB stored, the largest node has had {peak} MiB. --memory is {MEMORY_MIB} MiB.")
    return peak > MEMORY_MIB


run(main)
