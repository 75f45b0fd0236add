package flow

const (
	// CatchUpShare is how many bytes of backlog each byte of a new round pays for, for each follower that
	// is catching up. With three, a node is current again in half the time that it was away, at worst.
	CatchUpShare = 3
	// PiecesInBatch pieces make a batch, which is the most that is saved up.
	PiecesInBatch = 8
	// QuickRoundMs is how soon a round commits if it meets no queue worth the name.
	QuickRoundMs = 5
)

// A CatchUpLimit is a token bucket for the replication backlog: the entries that followers have missed.
//
// Raft sends those as fast as they are taken, which on a full machine or a thin network keeps
// payments waiting. So they get a multiple of what each round carries, which makes the backlog
// shrink under any load, and a piece whenever there is time to spare.
type CatchUpLimit struct {
	batchBytes int
	allowance  int
}

// NewCatchUpLimit returns a limit with no allowance yet.
func NewCatchUpLimit(batchBytes int) CatchUpLimit { return CatchUpLimit{batchBytes: batchBytes} }

// Allowance returns how many bytes may be sent. One large entry can make it negative.
func (l *CatchUpLimit) Allowance() int { return l.allowance }

// Spend notes that some of the backlog has been sent.
func (l *CatchUpLimit) Spend(bytes int) { l.allowance -= bytes }

// RoundSent earns the backlog its share of a round of this size. A building holds two nodes, and they return together.
func (l *CatchUpLimit) RoundSent(bytes int, cluster Cluster) {
	returning := min(max(countVoters(cluster, func(n Node) bool { return n.Active && !n.Serving }), 1), 2)
	l.allowance = min(l.allowance+returning*CatchUpShare*bytes, returning*l.batchBytes)
}

// RoundCommitted grants a piece if the round was quick, and the leader's members can spare its time.
func (l *CatchUpLimit) RoundCommitted(tookMs int64, demand Demand) {
	if tookMs <= QuickRoundMs && demand != Pressed {
		l.GrantPiece()
	}
}

// GrantPiece raises the allowance to one piece.
func (l *CatchUpLimit) GrantPiece() { l.allowance = max(l.allowance, l.batchBytes/PiecesInBatch, 1) }

// GrantBatches sets the allowance to so many whole batches.
func (l *CatchUpLimit) GrantBatches(n int) { l.allowance = n * l.batchBytes }
