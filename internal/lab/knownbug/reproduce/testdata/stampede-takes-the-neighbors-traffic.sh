#!/bin/bash
# docs/promises.md, P16: when a cell is lost, its neighbors keep 90% of their own traffic. The drill `stampede` measures
# that, but passes whatever it finds, and never checks that the neighbors' own peak fitted before the fault.
# It exits 1 if the drill measures less than 90%. It needs a quiet machine, and such a miss does not happen in every run.
. "$(dirname "$0")/lib.sh"

cellstone drill stampede --cells 4 --cores 1 --only cell --out "$work/drill" --json >"$work/report" 2>"$work/progress"
jq -e .passed "$work/report" >/dev/null || no_scene "the drill did not pass: $(tail -3 "$work/progress")"
! jq -r '.missed_targets[]?' "$work/report" | grep 'own traffic'
