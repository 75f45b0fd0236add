package consensus

import (
	"encoding/binary"

	"kestrelsound.coop/islandline/internal/consensus/raftlog"
	"kestrelsound.coop/islandline/internal/wire"
)

// Trust is how far a node's memory of its promises can be trusted. Within a
// boot it only rises, unless the log shows that the node has run elsewhere.
type Trust uint8

const (
	// Lost nodes know that they have forgotten. They can object, and no more.
	Lost Trust = iota
	// Suspect nodes may have forgotten.
	Suspect
	// Clean nodes have forgotten nothing that matters.
	Clean
	// unheard is no node's trust level. In a count it is one that has not agreed.
	unheard
)

func (s Trust) String() string { return [...]string{"lost", "suspect", "clean"}[s] }

// MarshalText gives the trust level's name.
func (s Trust) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// A diskTrust is all that this node knows of how far one boot's disk can be trusted, be it
// a peer's or its own. Only the methods in this file change it.
//
// A parameter named latest is the latest run of the disk's node, by this node's log.
type diskTrust struct {
	// claimed is how far the node says that its disk can be trusted, and claim is its evidence.
	claimed Trust
	claim   claim
	// trust is how far we do: less, if our log shows that it has since run elsewhere.
	trust Trust
	// written is the furthest write that any boot of the node has reported: see rollback.go.
	written writePosition

	// The rest is known only of this node's own disk.

	// reason explains the verdict of OpenDisk.
	reason string
	// rejoined is set once this boot has applied its own rejoin entry.
	rejoined bool
	// staleWitnessPossible is set if the node started without its witness file, which could still
	// validate an old copy of this disk. It ends when every majority knows that witness to be stale.
	staleWitnessPossible bool
	// rolledBack is set if a peer has heard of a write that the disk lacks.
	rolledBack bool
}

// initialTrust returns what OpenDisk found.
func (d *Disk) initialTrust() diskTrust {
	state := d.log.State()
	return diskTrust{
		claimed: d.trust, trust: Suspect, reason: d.reason, staleWitnessPossible: d.staleWitnessPossible,
		claim: claim{run: d.run, incarnation: state.Incarnation, rejoinIndex: state.RejoinIndex},
	}
}

// nextBoot returns what is still known once a peer has restarted.
func (d *diskTrust) nextBoot() diskTrust { return diskTrust{trust: Suspect, written: d.written} }

// judge holds the node's claim against the log.
func (d *diskTrust) judge(latest rejoin) { d.trust = latest.judge(d.claimed, d.claim) }

// hearClaim takes what a message says of its sender. Messages may be overtaken, so it keeps the newest.
func (d *diskTrust) hearClaim(claimed Trust, evidence claim, latest rejoin) {
	d.claimed = max(d.claimed, claimed)
	if evidence.rejoinIndex > d.claim.rejoinIndex || evidence.rejoinIndex == d.claim.rejoinIndex && !d.claim.vouched {
		d.claim = evidence
	}
	d.judge(latest)
}

// hearWritten takes a peer's word for how far it has written.
func (d *diskTrust) hearWritten(written writePosition) {
	if d.written.before(written) {
		d.written = written
	}
}

// assumeClean is for a dismissed node, in whose name this one answers.
func (d *diskTrust) assumeClean() { d.trust = Clean }

// hasRejoined reports whether the node is clean by its latest run's own rejoin entry.
func (d *diskTrust) hasRejoined(latest rejoin) bool {
	return d.trust == Clean && !d.claim.vouched && latest.run == d.claim.run && d.claim.rejoinIndex >= latest.index
}

// claimClean takes new evidence that this node's own disk is current.
func (d *diskTrust) claimClean(evidence claim) {
	d.claimed = Clean
	d.claim = evidence
}

