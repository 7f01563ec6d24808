#!/usr/bin/env python3
"""A home forgets some of a caller's own request ids, while its standby's range is quiet. The home is then drained.

With the argument `reuse`, each id's next use comes after the move, and must be applied. With `retry` it comes before the
move, and its repeat after the move must get the same answer. The control leaves the move out.
"""

import sys
import threading
import time
from collections.abc import Callable

from lib.devfleet import Fleet
from lib.scene import CONTROL, Json, NoScene, Verdict, cleanups, judge, until

WINDOW = 20  # Seconds.


def find_key(f: Fleet, prefix: str, wanted: Callable[[Json], bool]) -> tuple[str, Json]:
    for i in range(400):
        place = f.must("locate", f"{prefix}{i}")
        if wanted(place):
            return f"{prefix}{i}", place
    raise NoScene("no key is in the right range")


class Shop:
    """One key's range is used only by the scene. Another range of its home takes writes all the time."""

    def __init__(self) -> None:
        self.f = f = Fleet()
        f.up(2, "--ranges-per-node=4", f"--retry-window={WINDOW}s", f"--own-id-window={WINDOW}s")
        self.key, self.place = find_key(f, "k", lambda _: True)
        busy, _ = find_key(f, "busy", lambda p: p["home"] == self.place["home"] and p["range"] != self.place["range"])
        done = threading.Event()

        def keep_writing() -> None:
            while not done.wait(0.3):
                f.run("add", busy, "--by=1")

        threading.Thread(target=keep_writing, daemon=True).start()
        cleanups.callback(done.set)

    def move(self, seconds: float) -> None:
        if not CONTROL:
            self.f.must("cell", "drain", self.place["home"], "--detach")
            until(seconds, "the move", lambda: self.f.run("get", self.key)[1].get("epoch", 0) > self.place["epoch"])


def reuse(shop: Shop) -> Verdict:
    f = shop.f
    stock, door, witness = (f"{{{shop.key}}}/{name}" for name in ("stock", "door", "witness"))
    restock = ("add", stock, "--by=100", "--request-id=restock")
    open_door = ("put", door, "open", "--request-id=opening")
    probe = ("add", witness, "--by=1", "--request-id=witness")
    for command in (restock, open_door, probe):
        f.must(*command)
    f.must("put", door, "closed", "--wait-remote")
    time.sleep(3 * WINDOW)
    if f.must(*probe, "--wait-remote")["value"] != 2:
        raise NoScene("the home still remembers ids of this age")
    shop.move(30)
    codes = [f.show(*command)[0] for command in (restock, open_door)]
    values = [f.must("get", key)["value"] for key in (stock, door)]
    return codes != [0, 0] or values != ["200", "open"], f"the next uses exited with {codes}, and left {values}"


def retry(shop: Shop) -> Verdict:
    f = shop.f
    same = ("add", shop.key, "--by=100", "--request-id=restock")
    other = ("add", shop.key, "--by=-7", "--request-id=correction")
    f.must(*same)
    f.must("add", shop.key, "--by=1", "--request-id=correction")
    time.sleep(1.5 * WINDOW + 3)

    def answers() -> list[tuple[int, Json, Json]]:
        return [(code, answer.get("value"), answer.get("version")) for code, answer in (f.show(*same), f.show(*other))]

    began, first = time.monotonic(), answers()
    if [value for _, value, _ in first] != [201, 194]:
        raise NoScene("the home still remembers the ids")
    shop.move(15)
    repeated = answers()
    if time.monotonic() - began >= WINDOW:
        raise NoScene("the repeats came after the window")
    return repeated != first, f"the exit codes, values and versions were {first}, and then {repeated}"


judge(lambda: {"reuse": reuse, "retry": retry}[sys.argv[1]](Shop()))
