package api

import (
	"time"

	"kestrelsound.coop/islandline/internal/httpd"
)

// A feed sends until anything goes wrong, and need not say what: the client asks again from its
// last line, and is either served or told. Whoever has claimed a feed ends with send, or hands it to the feeder.

func (f *feed) asked() *caller { return &f.who.caller }

// start sends the opening piece, which has been seconded.
func (f *feed) start(header []byte) {
	f.claimed.Store(true)
	if f.standby {
		f.watch.IgnoreImports()
	}
	wake := f.wake
	f.watch.OnWake(wake)
	f.server.heartbeats.join(f)
	flow := f.client.Stream(header, f.next.finish(), wake)
	f.noteSent()
	if !f.lasts() {
		f.end()
		return
	}
	if f.watch.HasNews() { // It may have come before there was anyone to wake.
		f.wake()
	}
	f.letGo(flow)
}

// wake never waits, and takes no lock but the feeder's.
func (f *feed) wake() {
	f.woken.Store(true)
	if f.claimed.CompareAndSwap(false, true) {
		f.feeder.add(f)
	}
}

// beat has the feed write something.
func (f *feed) beat() {
	f.owesBeat.Store(true)
	if !f.watch.HasNews() && f.claimed.CompareAndSwap(false, true) {
		f.send()
	} else {
		f.wake()
	}
}

// isReady reports whether the feed has lines to gather, and a client that can take them. If not, it has been seen to.
func (f *feed) isReady() bool {
	f.woken.Store(false)
	if f.hasLines() && !f.watch.Ended() && f.client.Flow() == httpd.Flowing {
		return true
	}
	f.send()
	return false
}

// send writes the piece that has been gathered and seconded, or else a heartbeat if one is owed. The
// pass is judged after the lines were taken, so none of them is from after its end.
func (f *feed) send() {
	if !f.lasts() {
		f.end()
		return
	}
	flow := f.client.Flow()
	if f.next == nil && flow == httpd.Flowing && f.owesBeat.Load() {
		f.next = newPiece()
	}
	if f.next != nil {
		if f.next.lines > 0 {
			f.toldAt.Store(f.server.heartbeats.steps.Load())
		}
		flow = f.client.Send(f.next.finish())
		f.noteSent()
	}
	f.letGo(flow)
}

func (f *feed) noteSent() {
	f.spoke.Store(true)
	f.owesBeat.Store(false)
	if f.next.lines > 0 && f.sent.Seq >= f.newest {
		f.restsUntil = time.Since(started) + f.rest()
	}
	f.next.recycle()
	f.next = nil
}

// letGo gives up the claim. A client that is behind wakes the feed once it has caught up.
func (f *feed) letGo(flow httpd.Flow) {
	if flow == httpd.Gone {
		f.end()
		return
	}
	hasBacklog := flow == httpd.Flowing && f.sent.Seq < f.newest
	f.claimed.Store(false)
	if hasBacklog || f.woken.Load() {
		f.wake()
	}
}

// end keeps the claim for ever.
func (f *feed) end() {
	f.server.heartbeats.leave(f)
	f.close()
	f.client.End()
}
