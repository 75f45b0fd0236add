package consensus

// rollCallTicks is how long a peer has to answer a roll call, and how long its answer counts.
const rollCallTicks = 4

// A rollCall tells whether a peer still hears this node, and is heard by it. Any message that echoes a newer timestamp is an answer.
type rollCall struct {
	echo int64
	// These are ticks. due is zero unless an answer is awaited.
	answered, due int64
}

func (r *rollCall) hear(echo, tick int64) {
	if echo > r.echo {
		*r = rollCall{echo: echo, answered: tick}
	}
}

func (r *rollCall) isMissed(tick int64) bool { return r.due != 0 && tick >= r.due }

// callRoll probes the other voters while members are queueing here. That may be because
// some have failed, and the periodic reports would take two seconds to show it.
func (c *Core) callRoll() {
	if !c.config.Processor.isCongested() {
		return
	}
	for _, id := range c.members.Voters {
		if r := &c.peer(id).rollCall; id != c.self.id && r.due == 0 && c.now-r.answered >= rollCallTicks {
			r.due = c.now + rollCallTicks
			c.send(c.envelope(probeMessage, id))
		}
	}
}
