package repair

import (
	"context"
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"kestrelsound.coop/islandline/internal/consensus/flow"
	"kestrelsound.coop/islandline/internal/store/volume"
)

// shelfOfThree takes three steps to renew, and closes a volume of some length at each of some times.
type shelfOfThree struct {
	began  time.Time
	closes []time.Duration
	pages  uint64
	steps  []int
}

func (s *shelfOfThree) Volumes() (labels []volume.Label) {
	for _, at := range s.closes {
		if last := volume.Last(labels); at <= time.Since(s.began) {
			labels = append(labels, last.Next(last.End+s.pages, volume.Hash{}))
		}
	}
	return labels
}

func (s *shelfOfThree) RenewScreenfuls(step int) (bool, error) {
	s.steps = append(s.steps, step)
	<-time.After(time.Second)
	return step < 2, nil
}

func TestScreenfulsAreRenewedOnceInEachLull(t *testing.T) {
	const full = shortHistory / volume.PageBytes
	var flood []time.Duration
	for at := time.Duration(0); at < time.Hour; at += lull / 2 {
		flood = append(flood, at)
	}
	for name, c := range map[string]struct {
		closes  []time.Duration
		pages   uint64
		hasRoom bool
		demand  flow.Demand
		want    []int
	}{
		"two volumes":     {[]time.Duration{0, 10 * time.Minute}, full, true, flow.Calm, []int{0, 1, 2, 0, 1, 2}},
		"cut short":       {[]time.Duration{0, 2*lull + 5*time.Second}, full, true, flow.Calm, []int{0, 1, 2, 0, 1, 2}},
		"a pressed node":  {[]time.Duration{0}, full, true, flow.Pressed, []int{0}},
		"a flood":         {flood, full, true, flow.Calm, nil},
		"a short history": {[]time.Duration{0}, full / 2, true, flow.Calm, nil},
		"a full disk":     {[]time.Duration{0}, full, false, flow.Calm, nil},
	} {
		synctest.Test(t, func(t *testing.T) {
			shelf := &shelfOfThree{began: time.Now(), closes: c.closes, pages: c.pages}
			ctx, cancel := context.WithTimeout(t.Context(), time.Hour-time.Second)
			defer cancel()
			RenewScreenfuls(ctx, shelf, func() flow.Demand { return c.demand }, func() bool { return c.hasRoom }, slog.New(slog.DiscardHandler))
			if !slices.Equal(shelf.steps, c.want) {
				t.Errorf("with %s the steps were %v", name, shelf.steps)
			}
		})
	}
}
