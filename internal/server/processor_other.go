//go:build !linux

package server

import "kestrelsound.coop/islandline/internal/consensus"

// processor measures nothing, so only the leader's window paces imports.
func processor() consensus.Processor { return consensus.Processor{} }
