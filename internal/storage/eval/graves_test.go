package eval_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cellstone/cellstone/internal/model/kv"
)

func (r copyRig) watchedVersion(key string) kv.Version {
	return r.batch(command(kv.Op{Kind: kv.Watch, Key: []byte(key)}))[0].Items[0].Version
}

// comeAndGo writes and deletes a hundred keys.
func (r copyRig) comeAndGo(prefix string) {
	var commands []kv.Command
	for i := range 100 {
		key := fmt.Sprint(prefix, "/", i)
		commands = append(commands, command(put(key, "v")), command(remove(key)))
	}
	r.batch(commands...)
}

func TestDeletesSeldomDisturbTheWatchesOfOtherMissingKeys(t *testing.T) {
	r := newHome(t)
	watchAll := func() (versions []kv.Version) {
		for i := range 500 {
			versions = append(versions, r.watchedVersion(fmt.Sprint("product-", i)))
		}
		return versions
	}
	const rounds = 40
	disturbed := 0
	for round := range rounds {
		before := watchAll()
		r.comeAndGo(fmt.Sprint("session-", round))
		if !slices.Equal(before, watchAll()) {
			disturbed++
		}
	}
	if disturbed > rounds/10 {
		t.Errorf("untouched keys seemed to change in %d of %d rounds", disturbed, rounds)
	}
}

func TestAWatchNoticesAKeyThatCameAndWentHoweverManyDeletesFollow(t *testing.T) {
	r := newHome(t)
	before := r.watchedVersion("cart/7")
	r.comeAndGo("cart")
	for round := range 100 {
		if r.watchedVersion("cart/7") <= before {
			t.Fatalf("the key looks untouched after %d rounds of other deletes", round)
		}
		r.comeAndGo(fmt.Sprint("session-", round))
	}
}
