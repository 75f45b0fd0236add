package order

import (
	"cmp"
	"encoding/binary"
)

// saleMark begins the id of a payment for a till's code. The next eight bytes name the
// sale, and the last four tell one account's and one try's id from another's.
const saleMark = "sale"

// Sale returns the sale that an id names, or zero if it names none. A member's
// home and purses are in different ledgers, but pay a sale only once between them.
func (id ID) Sale() uint64 {
	if string(id[:len(saleMark)]) != saleMark {
		return 0
	}
	return cmp.Or(binary.BigEndian.Uint64(id[len(saleMark):]), 1)
}
