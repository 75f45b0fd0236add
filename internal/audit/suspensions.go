package audit

import (
	"maps"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

// suspensions are those that the history has shown so far.
type suspensions struct {
	standing map[charter.Key]ledger.Suspension        // by officer
	requests map[charter.Key]ledger.SuspensionRequest // by signer
	times    map[charter.Key]uint32
}

func newSuspensions() suspensions {
	return suspensions{map[charter.Key]ledger.Suspension{}, map[charter.Key]ledger.SuspensionRequest{}, map[charter.Key]uint32{}}
}

// serving returns the region's entry with the officers who served at this point of the history, or nil if it has none.
func (d *deep) serving() *charter.Region {
	var suspended []charter.Key
	for officer := range d.suspensions.standing {
		suspended = append(suspended, officer)
	}
	return d.inForce.Region(d.report.Region).Without(suspended)
}

func (s suspensions) hasSigned(key charter.Key) bool {
	for _, standing := range s.standing {
		if slices.Contains(standing.By, key) {
			return true
		}
	}
	return false
}

func (d *deep) suspend(r *ruling, asked order.Suspend, signers []charter.Key) {
	all, home := d.suspensions, d.serving()
	if home == nil {
		return // It has been reported as forged.
	}
	free := slices.DeleteFunc(signers, func(key charter.Key) bool { return !home.Approves(key) || key == asked.Officer || all.hasSigned(key) })
	d.forbid(r, !home.HasOfficer(asked.Officer), "that key did not serve")
	d.forbid(r, asked.After < all.times[asked.Officer], "it was signed before that key's last suspension")
	d.forbid(r, len(free) == 0, "no other officer who was free to had signed it")
	for _, signer := range free {
		all.requests[signer] = ledger.SuspensionRequest{Officer: asked.Officer, By: signer, Made: r.receipt.Time}
	}
	maps.DeleteFunc(all.requests, func(_ charter.Key, request ledger.SuspensionRequest) bool { return !request.Waits(r.receipt.Time) })
	begun := ledger.Suspension{Officer: asked.Officer, Number: all.times[asked.Officer] + 1, Since: r.receipt.Time}
	for signer, request := range all.requests {
		if request.Officer == asked.Officer {
			begun.By = append(begun.By, signer)
		}
	}
	if len(begun.By) < order.SuspensionQuorum {
		return
	}
	r.number, all.times[asked.Officer], all.standing[asked.Officer] = uint64(begun.Number), begun.Number, begun
	maps.DeleteFunc(all.requests, func(by charter.Key, request ledger.SuspensionRequest) bool {
		return by == asked.Officer || request.Officer == asked.Officer
	})
	if slices.Contains(home.Treasurers, asked.Officer) {
		d.revokeReaders()
		maps.DeleteFunc(d.allowances, func(key allowanceKey, _ *allowance) bool { return key.account == charter.Treasury })
	} else if slices.Contains(r.by.readers, asked.Officer) {
		r.by.revoke(asked.Officer)
	}
}

func (d *deep) reinstate(r *ruling, word order.Reinstate) {
	standing, stands := d.suspensions.standing[word.Officer]
	d.forbid(r, !stands || standing.Number != word.Number, "no such suspension stood")
	delete(d.suspensions.standing, word.Officer)
}

// follow ends what an amendment has settled.
func (s suspensions) follow(home *charter.Region) {
	maps.DeleteFunc(s.standing, func(officer charter.Key, _ ledger.Suspension) bool { return !home.HasOfficer(officer) })
	maps.DeleteFunc(s.requests, func(by charter.Key, request ledger.SuspensionRequest) bool {
		return !home.Approves(by) || !home.HasOfficer(request.Officer)
	})
}

func (d *deep) suspensionsStand() bool {
	held, shown := d.view.Suspensions(), d.suspensions
	for officer, times := range shown.times {
		if d.view.TimesSuspended(officer) != times {
			return false
		}
	}
	differs := func(s ledger.Suspension) bool {
		was := shown.standing[s.Officer]
		return s.Number != was.Number || s.Since != was.Since || len(s.By) != len(was.By) || charter.CountAmong(s.By, was.By) != len(was.By)
	}
	unasked := func(request ledger.SuspensionRequest) bool { return shown.requests[request.By] != request }
	return len(held.Standing) == len(shown.standing) && !slices.ContainsFunc(held.Standing, differs) &&
		len(held.Requests) == len(shown.requests) && !slices.ContainsFunc(held.Requests, unasked)
}
