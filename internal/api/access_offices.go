package api

import (
	"context"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/ledger"
)

// The charter gives the rights of office, and a node that is behind has an old one.
// So an officer is judged three times: by what the node has, which turns strangers
// away cheaply; once it has caught up, before anything is done; and by the state
// that the answer came from, before any of it is sent.

// judge refuses a key that does not hold the office which a route needs.
func (need access) judge(region *charter.Region, key charter.Key) error {
	switch {
	case need == treasurer && !slices.Contains(region.Treasurers, key):
		return refuse(client.CodeForbidden, "this needs the key of one of %s's treasurers", region.Name)
	case need == approver && !region.Approves(key):
		return refuse(client.CodeForbidden, "this needs the key of one of %s's treasurers or registrars", region.Name)
	case need == officer && !region.HasOfficer(key):
		return refuse(client.CodeForbidden, "this needs the key of one of %s's officers", region.Name)
	case need == treasurer || need == approver || need == officer:
		return nil
	case need < overseer || slices.Contains(region.Operators, key):
		return nil
	case need == operator:
		return refuse(client.CodeForbidden, "this needs the key of one of %s's operators", region.Name)
	case !slices.Contains(region.Treasurers, key):
		return refuse(client.CodeForbidden, "this needs the key of one of %s's operators or treasurers", region.Name)
	}
	return nil
}

// judgeOffice tells a suspended officer why she is refused.
func (s *Server) judgeOffice(need access, region *charter.Region, key charter.Key) error {
	err := need.judge(region, key)
	if err != nil && s.isSuspended(key) {
		return refuse(client.CodeForbidden, "this key is suspended in %s, until the trustees decide", region.Name)
	}
	return err
}

// inOffice judges the bearer by all that the region has acknowledged.
func (s *Server) inOffice(ctx context.Context) error {
	if callerOf(ctx).office == anyone {
		return nil
	}
	waiting, cancel := context.WithTimeout(ctx, regionTimeout)
	defer cancel()
	if err := s.catchUp(waiting); err != nil {
		return err
	}
	return s.stillInOffice(ctx)
}

// stillInOffice judges the bearer by a state no older than any read so far.
func (s *Server) stillInOffice(ctx context.Context) error {
	who := callerOf(ctx)
	if who.office == anyone {
		return nil
	}
	var verdict error = errUnavailable
	_ = s.node.ViewStale(func(view ledger.View) error {
		verdict = s.judgeOffice(who.office, s.regionIn(view), who.pass.Key)
		return nil
	})
	return verdict
}

// region leaves out the officers who are suspended. It is empty on a new region's node until the amendment that adds it applies.
func (s *Server) region() *charter.Region {
	suspended := s.node.Suspended() // It comes first, since the amendment that removes a key also ends its suspension.
	return s.entryIn(s.node.Charter()).Without(suspended)
}

// regionIn is region, but never older than the view. The node's copy of the
// charter follows its store by a moment.
func (s *Server) regionIn(view ledger.View) *charter.Region {
	suspended := s.node.Suspended()
	return s.entryIn(s.charterOf(view)).Without(suspended)
}

func (s *Server) charterOf(view ledger.View) *charter.Charter {
	held := s.node.Charter()
	if view.Holds(ledger.Notice{Kind: ledger.Amendment, Number: held.Number + 1}) {
		held = view.Charter()
	}
	return held
}

func (s *Server) entryIn(network *charter.Charter) *charter.Region {
	if region := network.Region(s.node.Region()); region != nil {
		return region
	}
	return &charter.Region{}
}

// isSuspended also takes away what the key could see here as an officer of another region.
func (s *Server) isSuspended(key charter.Key) bool { return slices.Contains(s.node.Suspended(), key) }

// holdsOffice reports whether a key is a trustee's, or any region's officer's, and is not suspended here.
func (s *Server) holdsOffice(key charter.Key) bool {
	return !s.isSuspended(key) && s.node.Charter().InOffice(key)
}
