package inventorymodel

import "fmt"

func (sc *scenario) homeSteps(all *steps) {
	all.add("a unit is added to the stock", func(st *state) {
		if st.home.stocked < sc.stock+sc.restocks {
			st.home.stocked++
			st.home.free++
		}
	})
	all.add("the home's standby catches up", func(st *state) { st.homeStandby = st.home })
	all.add("the home fails over", func(st *state) {
		if sc.mayFailOver(st) {
			st.home = st.homeStandby
		}
	})
	if sc.mistake == homeGoesBack {
		all.add("the home is restored from old disks", func(st *state) { st.home = homeRows{stocked: sc.stock, free: sc.stock} })
	}
}

// grantSteps move units from the home to a shard.
func (sc *scenario) grantSteps(all *steps, s int) {
	for n := int8(1); n <= sc.grants; n++ {
		all.add(fmt.Sprintf("the home grants %d to shard %d", n, s), func(st *state) {
			if st.home.free >= n && st.home.granted[s]+n <= sc.grants {
				st.home.free -= n
				st.home.granted[s] += n
			}
		})
		all.addInShard(s, fmt.Sprintf("receives up to a total of %d", n), func(st *state, row *[rowCount]int8) {
			if row[rowReceived] >= n || st.told.granted[s] < n {
				return
			}
			row[rowFree] += n - row[rowReceived]
			row[rowReceived] = n
			if sc.mistake == creditOnlyOnce {
				st.told.forgotten[s] = max(st.told.forgotten[s], n)
			}
		})
	}
	switch sc.mistake {
	case creditAnAmount:
		all.addInShard(s, "gets a credit again, after its request id is forgotten", func(_ *state, row *[rowCount]int8) {
			if row[rowReceived] > 0 {
				row[rowFree]++
				row[rowReceived]++
			}
		})
	case takeBackOnTimeout:
		all.add(fmt.Sprintf("the home takes back a grant that shard %d has not received", s), func(st *state) {
			if st.home.granted[s] > st.shard[s].primary.row[rowReceived] {
				st.home.free++
				st.home.granted[s]--
			}
		})
	}
}

// returnSteps move units from a shard to the home.
func (sc *scenario) returnSteps(all *steps, s int) {
	for n := int8(1); n <= sc.returns; n++ {
		all.addInShard(s, fmt.Sprintf("returns %d", n), func(_ *state, row *[rowCount]int8) {
			if row[rowFree] >= n && row[rowReturned]+n <= sc.returns {
				row[rowFree] -= n
				row[rowReturned] += n
			}
		})
		all.add(fmt.Sprintf("the home reclaims from shard %d up to a total of %d", s, n), func(st *state) {
			if st.home.reclaimed[s] < n && st.told.returned[s] >= n {
				st.home.free += n - st.home.reclaimed[s]
				st.home.reclaimed[s] = n
			}
		})
	}
}
