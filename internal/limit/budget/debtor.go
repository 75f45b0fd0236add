package budget

import (
	"slices"

	"kestrelsound.coop/islandline/charter"
)

// A debtor is a holder with keys that owe. A revoked key stays until it has been refilled.
type debtor struct {
	times      int
	keys       []keyDebt
	refilledAt int64
}

type keyDebt struct {
	key  charter.Key
	owed shares
}

// shares are bytes, by Share.
type shares [2]float64

// add returns a key's debts, which it begins if there are none.
func (d *debtor) add(key charter.Key) *shares {
	for i := range d.keys {
		if d.keys[i].key == key {
			return &d.keys[i].owed
		}
	}
	d.keys = append(d.keys, keyDebt{key: key})
	return &d.keys[len(d.keys)-1].owed
}

func (d *debtor) owedBy(key charter.Key) shares {
	for _, debt := range d.keys {
		if debt.key == key {
			return debt.owed
		}
	}
	return shares{}
}

func (d *debtor) owed() (bytes float64) {
	for _, debt := range d.keys {
		bytes += debt.owed[Accepted] + debt.owed[Refused]
	}
	return bytes
}

func (d *debtor) keysOwing(share Share) (keys int) {
	for _, debt := range d.keys {
		if debt.owed[share] > 0 {
			keys++
		}
	}
	return keys
}

// refill divides so many bytes of each share equally among the keys that owe. What one does not
// need goes to the rest, so that one long refill comes to the same as many short ones.
func (d *debtor) refill(bytes float64) {
	for _, share := range [...]Share{Accepted, Refused} {
		for left := bytes; left > 0 && d.keysOwing(share) > 0; {
			left = d.divide(share, left)
		}
	}
	d.keys = slices.DeleteFunc(d.keys, func(debt keyDebt) bool { return debt.owed == shares{} })
}

// divide gives each key that owes an equal part of the bytes, and returns what was not needed.
func (d *debtor) divide(share Share, bytes float64) (left float64) {
	each := bytes / float64(d.keysOwing(share))
	for i := range d.keys {
		if owed := &d.keys[i].owed[share]; *owed > 0 {
			left += max(each-*owed, 0)
			*owed = max(*owed-each, 0)
		}
	}
	return left
}
