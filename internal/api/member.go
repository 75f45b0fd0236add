package api

import (
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/limit/schedule"
)

// memberAPI answers an account's holder: her orders, her reads and her feeds.
type memberAPI struct {
	*Server
	batcher *batcher

	// These hold the feeds of /live and of /feed.
	screens, programs *feedRoom
	heartbeats        *heartbeats

	proofs     *schedule.Turns // the limiter of exports' certificates
	namesTold  nameLimit
	deliveries memory[deliveryKey, origins]
	refunded   memory[refundKey, client.About]
}

func newMemberAPI(server *Server) *memberAPI {
	s := &memberAPI{
		Server:     server,
		screens:    newFeedRoom(screenFeeds),
		programs:   newFeedRoom(programFeeds),
		heartbeats: newHeartbeats(server.node.CurrentWithin),
		proofs:     schedule.NewTurns(routeConcurrency),
	}
	s.batcher = newBatcher(s)
	return s
}

func (s *memberAPI) addMemberRoutes() {
	s.addOrderRoutes()
	s.addAccountRoutes()
	s.addSettingRoute()
	s.addHistoryRoutes()
	s.addExportRoutes()
	s.addMandateRoutes()
}
