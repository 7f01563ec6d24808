#!/usr/bin/env python3
"""Two cells and a directory as real processes, with real TCP and one real bottleneck queue between the two regions.

    saturated-link.py progress    Each stream must advance while 3.4 Mbit/s of writes meet a link of 2 Mbit/s.
    saturated-link.py leases      The homes must go on serving while 25 Mbit/s of writes meet that link.

The queue holds 6 s, as netem's default of 1,000 packets does at that rate. The directory is in the west, so the east
renews its leases over the link. The script makes four network namespaces of its own.
It exits 1 while the fault is there, and 0 once it is not. Each run takes about two minutes.
"""
import json
import os
import re
import subprocess
import sys
import time

from fleet import FOLDER, NoScene, PROGRAM, run

EAST, WEST = "10.79.1.1", "10.79.2.1"

def sh(line):
    subprocess.run(line, shell=True, check=True)

class Lab:
    def __init__(self, congestion="cubic", nodes=3, flags=()):
        self.dir = FOLDER
        self.procs, self.nodes, self.flags, self.congestion = [], nodes, list(flags), congestion
        self.named = {}
        self.env = dict(os.environ, CELLSTONE_TOKEN="a-long-admin-token-for-this-test", CELLSTONE_ADDR="%s:7401,%s:7401" % (EAST, WEST))

    def ns(self, name):
        return "cellstone-" + name

    def wire(self, a, b, net):
        sh("ip -n %s link add to-%s gso_max_segs 1 type veth peer name to-%s gso_max_segs 1 netns %s" % (self.ns(a), b, a, self.ns(b)))
        for here, there, host in ((a, b, 1), (b, a, 2)):
            sh("ip -n %s addr add 10.78.%d.%d/30 dev to-%s" % (self.ns(here), net, host, there))
            sh("ip -n %s link set to-%s up" % (self.ns(here), there))

    def __enter__(self):
        try:
            self.start()
        except BaseException:
            self.__exit__()
            raise
        return self

    def start(self):
        sh("mount -t tmpfs tmpfs /run")  # The names of the namespaces are then this script's own.
        for name in ("east", "west", "router", "client"):
            sh("ip netns add %s && ip -n %s link set lo up" % (self.ns(name), self.ns(name)))
        sh("ip netns exec %s sysctl -qw net.ipv4.ip_forward=1" % self.ns("router"))
        for i, (name, addr, other) in enumerate((("east", EAST, WEST), ("west", WEST, EAST))):
            self.wire(name, "router", i)
            self.wire(name, "client", 10 + i)
            sh("ip -n %s addr add %s/32 dev lo" % (self.ns(name), addr))
            sh("ip -n %s route add %s via 10.78.%d.2 src %s congctl %s" % (self.ns(name), other, i, addr, self.congestion))
            sh("ip -n %s route add %s via 10.78.%d.1" % (self.ns("router"), addr, i))
            sh("ip -n %s route add %s via 10.78.%d.1" % (self.ns("client"), addr, 10 + i))
        directory = ["%s:%d" % (WEST, 7501 + i) for i in range(3)]
        for i, addr in enumerate(directory):
            self.node("west", "directory-%d" % i, "directory", addr, "d%d" % i, directory, ["--silence=1s"])
        for region, host in (("east", EAST), ("west", WEST)):
            addrs = ["%s:%d" % (host, 7401 + i) for i in range(self.nodes)]
            for i, addr in enumerate(addrs):
                self.node(region, "%s-1-n%d" % (region, i + 1), region + "-1", addr, "rack-%d" % (i % 3), addrs[:3], ["--directory", ",".join(directory)])
        time.sleep(1)
        self.must("cell", "init", "--addr", directory[0], "--nodes", "3")
        for host in (EAST, WEST):
            self.must("cell", "init", "--addr", host + ":7401", "--nodes", str(self.nodes))
        self.must("table", "create", "default")
        for _ in range(120):
            if self.status().get("settled"):
                return
            time.sleep(0.5)
        raise NoScene("the fleet did not settle")

    def node(self, region, name, cell, addr, domain, join, more):
        args = ["ip", "netns", "exec", self.ns(region), PROGRAM, "node", "run", "--name", name, "--cell", cell, "--region", region,
                "--domain", domain, "--listen", addr, "--join", ",".join(join), "--data-dir", os.path.join(self.dir, name), "--insecure",
                "--node-secret", "a-long-node-secret-for-this-test", "--no-disk-reserve", "--no-cgroups"] + more + self.flags
        self.named[name] = subprocess.Popen(args, env=self.env, stdout=subprocess.DEVNULL, stderr=open(os.path.join(self.dir, name + ".log"), "a"))
        self.procs.append(self.named[name])

    def command(self, *args):
        return ["ip", "netns", "exec", self.ns("client"), PROGRAM] + list(args)

    def run(self, *args):
        return subprocess.run(self.command(*args), env=self.env, capture_output=True, text=True)

    def must(self, *args):
        for _ in range(20):
            done = self.run(*args)
            if done.returncode == 0:
                return done.stdout
            time.sleep(0.5)
        raise NoScene("%s failed: %s" % (" ".join(args), done.stderr))

    def background(self, *args):
        p = subprocess.Popen(self.command(*args), env=self.env, stdout=open(os.path.join(self.dir, "load.out"), "a"), stderr=subprocess.STDOUT)
        self.procs.append(p)
        return p

    def status(self):
        try:
            return json.loads(self.run("status", "--json", "--addr", WEST + ":7401").stdout)
        except ValueError:
            return {}

    def narrow(self, rate, queue):
        for region in ("east", "west"):
            sh("ip netns exec %s tc qdisc replace dev to-%s root tbf rate %s burst 8k latency %s" % (self.ns("router"), region, rate, queue))

    def __exit__(self, *_):
        for p in self.procs:
            p.kill()
        for p in self.procs:
            p.wait()


