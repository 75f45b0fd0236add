//go:build !pebblelog

package consensus

import "kestrelsound.coop/islandline/internal/consensus/raftlog"

type raftLog = raftlog.Log

var openRaftLog = raftlog.Open
