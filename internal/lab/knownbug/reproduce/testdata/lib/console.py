"""What the console's page is told."""

from lib.devfleet import Fleet, send
from lib.scene import Json


def cover(f: Fleet, node: str, inventory: str) -> Json:
    """Returns the counts of spans from which the panel Inventories says whether orders go on."""
    _, edition = send(f.request(f.addrs[node], "/console/v1/kept"), 30)
    return next((row["cover"] for row in edition["value"]["inventories"] or [] if row["name"] == inventory), {})
