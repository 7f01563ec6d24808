"""What the Python scripts in this folder share: a local fleet, clients of each protocol, and cgroups for nodes.

../reproduce_test.go says how the scripts are run, and what their exit codes mean.
"""
import json
import os
import resource
import signal
import socket
import struct
import subprocess
import sys
import time
import traceback
import urllib.request

PROGRAM = "cellstone"
FOLDER = os.environ["CELLSTONE_WORK"]
WIRE_VERSION = int(os.environ["CELLSTONE_WIRE_VERSION"])
MEMORY_LIMIT_MIB = 2048  # The default of --memory.
MEMORY_STOP_MIB = 2560  # watch_memory kills a node here, so that the machine does not run out.

cleanups = []  # They run in reverse order, after the fleet is down.
children = []


class NoScene(Exception):
    """The script could not set its scene, and so proves nothing."""


def command(*args):
    return [PROGRAM, "--json", *map(str, args)]


def attempt(*args, **options):
    """Runs a command of the program that may fail, and returns its process."""
    return subprocess.run(command(*args), capture_output=True, timeout=600, **options)


def cellstone(*args, **options):
    """Runs a command of the program that is part of the scene, and returns its answer."""
    done = attempt(*args, **options)
    if done.returncode != 0:
        raise NoScene(f"cellstone {' '.join(map(str, args))}: {done.stdout[-500:]!r} {done.stderr[-500:]!r}")
    return json.loads(done.stdout)


def start_fleet(*node_flags, cells, reserve=False, tls=False, **options):
    """Starts cells of three nodes, and returns the nodes. Many fleets share one disk, so by default none sets space aside."""
    if not reserve:
        node_flags += ("--no-disk-reserve",)
    cellstone("dev", "up", "--detach", "--netem=false", "--cells", cells, "--nodes", 3, "--batch", 0,
              *(["--tls"] if tls else []), *(f"--node-flag={flag}" for flag in node_flags), **options)
    return list_nodes()


def start_cell(*node_flags, **options):
    return start_fleet(*node_flags, cells=1, **options)


def admin_token():
    return cellstone("endpoints")["token"]


def address(node):
    host, port = node["addr"].split(":")
    return host, int(port)


def allow_many_files():
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))


def list_nodes():
    return cellstone("dev", "list")["nodes"]


class Background:
    """A command of the program that runs meanwhile. Its output goes to files."""

    def __init__(self, *args):
        self.path = os.path.join(FOLDER, f"output-{len(children)}")
        with open(self.path, "w") as out, open(self.path + ".err", "w") as err:
            self.process = subprocess.Popen(command(*args), stdout=out, stderr=err, stdin=subprocess.DEVNULL)
        children.append(self.process)

    def running(self):
        return self.process.poll() is None

    def progress(self):
        with open(self.path + ".err") as err:
            return err.read()


