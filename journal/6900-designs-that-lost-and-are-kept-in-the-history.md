# Designs that lost, and are kept in the history

These commits are in the history of `main`, but their changes are not in its tree.

| Commit | What | Why it lost |
| --- | --- | --- |
| `aafa6e14` | Rows in a flat table | It missed 22 µs a write (6870). |
| `66b28c64` | The event loop on its own thread, at a higher priority | It is not proven either way (6860 to 6862). |
| `b3da9bf6` | Two partial rules for the layout of a grown cell | Neither ends in the layout of a fresh cell (6860 to 6862). |
