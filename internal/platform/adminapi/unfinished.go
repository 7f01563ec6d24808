package adminapi

// CodeUnfinished refuses a feature that has a known loss or wrong answer. See journal/6100.
const CodeUnfinished = "unfinished"

// ErrUnfinished is that refusal. What names the feature, as in "dropping a table".
func ErrUnfinished(what string) *Error {
	return Errorf(Refused, CodeUnfinished, "%s is not available in this release; nothing was changed", what)
}
