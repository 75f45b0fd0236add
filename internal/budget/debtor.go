package budget

import (
	"slices"

	"kestrelsound.coop/islandline/charter"
)

// A debtor is a holder with keys that owe. A revoked key stays until it has been refilled.
type debtor struct {
	times int
	keys  []keyDebt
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

// refill divides so many bytes of each share equally among the keys that owe.
func (d *debtor) refill(bytes float64) {
	for _, share := range [...]Share{Accepted, Refused} {
		each := bytes / float64(max(d.keysOwing(share), 1))
		for i := range d.keys {
			d.keys[i].owed[share] = max(d.keys[i].owed[share]-each, 0)
		}
	}
	d.keys = slices.DeleteFunc(d.keys, func(debt keyDebt) bool { return debt.owed == shares{} })
}
