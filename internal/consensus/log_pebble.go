//go:build pebblelog

package consensus

import "kestrelsound.coop/islandline/internal/consensus/raftlog"

type raftLog = raftlog.PebbleLog

var openRaftLog = raftlog.OpenPebble
