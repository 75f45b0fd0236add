package server

const (
	// A core can shake hands with some 750 phones a second, each of which stays for about ten.
	connectionsPerCore = 8192
	leastConnections   = 2 * connectionsPerCore
	// So many idle connections take about a third of Go's share of a MiB.
	connectionsPerMiB = 12
	// otherFiles are left for the store, the log, peers and links. Under a low limit those get three quarters of it.
	otherFiles = 3000
)

// connectionsFor returns how many clients a node keeps at once. Without more of them, more cores would
// only repeat the handshakes of phones that had been evicted while their members thought. Zero files means that the limit is unknown.
func connectionsFor(cores int, memoryMiB, files int64) int {
	connections := max(leastConnections, min(int64(cores)*connectionsPerCore, memoryMiB*connectionsPerMiB))
	if files > 0 {
		connections = min(connections, max(files-otherFiles, files/4))
	}
	return int(connections)
}
