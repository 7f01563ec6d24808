package inventorymodel

type violation string

const (
	unitMade     violation = "a unit was made"
	unitLost     violation = "a unit was lost, or taken twice"
	oversold     violation = "more orders were acknowledged than there is stock"
	orderLost    violation = "an acknowledged order was lost"
	cancelLost   violation = "an acknowledged cancel or return was lost"
	falseSoldOut violation = "sold_out was answered while a unit was free"
)

// eventualRows returns a shard's rows as they will be once its dropped writes have been replayed.
func (s *shard) eventualRows() [rowCount]int8 {
	row := s.primary.row
	if s.primary.settled < s.lossEpoch && !s.maySkipReplay() {
		old := &s.retired[s.primary.settled]
		for r := range row {
			if old.dropped&(1<<r) != 0 {
				row[r] = old.row[r]
			}
		}
	}
	return row
}

// cart returns what a reader finds: the shard's row, or else the archive's.
func (st *state) cart(s, c int, row *[rowCount]int8) cartState {
	found := row[rowCart+c]
	if found == absent && s == 0 {
		found = st.archive[c]
	}
	return found &^ sealed
}

// inCarts counts the units in a shard's holds and orders.
func (st *state) inCarts(s int, row *[rowCount]int8) (n int8) {
	for c := range cartsEach {
		if found := st.cart(s, c, row); found == held || found == placed {
			n++
		}
	}
	return n
}

// unsold is the truth that sold_out is checked against.
func (st *state) unsold() int8 {
	n := st.home.stocked
	for s := range st.shard {
		row := st.shard[s].eventualRows()
		n -= st.inCarts(s, &row)
	}
	return n
}

// check returns the first invariant that a state breaks.
func (sc *scenario) check(st *state) violation {
	total := st.home.free
	var orders int8
	lacksOrder, lacksCancel := false, false
	for s := range st.shard {
		row := st.shard[s].eventualRows()
		toShard := st.home.granted[s] - row[rowReceived]
		toHome := row[rowReturned] - st.home.reclaimed[s]
		if toShard < 0 || toHome < 0 {
			return unitMade
		}
		undeliverable := max(0, st.told.forgotten[s]-row[rowReceived])
		total += toShard - undeliverable + toHome + row[rowFree] + st.inCarts(s, &row)
		for c, acknowledged := range st.acknowledged[s] {
			if acknowledged {
				orders++
				lacksOrder = lacksOrder || st.cart(s, c, &row) != placed
			}
			lacksCancel = lacksCancel || s == 0 && st.cart(s, c, &row) < st.refunded[c]
		}
	}
	switch {
	case total > st.home.stocked:
		return unitMade
	case total < st.home.stocked:
		return unitLost
	case st.count.lied:
		return falseSoldOut
	case sc.acceptLoss:
		return ""
	case orders > st.home.stocked:
		return oversold
	case lacksOrder && sc.mistake != staysOpen: // That mistake loses an order at once. The search goes on to show the worse harm.
		return orderLost
	case lacksCancel:
		return cancelLost
	}
	return ""
}
