# What a scene demands of the fleet, beyond what every record is checked for.

cells_may_stop() { mark cells may stop; } # Until the next heal, P13's 30 s are not counted.
# serving KINDS CELLS SECONDS waits, and those cells must serve meanwhile. See internal/check/serving.go for the kinds, which commas divide.
serving() {
	local kind waiting=()
	for kind in ${1//,/ }; do
		"$CHECKER" note "$work" env "SERVING=$kind:$2" sleep "$3" &
		waiting+=($!)
	done
	wait "${waiting[@]}"
}
# claim RULE TEXT COMMAND... breaks that rule unless the command, which may be a function, succeeds.
claim() {
	local verdict=false
	"${@:3}" && verdict=true
	"$CHECKER" note "$work" env "CLAIM=$1:$2" $verdict
}
# known_bug ID RULE... says that an open bug in docs/known-issues.md breaks these rules here. No other may break.
known_bug() { bug=$1 bug_breaks=${*:2}; }
# needs_keepers fails the check unless some span soon has a keeper.
needs_keepers() {
	has_keepers() { [ "$(ask 'any(.spans[]; .keeper)' spans)" = true ]; }
	within 20 has_keepers || "$CHECKER" note "$work" -must false "no span has a keeper"
}
