package api

import (
	"context"
	"fmt"
	"time"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/alarm"
	"kestrelsound.coop/islandline/internal/alarm/health"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/node"
	"kestrelsound.coop/islandline/internal/node/repair"
	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/internal/store/archive"
	"kestrelsound.coop/islandline/internal/version"
)

func (s *Server) addStatusRoutes() {
	serve(s, route{pattern: "GET /healthz", name: "health", summary: "Ask whether the process is up"},
		func(context.Context, *struct{}) (done, error) { return done{}, nil })
	serve(s, route{pattern: "GET /readyz", name: "readiness", summary: "Ask whether the node can answer for its region"},
		func(context.Context, *struct{}) (client.Readiness, error) {
			err := s.inTouch()
			if err == nil && s.node.IsLearner() {
				err = errUnavailable
			}
			return client.Readiness{Era: s.node.Era(), Time: s.node.Now()}, err
		})
	serve(s, route{pattern: "GET /v1/status", name: "status", summary: "See how this node and its region stand", access: optional},
		s.getStatus)
}

// getStatus asks no other node and has no concurrency limit: it is needed most when
// nothing else works.
func (s *Server) getStatus(ctx context.Context, _ *struct{}) (client.Status, error) {
	if overseer.judge(s.region(), bearer(ctx)) == nil {
		s.node.LookAtArchive()
		return s.fullStatus(), nil
	}
	if s.overseesAnyRegion(bearer(ctx)) {
		return s.overviewStatus(), nil
	}
	return s.publicStatus(s.node.Consensus()), nil
}

func (s *Server) publicStatus(c consensus.Status) client.Status {
	status := client.Status{
		Region: s.region().Name, Node: s.node.ID(), Leader: charter.NodeID(c.Leader), Ready: c.Ready,
		WaitingFor: c.Waiting, Replacing: c.Replacing, Rehearsal: s.config.Rehearsal, Time: s.node.Now(),
	}
	s.addLevels(&status)
	if c.ClusterID != 0 {
		status.Lineage = c.ClusterID.String()
	}
	status.DiskFull = c.Room >= consensus.Full
	if c.CanVouch && c.StaleWitnessPossible {
		status.WaitingFor += fmt.Sprintf("; it has started without its mark, so start it with that, or else erase the mark and, "+
			"if no spare has stood in for this node and its disk has not been restored or replaced, run `islandline vouch %d --mark-erased`", status.Node)
	} else if c.CanVouch {
		status.WaitingFor += fmt.Sprintf("; if no spare has stood in for this node, and its disk has not been restored or replaced, run `islandline vouch %d`", status.Node)
	}
	if c.CanExcuse != 0 {
		status.WaitingFor += fmt.Sprintf("; start it, or, if it is dead, run `islandline excuse %d`", c.CanExcuse)
	}
	if c.CanDismiss != 0 {
		status.WaitingFor += fmt.Sprintf("; if node %d has been down since before any new node first started, run `islandline dismiss %[1]d`", c.CanDismiss)
	}
	// A store that has stopped raises an alarm of its own.
	s.node.ViewStale(func(view ledger.View) error {
		if fence := view.Totals().Fence; fence.Up {
			status.Fenced = "the whole region was restored from a backup, on these machines or on others"
		} else if fence.Hold.On() {
			status.Fenced = "it was off for a long time, and waits for its operator's word that it has not been restored on other machines"
		}
		return nil
	})
	return status
}

func progressOf(copying *repair.Progress) *client.Progress {
	if copying == nil {
		return nil
	}
	progress := &client.Progress{Bytes: copying.Done, TotalBytes: copying.Total}
	if copying.Trouble != nil {
		progress.Trouble = copying.Trouble.Error()
	}
	return progress
}

func volumesWhere(holdings store.Holdings, wanted func(uint64) bool) (runs []client.Volumes) {
	for number := uint64(1); number <= holdings.Closed; number++ {
		switch last := len(runs) - 1; {
		case !wanted(number):
		case last >= 0 && runs[last].Last == number-1:
			runs[last].Last = number
		default:
			runs = append(runs, client.Volumes{First: number, Last: number})
		}
	}
	return runs
}

