package api

import (
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
)

// overseesAnyRegion reports whether a key is that of some region's operator or treasurer.
func (s *Server) overseesAnyRegion(key charter.Key) bool {
	return key != charter.Key{} && !s.isSuspended(key) && slices.ContainsFunc(s.node.Charter().Regions, func(region charter.Region) bool {
		return slices.Contains(region.Operators, key) || slices.Contains(region.Treasurers, key)
	})
}

// overviewStatus tells another region's officer which alarms are raised. Their details name members and sums, and stay at home.
func (s *Server) overviewStatus() client.Status {
	own := s.node.Status()
	status := s.publicStatus(own.Consensus)
	status.Overview = &client.Overview{Alarms: []client.Alarm{}, LacksHistory: len(volumesWhere(own.Holdings, own.Holdings.Lacks)) > 0}
	for _, raised := range s.alarmsOf(own) {
		if raised.Detail = ""; !slices.Contains(status.Overview.Alarms, raised) {
			status.Overview.Alarms = append(status.Overview.Alarms, raised)
		}
	}
	return status
}
