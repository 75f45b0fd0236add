package consensus

import (
	"bytes"
	"slices"

	"kestrelsound.coop/islandline/internal/sys/trial"
	"kestrelsound.coop/islandline/internal/wire"
)

const previewed = 4

// preview has every replica verify the next few bulk batches, and returns how many in a row a majority has, the leader included.
func (c *Core) preview() (ready int) {
	l := c.leading
	if l.previews == nil {
		l.previews = map[batchID][]NodeID{}
	}
	queued := l.queues[Bulk].batches
	for i, batch := range queued[:min(len(queued), previewed)] {
		id := idOf(batch)
		have, sent := l.previews[id]
		if !sent {
			l.previews[id] = nil
			c.effects.Previews = append(c.effects.Previews, batch)
			for _, to := range c.members.Voters {
				if to != c.self.id {
					m := c.envelope(previewMessage, to)
					m.batch = batch
					c.send(m)
				}
			}
		}
		if ready == i && len(have) > len(c.members.Voters)/2 && slices.Contains(have, c.self.id) {
			ready++
		}
	}
	return ready
}

func (c *Core) notePreviewed(by NodeID, id batchID) {
	if l := c.leading; l != nil {
		if have, sent := l.previews[id]; sent {
			l.previews[id] = append(have, by)
		}
	} else if by == c.self.id && c.leader != 0 {
		m := c.envelope(previewedMessage, c.leader)
		m.batch = encodeBatch(id, nil, 0)
		c.send(m)
	}
}

type preview struct {
	id       batchID
	proposal []byte
	prepared any
}

func (r *Runner) preview() {
	each(r, r.previews, func(batch []byte) error {
		var p preview
		p.id = readBatch(wire.NewReader(batch), func(proposal []byte) { p.proposal = proposal }).batchID
		f := &r.prepareQueue
		f.mu.Lock()
		late := slices.Contains(f.logged, p.id)
		f.mu.Unlock()
		if late {
			return nil
		}
		trial.Do(func() { p.prepared = f.machine.Prepare(p.proposal) })
		f.mu.Lock()
		f.previews = append(f.previews[max(0, len(f.previews)-12):], p)
		f.mu.Unlock()
		r.step(func(c *Core) { c.notePreviewed(c.self.id, p.id) })
		return nil
	})
}

func (f *prepareQueue) takePreview(proposal []byte) any {
	f.mu.Lock()
	defer f.mu.Unlock()
	for i, p := range f.previews {
		if bytes.Equal(p.proposal, proposal) {
			f.previews = slices.Delete(f.previews, i, i+1)
			return p.prepared
		}
	}
	return nil
}
