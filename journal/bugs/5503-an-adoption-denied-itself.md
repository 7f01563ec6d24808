# An adoption denied itself

**Bug:** recovery-7, found by an independent test of recovery.

**How it showed.** `cell adopt` ended with an unknown outcome, and took effect. Once the kept copies had been freed, its repeat was refused with `not_behind`.

**Cause.** The directory recognized a repeat only by the copy that the adoption had kept. A span with no standby never has one.

**Fix.** The span's note says that the command began its epoch. A later epoch clears that, so a cell that has since been failed over is still refused.

**Tests.** `TestAdoptACellThatWentBack` and `TestStoryOneCommandOpensAHomeThatRestartedWhileItsStandbyIsDown` end with the repeat.

A repeat names the spans again, which would have let the random recovery runs excuse jobs that were accepted later. They now excuse a span's jobs once for each epoch.
