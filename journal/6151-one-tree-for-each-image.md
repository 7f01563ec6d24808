# One tree for each image

## The problem

An independent test found containers that did not have their images' files. Each layer was unpacked by itself, and overlayfs put them together. But what a layer means depends on those below it:

- A folder that was deleted and made anew had its old files, or could not be unpacked.
- A hard link to a lower layer's file could not be unpacked.
- `bin/app`, with no entry for `bin`, hid a lower link `bin`.
- overlayfs ignores an opaque marker at a layer's root.

## Options

| Option | Verdict |
| --- | --- |
| Mend each case in the translation to overlayfs | The second and third cannot be mended without the lower layers. |
| Unpack each layer through a mount of those below, as containerd does | It shares unpacked files. But the node would hold mounts, which a crash leaves behind, and no test could run without root. |
| Keep a folder for each chain of layers, and look paths up through them ourselves | It shares them too, but repeats overlayfs's rules, which is where the faults were. |
| **Apply the layers in order to one folder** | Chosen. There is nothing to translate, and a test can list the result. |

Only the last was built. Its price is that a new version of an image unpacks its base again, though it downloads only what is new. With 233 MiB in 15,000 files as the base, and one
file on top, each version took 2.1 to 4.2 s of a core, on a busy machine. Before, it took next to nothing. Each version also takes its whole size in the cache.
`loan create --prefetch` pays that before a peak. If it matters, copy the tree of an earlier version with hard links, which is safe because no file is changed in place.

A whiteout must spare its own layer's files, wherever it stands. Applying all whiteouts in a first pass looked simpler, and is wrong: a layer that replaces a link by an opaque folder
would empty the link's target. So the tree remembers which paths the present layer has made.

## What remains

- A job cannot replace an image's arguments and keep its entry point.
- The cache's key has the registry's password, so a new password fetches everything again.
- Extended attributes are dropped, and file capabilities with them.
