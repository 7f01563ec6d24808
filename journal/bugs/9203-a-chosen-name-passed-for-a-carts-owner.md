# A chosen name passed for a cart's owner (known-51)

**Found by** an independent reading of [6702](../6702-a-cart-belongs-to-its-customer.md). **Cause:** only 40 bits of the id bind it to its customer, so about 10¹² hashes find another name for a given id. The test finds two names that share an id in a million.

| Fix | Trouble |
| --- | --- |
| A secret in the hash | Earlier clients make ids themselves, and those must work. A checker that accepts the old hash accepts it for new ids too, so a new id needs a mark that no old one has. Every value of its 64 bits is an old id. |
| A longer id | The attacker cuts the suffix off. |
| The other 24 bits as more hash | They keep two ids of one customer apart, and choose the shard. |
| A second row for the owner | Each cart's write doubles, and the row must follow the cart into the archive, where earlier clients list every key. |
| A field that earlier clients ignore | They refuse unknown flags and trailing bytes, and show every field that they read. |
| **64 more bits of the hash in the cart's row** | Chosen. Ids do not change, and old ids gain too. |

The first write that names a customer stores the digest. Every later write, the expiry and the archive keep it, and each call and listing that names a customer compares it.

My first version left out returns and updates, which an independent test of the fix found (fix-23).

**Cost.** Eight bytes in a customer's cart, and one more SHA-256 of 60 bytes for each attempt. An earlier Go client refuses such a row, and says to upgrade. So it is a setting of the inventory: on in a new one, and off after an upgrade or a restore of an old backup.

**What is left.** A cart that no customer's call has written has only the 40 bits. Somebody who learns an unused id can make it useless to its owner, but reads nothing.

**Test.** `TestANameThatFitsAnothersCartIDCannotUseTheCart`.