func shortVolumes(own node.Status) (short []client.VolumeCopies) {
	for copies := range archive.Copies {
		hasSoMany := func(number uint64) bool {
			counted, isShort := own.ArchiveCopies[number]
			return isShort && counted == copies
		}
		for _, run := range volumesWhere(own.Holdings, hasSoMany) {
			short = append(short, client.VolumeCopies{Volumes: run, Copies: copies})
		}
	}
	return short
}

func (s *Server) fullStatus() client.Status {
	own := s.node.Status()
	status := s.publicStatus(own.Consensus)
	status.Full, status.Site = true, s.config.Site
	status.Term, status.Applied, status.Nodes = own.Consensus.Term, own.Consensus.Applied, s.nodeStatuses(own.Consensus)
	status.Duplicates, status.SignaturesChecked = own.Counts.Duplicates, own.Counts.SignaturesChecked
	status.DiskUsedBytes, status.DiskFreeBytes = own.Disk.Used, own.Disk.Free
	status.Copying = progressOf(s.node.Copying())
	status.Volumes = own.Holdings.Closed
	status.LackedVolumes = volumesWhere(own.Holdings, own.Holdings.Lacks)
	status.ArchivedVolumes = volumesWhere(own.Holdings, own.Holdings.IsArchived)
	status.UnreachableVolumes = volumesWhere(own.Holdings, func(number uint64) bool { return own.Holdings.IsArchived(number) && !own.Holdings.Has(number) })
	status.ShortVolumes = shortVolumes(own)
	status.DiskFloorBytes = own.Disk.Floor
	status.DiskDaysLeft = own.Disk.DaysLeft
	status.Backups, status.Fence = s.node.BackupStatus(), s.node.FenceStatus()
	status.Alarms = s.alarmsOf(own)
	for _, warning := range own.Warnings {
		status.Warnings = append(status.Warnings, client.Alarm{Code: warning.Code, Detail: warning.Text})
	}
	status.WrittenSince, status.WrittenBytes = own.Writers.Since, own.Writers.Bytes
	for _, writer := range own.Writers.Heaviest {
		status.Writers = append(status.Writers, client.Writer{Address: s.address(writer.Account), Bytes: writer.Bytes})
	}
	s.meter.fill(&status)
	s.node.ViewStale(func(view ledger.View) error {
		totals, halts := view.Totals(), view.Halts()
		status.Accounts, status.Issued, status.Balances = uint64(totals.Accounts), totals.Issued, totals.Balances
		status.NextIssue = totals.NextIssue
		for _, peer := range view.Peers() {
			status.Imported, status.Refused = status.Imported+peer.Imported.Count, status.Refused+peer.Refused.Count
			status.Peers = append(status.Peers, s.peerStatus(view, peer, halts))
		}
		return nil
	})
	s.addLinks(&status)
	alarm.AdviseAll(status.Warnings)
	return status
}

func (s *Server) alarmsOf(own node.Status) (alarms []client.Alarm) {
	for _, raised := range own.Alarms {
		alarms = append(alarms, client.Alarm{Code: raised.Code, Detail: raised.Text})
	}
	alarms = append(alarms, s.certificateAlarms()...)
	alarm.AdviseAll(alarms)
	return alarms
}

// renewalTime lets a card go to the secretary, and a certificate come back, by boats that are weeks apart.
const renewalTime = 90 * 24 * time.Hour

// certificateAlarms tells an operator what members' browsers see, or soon will. The Go client
// allows for a fast clock, and so does not notice at first.
func (s *Server) certificateAlarms() []client.Alarm {
	certificate, err := s.config.Certificate()
	if err != nil || certificate.Leaf == nil {
		return nil
	}
	end := certificate.Leaf.NotAfter
	switch now := s.node.Now(); {
	case now > charter.TimeOf(end):
		return []client.Alarm{{Code: "certificate_expired", Detail: "by the region's time, this node's API certificate lapsed on " + end.Format(time.DateOnly)}}
	case now > charter.TimeOf(end.Add(-renewalTime)):
		return []client.Alarm{{Code: "certificate_expiring", Detail: "renew this node's API certificate: members' devices will refuse it after " + end.Format(time.DateOnly)}}
	}
	return nil
}

