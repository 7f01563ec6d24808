"""Has the kernel fail or delay the reads of some files. It serves them through FUSE, and puts links in their places."""

import ctypes
import errno
import os
import struct
import threading
from collections.abc import Sequence

from lib.scene import WORK, NoScene

# The requests of FUSE's protocol. Node 1 is the folder, and the files follow.
LOOKUP, FORGET, GETATTR, OPEN, READ, RELEASE, FLUSH, INIT, INTERRUPT, BATCH_FORGET = 1, 2, 3, 14, 15, 18, 25, 26, 36, 42
FIRST_FILE = 2
DIRECT_IO = 1  # Reads pass the page cache by, as if the files were much larger than memory.


class BadDisk:
    """No process may have the files open."""

    def __init__(self, paths: Sequence[str]) -> None:
        self.delay = 0.0  # Seconds for each read.
        self.unreadable = range(0)  # The offsets, in each file, that give EIO.
        self.names = [os.path.basename(path) for path in paths]
        self.files = [os.open(path, os.O_RDONLY) for path in paths]
        self.device = os.open("/dev/fuse", os.O_RDWR)
        folder = os.path.join(WORK, "bad-disk")
        os.mkdir(folder)
        if ctypes.CDLL(None).mount(b"bad-disk", folder.encode(), b"fuse", 0, b"fd=%d,rootmode=40000,user_id=0,group_id=0" % self.device):
            raise NoScene("cannot mount a FUSE file system")
        threading.Thread(target=self.serve, daemon=True).start()
        for path, name in zip(paths, self.names):
            os.remove(path)
            os.symlink(os.path.join(folder, name), path)

    def serve(self) -> None:
        while True:
            request = os.read(self.device, 1 << 20)
            _, kind, ticket, node = struct.unpack_from("<IIQQ", request)
            body = request[40:]
            if kind == INIT:
                self.reply(ticket, struct.pack("<IIIIHHI", 7, 22, 0, 0, 0, 0, 1 << 16))
            elif kind == LOOKUP:
                found = FIRST_FILE + self.names.index(body.rstrip(b"\0").decode())
                self.reply(ticket, struct.pack("<4Q2I", found, 0, 600, 600, 0, 0) + self.attributes(found))
            elif kind == GETATTR:
                self.reply(ticket, struct.pack("<Q2I", 600, 0, 0) + self.attributes(node))
            elif kind == OPEN:
                self.reply(ticket, struct.pack("<Q2I", 0, DIRECT_IO, 0))
            elif kind == READ:
                self.read(ticket, self.files[node - FIRST_FILE], *struct.unpack_from("<8xQI", body))
            elif kind in (RELEASE, FLUSH):
                self.reply(ticket)
            elif kind not in (FORGET, INTERRUPT, BATCH_FORGET):
                self.reply(ticket, error=errno.ENOSYS)

    def attributes(self, node: int) -> bytes:
        size, mode = (os.fstat(self.files[node - FIRST_FILE]).st_size, 0o100600) if node >= FIRST_FILE else (0, 0o40700)
        return struct.pack("<6Q10I", node, size, size // 512, 0, 0, 0, 0, 0, 0, mode, 1, 0, 0, 0, 4096, 0)

    def read(self, ticket: int, file: int, offset: int, size: int) -> None:
        if offset < self.unreadable.stop and self.unreadable.start < offset + size:
            self.reply(ticket, error=errno.EIO)
        elif self.delay:
            timer = threading.Timer(self.delay, self.reply, (ticket, os.pread(file, size, offset)))
            timer.daemon = True
            timer.start()
        else:
            self.reply(ticket, os.pread(file, size, offset))

    def reply(self, ticket: int, body: bytes = b"", error: int = 0) -> None:
        try:
            os.write(self.device, struct.pack("<IiQ", 16 + len(body), -error, ticket) + body)
        except FileNotFoundError:
            pass  # The reader has died.
