package api

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"kestrelsound.coop/islandline/internal/limit/schedule"
)

const (
	// feedsAtOnce take well under a millisecond to read, at a sale each.
	feedsAtOnce = 128
	// restStep is the least time between two ends of rests, so that feeds come back in company.
	restStep = feedRest / 2
)

// A feeder sends all feeds their lines, on one goroutine that runs while any is due. Those that are due
// together share a turn at a core and a second. One that needs the books, or is not among its
// account's urgent few, goes alone. Every feed here has been claimed.
type feeder struct {
	server *memberAPI
	spawn  func(func())

	mu           sync.Mutex // is taken during commits, so nothing under it may wait
	due, resting []*feed
	running      bool
	alarm        *time.Timer
	alarmAt      time.Duration // since started; zero if it is not set
}

func newFeeder(s *memberAPI, spawn func(func())) *feeder {
	fr := &feeder{server: s, spawn: spawn}
	fr.alarm = time.AfterFunc(math.MaxInt64, fr.endRests)
	return fr
}

func (fr *feeder) add(f *feed) {
	now := time.Since(started)
	fr.mu.Lock()
	defer fr.mu.Unlock()
	fr.place(f, now)
}

// place needs mu.
func (fr *feeder) place(f *feed, now time.Duration) {
	if f.restsUntil > now {
		fr.resting = append(fr.resting, f)
		if at := max(f.restsUntil, now+restStep); fr.alarmAt == 0 || at+restStep < fr.alarmAt {
			fr.alarmAt = at
			fr.alarm.Reset(at - now)
		}
		return
	}
	fr.due = append(fr.due, f)
	if !fr.running {
		fr.running = true
		fr.spawn(fr.run)
	}
}

func (fr *feeder) endRests() {
	fr.mu.Lock()
	defer fr.mu.Unlock()
	rested, now := fr.resting, time.Since(started)
	fr.resting, fr.alarmAt = rested[:0], 0
	for _, f := range rested {
		fr.place(f, now)
	}
	clear(rested[len(fr.resting):])
}

func (fr *feeder) run() {
	for due := fr.takeDue(nil); len(due) > 0; due = fr.takeDue(due) {
		for some := range slices.Chunk(due, feedsAtOnce) {
			fr.serve(some, true)
		}
	}
}

// takeDue ends the run if none is due.
func (fr *feeder) takeDue(spare []*feed) (due []*feed) {
	clear(spare)
	fr.mu.Lock()
	defer fr.mu.Unlock()
	if fr.running = len(fr.due) > 0; fr.running {
		due, fr.due = fr.due, spare[:0]
	}
	return due
}

// serve sends each feed one piece, if it has one.
func (fr *feeder) serve(feeds []*feed, inCompany bool) {
	feeds = slices.DeleteFunc(feeds, func(f *feed) bool { return !f.isReady() || inCompany && fr.leavesFirst(f) })
	if len(feeds) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(fr.server.closing, regionTimeout)
	defer cancel()
	for _, f := range feeds {
		f.who.Context, f.who.inCompany = ctx, inCompany
	}
	gather := func() { feeds = slices.DeleteFunc(feeds, fr.leavesToGather) }
	if !inCompany {
		gather()
	} else if fr.server.cores.Do(ctx, schedule.Job{Class: schedule.Sale, Sender: schedule.Sender{Group: sharedTurn{}}}, gather) != nil {
		for _, f := range feeds {
			f.watch.End()
		}
	}
	secondAll(ctx, fr.server.node, feeds, func(f *feed) { f.watch.End() })
	for _, f := range feeds {
		f.send()
	}
}

func (fr *feeder) serveAlone(f *feed) { fr.spawn(func() { fr.serve([]*feed{f}, false) }) }

// leavesFirst sends a feed on alone if it may not share a turn.
func (fr *feeder) leavesFirst(f *feed) bool {
	leaves := !f.keepsCompany()
	if leaves {
		fr.serveAlone(f)
	}
	return leaves
}

// leavesToGather has a feed make its piece, or reports that it has gone to do so alone.
func (fr *feeder) leavesToGather(f *feed) bool {
	err := fr.server.survive(f.gather)
	if err == errWouldWait {
		fr.serveAlone(f)
		return true
	}
	if err != nil {
		f.watch.End()
	}
	return false
}
