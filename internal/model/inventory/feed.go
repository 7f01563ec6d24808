package inventory

import "bytes"

// rowOf returns a key of the table of carts without its shard's tag.
func rowOf(key []byte) (shard, row []byte) {
	shard, row, _ = bytes.Cut(key, []byte("}/"))
	return bytes.TrimPrefix(shard, []byte("{")), row
}

// DescribesCart reports whether a write to a key of the table of carts belongs in the inventory's change feed.
func DescribesCart(key []byte) bool {
	_, row := rowOf(key)
	return bytes.HasPrefix(row, []byte(rowCart))
}

// CartOfChange returns what a write for which DescribesCart holds has made of its cart. It returns false for a write that
// only prepares a cart for the archive.
func CartOfChange(key, value []byte) (id CartID, record Record, changed bool, err error) {
	name, _ := rowOf(key)
	shard, err := parseShard(string(name))
	if err == nil {
		id, err = shard.cartAt(key)
	}
	if err != nil {
		return id, record, false, err
	}
	record, err = DecodeRecord(value)
	return id, record, !record.Sealed, err
}

// IsDerived reports whether a key of the table of carts is one that a repair works out from the carts. The feed leaves those
// out, since every sale writes some and a restore ends with a repair.
func IsDerived(key []byte) bool {
	_, row := rowOf(key)
	if !bytes.HasPrefix(row, []byte(rowItem)) {
		return bytes.HasPrefix(row, []byte(rowDue))
	}
	counter := string(row[bytes.LastIndexByte(row, '/')+1:])
	return counter == rowFree || counter == rowReceived || counter == rowReturned
}