// applyRejoin notes that this boot has applied its own rejoin entry, and returns that as evidence.
func (d *diskTrust) applyRejoin(index uint64) claim {
	d.rejoined = true
	d.staleWitnessPossible = false
	return claim{run: d.claim.run, incarnation: d.claim.incarnation, rejoinIndex: index}
}

// witnessErased takes an operator's word that no stale witness exists, and reports whether that is news.
func (d *diskTrust) witnessErased() (news bool) {
	news = d.staleWitnessPossible
	d.staleWitnessPossible = false
	return news
}

// noteWritten is due whenever a write to this node's log has become durable. A lost node reports none,
// just as it writes no witness: nothing rests on them, and its right disk may yet be put back.
func (d *diskTrust) noteWritten(log *raftlog.Log) {
	state := log.State()
	if state.Lost {
		return
	}
	newest, _ := log.Stamps()
	d.written = writePosition{rejoinIndex: state.RejoinIndex, sequence: newest.Sequence}
	if d.rejoined && state.RejoinIndex == d.claim.rejoinIndex {
		d.rolledBack = false // Until the disk had the rejoin entry, a restart would have rolled it back again.
	}
}

// detectRollback takes the furthest write of this node's that a peer has heard of. It reports
// whether that is the first proof that the disk has been rolled back.
func (d *diskTrust) detectRollback(heard writePosition) bool {
	own := d.written
	sameDisk := own.rejoinIndex != 0 && own.rejoinIndex == heard.rejoinIndex && own.rejoinIndex == d.claim.rejoinIndex
	if !sameDisk || !own.before(heard) || d.trust == Lost || d.rolledBack {
		return false
	}
	d.rolledBack = true
	return true
}

// beginRun withdraws this node's claim to be clean.
func (d *diskTrust) beginRun(run uint64) {
	d.claimed = Suspect
	d.claim = claim{run: run, incarnation: d.claim.incarnation, rejoinIndex: d.claim.rejoinIndex}
	d.rejoined = false
}

// toResume returns the run and the incarnation that the next boot should carry on, or zeros
// if it must begin its own. The run is kept in the witness, and the incarnation on the disk.
func (d *diskTrust) toResume() (run, incarnation uint64) {
	if d.rejoined {
		return 0, 0
	}
	return d.claim.run, d.claim.incarnation
}

// explain says why this node's disk is trusted as far as it is.
func (d *diskTrust) explain() string {
	if d.rolledBack {
		return "a peer has heard of a write that its disk lacks"
	}
	if d.trust < d.claimed {
		return "it has since run on another disk, or without its mark"
	}
	return d.reason
}

// A claim is the ground on which a node calls itself clean.
type claim struct {
	run         uint64
	incarnation uint64
	rejoinIndex uint64 // the index of the last rejoin entry of its own that it applied
	vouched     bool   // by an operator, since that rejoin entry
}

func (c claim) append(data []byte) []byte {
	data = binary.BigEndian.AppendUint64(data, c.run)
	data = binary.BigEndian.AppendUint64(data, c.incarnation)
	data = binary.AppendUvarint(data, c.rejoinIndex)
	return wire.AppendBool(data, c.vouched)
}

func readClaim(r *wire.Reader) claim {
	return claim{run: r.Uint64(), incarnation: r.Uint64(), rejoinIndex: r.Uvarint(), vouched: r.Bool()}
}

// A writePosition names a durable write to a node's log. Sequences are comparable
// only between two rejoin entries, since a new disk counts from the start.
type writePosition struct{ rejoinIndex, sequence uint64 }

func (p writePosition) before(other writePosition) bool {
	return p.rejoinIndex < other.rejoinIndex || p.rejoinIndex == other.rejoinIndex && p.sequence < other.sequence
}

func (p writePosition) append(data []byte) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(data, p.rejoinIndex), p.sequence)
}

func readWritePosition(r *wire.Reader) writePosition {
	return writePosition{rejoinIndex: r.Uvarint(), sequence: r.Uvarint()}
}