func (s *Server) nodeStatuses(c consensus.Status) (nodes []client.NodeStatus) {
	for _, member := range s.region().Nodes {
		status := client.NodeStatus{ID: member.ID, API: member.API}
		if member.ID == s.node.ID() {
			status.Reachable, status.Applied = true, c.Applied
		}
		for _, peer := range c.Peers {
			if charter.NodeID(peer.ID) == member.ID {
				status.Reachable, status.Applied = peer.Heard, peer.Applied
			}
		}
		nodes = append(nodes, status)
	}
	return nodes
}

func (s *Server) peerStatus(view ledger.View, peer ledger.Peer, halts []ledger.Halt) client.PeerStatus {
	status := client.PeerStatus{
		Region: s.node.Charter().RegionName(peer.Region), ID: peer.Region, LastHeard: peer.LastHeard,
		Exported: peer.Exported.Count, Pending: peer.PendingCount, PendingAmount: peer.PendingValue, OldestPending: peer.OldestPending,
		Decided: peer.Imported.Count + peer.Refused.Count, Inflow: peer.Inflow, Held: peer.Waiting,
	}
	status.Known = max(status.Decided, s.knownExports(view, peer))
	if peer.Cap != 0 {
		status.Cap = &peer.Cap
	}
	status.Room, status.HoldsOurs = s.roomAt(view, peer), view.HasHeld(peer.Region)
	for _, halt := range halts {
		if halt.Stream.Source == peer.Region || halt.Stream.Destination == peer.Region {
			status.Halted = halt.Why
		}
	}
	return status
}

func (s *Server) roomAt(view ledger.View, peer ledger.Peer) *charter.Amount {
	if room, known := view.RoomAt(peer, s.node.Charter()); known {
		return &room
	}
	return nil
}

// knownExports is how many exports a peer has made to us, by its newest
// statement or the furthest that has arrived.
func (s *Server) knownExports(view ledger.View, peer ledger.Peer) uint64 {
	start := uint64(peer.Generation) << certificate.GenerationLevel
	end := start
	received := view.Received(certificate.Stream{Source: peer.Region, Destination: s.node.Region(), Kind: certificate.Exports})
	for interval := range received.All() {
		end = max(end, interval.End)
	}
	if pair := view.SaidBy(peer.Region); pair != nil && pair.Generation == peer.Generation {
		end = max(end, pair.ExportsMade)
	}
	return end - start
}

// addLinks adds what only the courier knows to a status.
func (s *Server) addLinks(status *client.Status) {
	links := s.courier.Status()
	status.LinksPaused, status.RelayedBytes = links.Paused, links.HeldBytes
	if links.NoBBR != nil && len(links.Peers) > 0 {
		detail := links.NoBBR.Error() + ", so a link that loses one packet in a hundred carries a fifth of what it could"
		status.Warnings = append(status.Warnings, client.Alarm{Code: "no_bbr", Detail: detail})
	}
	for _, link := range links.Peers {
		for i := range status.Peers {
			if peer := &status.Peers[i]; peer.ID == link.Region {
				peer.Linked, peer.Paused, peer.LastHeard = link.Connected, link.Paused, max(peer.LastHeard, link.LastHeard)
				peer.Idle = link.Idle
				peer.SentBytes, peer.ReceivedBytes = link.SentBytes, link.ReceivedBytes
			}
		}
	}
}

func (s *Server) addLevels(status *client.Status) {
	status.Version, status.MaxLevel = version.Build(), charter.NewestLevel
	status.Level, status.NetworkLevel = s.node.Level(), s.node.Charter().NetworkLevel()
}

// condition is this node's part of its region's report.
func (s *Server) condition() health.Condition {
	own := s.node.Status()
	condition := health.Condition{Ready: own.Consensus.Ready}
	for _, raised := range s.alarmsOf(own) {
		condition.Alarms = append(condition.Alarms, raised.Code)
	}
	return condition
}