def offer(lab, seconds, *load):
    """Starts the load, and narrows the link once the streams are busy."""
    bench = lab.background("bench", "checkout", "--duration", "%ds" % (seconds + 12), "--items", "20000", "--remote-reads", "0", *load)
    time.sleep(11)
    lab.narrow("2mbit", "6s")
    return bench

def progress():
    seconds = 75
    with Lab(nodes=3) as lab:
        offer(lab, seconds, "--rate", "7000")
        began, advanced = time.time(), {}
        while time.time() - began < seconds - 5:
            time.sleep(5)
            asked = time.time() - began
            for s in lab.status().get("streams", []):
                if s["lag_ms"] is not None:
                    lag = s["lag_ms"] / 1000
                    advanced[s["home"]] = (asked - lag) / asked
                    print("%3.0f s: the stream from %s is %s, and %.1f s behind" % (asked, s["home"], s["state"], lag), flush=True)
    for home, share in sorted(advanced.items()):
        print("The stream from %s advanced at %.0f%% of real time. The link allows about 58%%." % (home, 100 * share))
    return len(advanced) == 2 and min(advanced.values()) >= 0.25

def leases():
    seconds = 50
    with Lab(nodes=6) as lab:
        bench = offer(lab, seconds, "--rate", "400", "--order-size", "60000")
        refusals, end = [], time.time() + seconds
        while time.time() < end:
            for key in ("a", "b", "c", "d"):
                done = lab.run("put", key, "v", "--timeout", "500ms")
                if done.returncode != 0:
                    refusals.append(" ".join(done.stderr.split()))
            time.sleep(0.5)
        lines = open(os.path.join(lab.dir, "load.out")).read().splitlines()
        bench.kill()
    # A second counts as stalled if more than a second's worth of requests is waiting for an answer.
    stalled = [line for line in lines if int((re.search(r"backlog (\d+)", line) or [0, 0])[1]) > 400]
    print("\n".join(stalled + refusals[:1]))
    print("A home did not serve for %d s, though no machine and no link was down." % len(stalled))
    return len(lines) > seconds and len(stalled) == 0


check = {"progress": progress, "leases": leases}[sys.argv[1]]
run(lambda: not check())
