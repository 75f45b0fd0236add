package agreement

// A Report is what one replica tells another of itself.
type Report struct {
	Build   string   `json:"build"`
	Digests []Digest `json:"digests,omitempty"`
	// Donors are the replicas from which this one is to take a copy.
	Donors []NodeID `json:"donors,omitempty"`
	// Mixed are the replicas that differ from this one, and have run another build meanwhile.
	Mixed []NodeID `json:"mixed,omitempty"`
	// Independent is set if this replica may second another by itself. Releases before level 3 never set it.
	Independent bool `json:"independent,omitempty"`
}

// keptDissent is enough for three peers that are asked at different moments to have a digest in common.
const keptDissent = 1024

// A peer is what is known of another replica.
type peer struct {
	Report // its last
	// ahead are digests of entries that this replica has yet to apply.
	ahead digests
	// compared is the last index at which the two have been compared, and dissent is empty if they agreed there.
	compared uint64
	dissent  digests
	// differsSince is the first index at which they were seen to differ.
	differsSince uint64
	// mixed is set if it has run another build since then.
	mixed bool
}

func (p *peer) differs() bool { return len(p.dissent) > 0 }

// hear keeps the earliest digests that are ahead, so that a replica which stays behind still comes to some.
func (p *peer) hear(report Report, own digests) {
	p.Report = report
	p.catchUp(own)
	if ahead := p.compare(inOrder(report.Digests), own); len(p.ahead) == 0 {
		p.ahead = ahead
	}
}

func (p *peer) catchUp(own digests) { p.ahead = p.compare(p.ahead, own) }

func (p *peer) compare(theirs, own digests) (ahead digests) {
	for i, other := range theirs {
		if other.Index > own.last() {
			return theirs[i:]
		}
		place, shared := own.search(other.Index)
		if !shared || other.Index < p.compared || other.State == noState {
			continue
		}
		p.compared = other.Index
		if own[place] == other {
			p.dissent = nil
			continue
		}
		if !p.differs() {
			p.differsSince = other.Index
		}
		p.dissent = p.dissent.newest(keptDissent).with(other)
	}
	return nil
}

func (p *peer) dissentedWith(digest Digest) bool {
	place, found := p.dissent.search(digest.Index)
	return found && p.dissent[place] == digest
}
