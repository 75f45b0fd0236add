package ingress

import "kestrelsound.coop/islandline/internal/limit/schedule"

// A cancel or a refund is applied more slowly than five nodes can check it, so the lone ones of many payers would
// pile up in the log as a batch does. They have a queue of their own, and leave it as one batch would: behind
// payments at the cores, and through the window of heavy requests.

// slowWork is the most in one proposal of them. The window holds four, and none takes the bulk lane,
// where a lone member would wait behind a flood.
const slowWork = requestWork / 2

// slowSender takes its turn at the window like one payer.
type slowSender struct{}

// RunSlow turns lone cancels and refunds into proposals until the node stops.
func (o *Orders) RunSlow() {
	for o.life.Err() == nil {
		if first := o.takeFrom(o.slowQueue); first != nil {
			o.proposeSlow(first)
			continue
		}
		select {
		case <-o.slowQueue.filled:
		case <-o.life.Done():
		}
	}
}

// proposeSlow waits for room, and then takes along what has queued meanwhile.
func (o *Orders) proposeSlow(first *request) {
	job := schedule.Job{Class: schedule.Batch, Sender: schedule.Sender{Group: slowSender{}}}
	room := job
	room.Size = slowWork
	var err error
	if first.window, err = o.window.Acquire(o.life, room); err != nil {
		o.shed(first)
		return
	}
	requests := []*request{first}
	for work := first.work; work+lightWork <= slowWork; {
		next := o.takeFrom(o.slowQueue)
		if next == nil {
			break
		}
		requests, work = append(requests, next), work+next.work
	}
	o.proposeChecked(job, requests)
}