def status_mib(node, field):
    """Returns a field of /proc/PID/status, or None if the process has ended."""
    try:
        with open(f"/proc/{node['pid']}/status") as status:
            return next((int(line.split()[1]) // 1024 for line in status if line.startswith(field + ":")), None)
    except OSError:
        return None


def watch_memory(node, seconds):
    """Returns the most memory that the node had in that time, in MiB."""
    peak, end = 0, time.time() + seconds
    while time.time() < end and peak < MEMORY_STOP_MIB:
        now = status_mib(node, "VmRSS")
        if now is None:
            raise NoScene(f"{node['name']} has ended")
        peak = max(peak, now)
        time.sleep(0.02)
    if peak >= MEMORY_STOP_MIB:
        os.kill(node["pid"], signal.SIGKILL)
    return peak


def disk_mib(folder):
    total = 0
    for parent, _, names in os.walk(folder):
        for name in names:
            try:
                total += os.stat(os.path.join(parent, name)).st_blocks * 512
            except OSError:
                pass
    return total >> 20


def metrics(node, token):
    request = urllib.request.Request(f"http://{node['addr']}/metrics", headers={"Authorization": "Bearer " + token})
    lines = urllib.request.urlopen(request, timeout=10).read().decode().splitlines()
    return {name: float(value) for name, _, value in (line.rpartition(" ") for line in lines if not line.startswith("#"))}


def confine(node, controller, version_1, version_2):
    """Puts a node in a cgroup inside this script's own, with a setting for each version of cgroups, and returns its folder."""
    lines = [line.strip().split(":", 2) for line in open("/proc/self/cgroup")]
    paths = [path for _, controllers, path in lines if controller in controllers.split(",")]
    own = f"/sys/fs/cgroup/{controller}{paths[0]}" if paths else "/sys/fs/cgroup" + lines[-1][2]
    group = os.path.join(own, f"{os.path.basename(FOLDER)}-{node['pid']}")
    if not os.path.isdir(group):
        os.mkdir(group)
        cleanups.append(lambda: os.rmdir(group))
    for name, value in version_1 if paths else version_2, ("cgroup.procs", node["pid"]):
        with open(os.path.join(group, name), "w") as file:
            file.write(str(value))
    return group


def hold_to(node, mib):
    """Limits a node's memory, page cache included, and returns a function that says whether the kernel has killed it."""
    group = confine(node, "memory", ("memory.limit_in_bytes", mib << 20), ("memory.max", mib << 20))
    events = next(path for name in ("memory.oom_control", "memory.events") if os.path.exists(path := os.path.join(group, name)))
    return lambda: any(line.startswith("oom_kill ") and int(line.split()[1]) for line in open(events))


def limit_reads(node, per_second):
    """Limits the reads that a node makes from its disk. Zero lifts the limit."""
    device = os.stat(node["data_dir"]).st_dev
    folder = os.path.realpath(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}")
    disk = open(folder + ("/../dev" if os.path.exists(folder + "/partition") else "/dev")).read().strip()
    confine(node, "blkio", ("blkio.throttle.read_iops_device", f"{disk} {per_second}"), ("io.max", f"{disk} riops={per_second or 'max'}"))


def fill(node, token, rows, size):
    """Writes the keys order-0 and so on, through the Redis protocol."""
    connection = socket.create_connection(address(node), timeout=60)
    replies = connection.makefile("rb")
    encode = lambda *words: b"*%d\r\n" % len(words) + b"".join(b"$%d\r\n%s\r\n" % (len(word), word) for word in words)
    connection.sendall(encode(b"AUTH", token.encode()))
    replies.readline()
    left = list(range(rows))
    for _ in range(rows // 100):
        some, left = left[-1000:], left[:-1000]
        connection.sendall(b"".join(encode(b"SET", b"order-%d" % i, os.urandom(size)) for i in some))
        left += [i for i in some if replies.readline() != b"+OK\r\n"]
    if left:
        raise NoScene("the rows could not be written")


def crc_of_byte(crc):
    for _ in range(8):
        crc = crc >> 1 ^ 0x82F63B78 * (crc & 1)
    return crc


CRC_TABLE = [crc_of_byte(byte) for byte in range(256)]
HELLO, COMMANDS, RESULTS, LOCATE = 1, 4, 5, 6


def frame(kind, body):
    """Returns a frame of the Go client's protocol, which docs/formats.md describes."""
    crc, content = 0xFFFFFFFF, bytes([kind]) + body
    for byte in content:
        crc = CRC_TABLE[(crc ^ byte) & 255] ^ crc >> 8
    return struct.pack(">II", len(body), crc ^ 0xFFFFFFFF) + content


def read_frame(replies):
    size, _, kind = struct.unpack(">IIB", replies.read(9))
    return kind, replies.read(size)


def varint(n):
    return bytes([n]) if n < 128 else bytes([n & 127 | 128]) + varint(n >> 7)


def hello(token):
    return b"\xceLLS" + frame(HELLO, json.dumps({"version": WIRE_VERSION, "purpose": "client", "token": token}).encode())


def connect(node, token):
    """Returns a connection of the Go client's protocol, a reader of it, and the ID of the table default."""
    connection = socket.create_connection(address(node), timeout=60)
    connection.sendall(hello(token) + frame(LOCATE, b'{"call":1,"table":"default"}'))
    replies = connection.makefile("rb")
    read_frame(replies)
    return connection, replies, json.loads(read_frame(replies)[1])["ranges"][0]["bounds"]["table"]


class Redis:
    def __init__(self, node, token, table=None, receive_buffer=None):
        self.socket = socket.socket()
        if receive_buffer:
            self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, receive_buffer)
        self.socket.settimeout(30)
        self.socket.connect(address(node))
        self.replies = self.socket.makefile("rb")
        self.do("AUTH", *([table] if table else []), token)

    def send(self, *commands):
        self.socket.sendall(b"".join(
            b"*%d\r\n" % len(words) + b"".join(b"$%d\r\n%s\r\n" % (len(w), w.encode()) for w in words) for words in commands))

    def receive(self):
        line = self.replies.readline().decode()
        if not line.endswith("\r\n"):
            raise ConnectionError("the node hung up")
        if line[0] == "$" and line[1] != "-":
            return self.replies.read(int(line[1:]) + 2).decode()[:-2]
        if line[0] == "*" and line[1] != "-":
            return [self.receive() for _ in range(int(line[1:]))]
        return line[:-2]

    def do(self, *words):
        self.send(words)
        return self.receive()


def run(main):
    """Exits with 1 if main reports the bug, with 0 if it does not, and with 2 if the scene could not be set."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    status = 2
    try:
        status = 1 if main() else 0
    except NoScene as reason:
        print(f"could not set the scene: {reason}")
    except BaseException:
        traceback.print_exc()
    finally:
        for child in children:
            child.kill()
            child.wait()
        subprocess.run(command("dev", "down"), capture_output=True)
        for cleanup in reversed(cleanups):
            for _ in range(50):
                try:
                    cleanup()
                    break
                except (OSError, subprocess.SubprocessError):
                    time.sleep(0.2)
    os._exit(status)  # Threads of the load may still be running.
