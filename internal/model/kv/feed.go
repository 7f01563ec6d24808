package kv

import "github.com/cellstone/cellstone/internal/model/keyspace"

// A user's key is stored at the position of its tag. Each of these prefixes has a tag, and the feed uses it only at other
// positions. So users may store any key at all.
const (
	usualFeedPrefix = "\xff\xfe\x00fe{0}"
	otherFeedPrefix = "\xff\xfe\x00fe{1}"

	// FeedKeyPrefixSize is the length of every FeedKeyPrefix.
	FeedKeyPrefixSize = len(usualFeedPrefix)
)

var positionOfUsualFeedPrefix = keyspace.PositionOf([]byte(usualFeedPrefix))

// FeedKeyPrefix returns what begins the keys of the hidden rows that hold a table's change feed at a position. See package
// changefeed.
func FeedKeyPrefix(p keyspace.Position) string {
	if p == positionOfUsualFeedPrefix {
		return otherFeedPrefix
	}
	return usualFeedPrefix
}

// AfterFeedKeys returns the first key that sorts after all the feed's rows at a position.
func AfterFeedKeys(p keyspace.Position) []byte {
	key := []byte(FeedKeyPrefix(p))
	key[len(key)-1]++
	return key
}

// IsFeedKey reports whether a row is part of a change feed, and so must not be shown to users.
func IsFeedKey(p keyspace.Position, key []byte) bool {
	return len(key) >= FeedKeyPrefixSize && key[0] == usualFeedPrefix[0] && string(key[:FeedKeyPrefixSize]) == FeedKeyPrefix(p)
}
