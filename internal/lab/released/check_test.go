package released

import "testing"

func TestACheckAllowsOnlyMoreFieldsAndAnotherOrder(t *testing.T) {
	const want = `{"items": [{"key": "a", "version": 9007199254740993}, {"key": "b"}], "expires": null}`
	for got, matches := range map[string]bool{
		`{"items": [{"key": "b", "new": 1}, {"key": "a", "version": 9007199254740993}], "more": false}`: true,
		`{"items": [{"key": "a", "version": 9007199254740992}, {"key": "b"}]}`:                          false,
		`{"items": [{"key": "a", "version": 9007199254740993}]}`:                                        false,
		`{"items": [{"key": "a", "version": 9007199254740993}, {"key": "b"}, {"key": "c"}]}`:            false,
		`{"items": [{"key": "a", "version": 9007199254740993}, {"key": "b"}], "expires": "soon"}`:       false,
		`{"items": {}}`: false,
		`[]`:            false,
		``:              false,
	} {
		if (Check{Want: []byte(want)}).accepts([]byte(got)) != matches {
			t.Errorf("accepts(%s) is not %v", got, matches)
		}
	}
}
