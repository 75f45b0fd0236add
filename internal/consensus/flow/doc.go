// Package flow holds the timing decisions of consensus: when to send, how much,
// and whom to give up on.
//
//   - Group commit: [GroupCommit] and [PauseMs] space out rounds under load.
//   - Backpressure: [LoadMeter] finds what members [Demand] of a node, and [BulkPacer] has
//     the bulk lane yield to that.
//   - Replication backlog: [CatchUpLimit] throttles what a follower has missed, and
//     [Lag] tells a follower that it is too far behind to serve clients.
//   - Latency monitoring: [LatencyMonitor] finds a node that is slower than most.
//   - Failure detection: [Detector] tells a follower when to suspect its leader.
//
// Nodes learn of each other through the [Health], [Load] and [Timestamps] that every
// message carries.
//
// Nothing here bears on safety. The package imports neither Raft nor the log, sends
// nothing and reads no clock. It is given times and a read-only [Cluster], and returns
// advice. The worst that wrong advice can cause is a delay or a needless election.
//
// A parameter named now is a reading of a monotonic clock in milliseconds, and one
// named tick is a count of ticks. No type here is safe for concurrent use.
//
// # Yielding to members
//
// A node is [Pressed] while its members queue for a core or a handshake, its cores are 90% full, or it
// collects garbage. While another node is away, half full is enough. As long as any node is pressed, only
// a trickle of bulk enters the log. Otherwise bulk keeps a pace that each calm tick raises, and each pressed one
// lowers unless a node is collecting. So the rule needs to know nothing of what an entry costs.
// A node that cannot spare even the trickle proposes smaller entries: see [Strain].
//
// # Changing leaders
//
// Followers depose a leader that leaves them unanswered for 60 ms or more, and a leader that is
// slower than most hands over. A minority's doubt, or a stall of all the nodes, deposes nobody. If
// every leader seems slow, the lead moves twice, and then at most once a minute. A leader also hands
// over if it lacks its new key, gets no checkpoint signed for a minute, or is the only node that
// reaches no other region.
//
// While most nodes are slow, every time limit by which they judge a leader is longer: see [Slowdown].
package flow
