package check

import (
	"testing"
	"time"

	"kestrelsound.coop/islandline/internal/lab/drill/record"
)

// fault returns one that struck Skerry between so many seconds from now.
func (b *bank) fault(from, until time.Duration) record.Fault {
	return record.Fault{Region: skerry, From: b.now.Add(from * time.Second), Until: b.now.Add(until * time.Second)}
}

// refuseARead has a read go unanswered for five seconds, in which four payments are made.
func (b *bank) refuseARead() {
	call := record.Call{Sent: b.now, Done: b.now.Add(5 * time.Second)}
	b.Reads = append(b.Reads, record.Read{Call: call, Account: ann})
	for range 4 {
		b.pay("", ann, bob, 1)
	}
}

func TestAnOutageExcusesOnlyItsOwnTimeInASplit(t *testing.T) {
	for name, c := range map[string]struct {
		outages [][2]time.Duration
		kept    bool
	}{
		"one of a second":       {[][2]time.Duration{{1, 2}}, false},
		"one of nearly all":     {[][2]time.Duration{{3, 12}}, true},
		"two that add up":       {[][2]time.Duration{{7, 12}, {1, 5}}, true},
		"two at the same time":  {[][2]time.Duration{{1, 6}, {2, 7}}, false},
		"one begun long before": {[][2]time.Duration{{-60, 2}}, false},
	} {
		b := newBank()
		b.Splits = []record.Split{{Region: skerry, From: b.now, Until: b.now.Add(13 * time.Second)}}
		for _, span := range c.outages {
			outage := b.fault(span[0], span[1])
			outage.Outage = true
			b.Faults = append(b.Faults, outage)
		}
		for range 12 {
			b.answer("", b.content(ann, bob, 1), record.Reply{Answer: record.Busy})
		}
		if result := Check(&b.finish(true).Record); result.OK() != c.kept {
			t.Errorf("with %s: %+v", name, broken(result))
		}
	}
}

func TestARegionThatStopsPayingPartWayThroughAShortSplitBreaksP6(t *testing.T) {
	b := newBank()
	split := record.Split{Region: skerry, From: b.now}
	b.pay("", ann, bob, 1)
	split.Awaited = b.now.Add(time.Second)
	b.answer("", b.content(ann, bob, 1), record.Reply{Answer: record.Busy})
	split.Until = b.call().Done
	b.Splits = []record.Split{split}
	if Check(&b.finish(true).Record).Verdicts[P6].Broken == 0 {
		t.Error("it passed")
	}
}

func TestOnlyAFaultInItsRegionsNodesOrAStallExcusesAnUnansweredRead(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*bank, *record.Fault)
		kept   bool
	}{
		"a fault meanwhile": {func(*bank, *record.Fault) {}, true},
		"a split":           {func(_ *bank, f *record.Fault) { f.LinksOnly = true }, false},
		"a fault elsewhere": {func(_ *bank, f *record.Fault) { f.Region = holm }, false},
		"a moment's fault":  {func(_ *bank, f *record.Fault) { f.Until = f.From + 1 }, false},
		"a machine's stall": {func(b *bank, f *record.Fault) {
			f.Region = holm
			for i := range b.Orders {
				b.Orders[i].Done = b.Reads[0].Done
			}
			b.now = b.Reads[0].Done
		}, true},
	} {
		b := newBank()
		b.Faults = []record.Fault{b.fault(1, 4)}
		b.refuseARead()
		c.change(b, &b.Faults[0])
		if result := Check(&b.finish(true).Record); result.OK() != c.kept {
			t.Errorf("with %s: %+v", name, broken(result))
		}
	}
}

func TestWrongClocksExcuseOnlyLaterDatesAndOnlyByTheirError(t *testing.T) {
	for name, c := range map[string]struct {
		from, wrongBy time.Duration
		kept          bool
	}{
		"an hour's error before": {0, time.Hour, true},
		"a minute's error":       {0, time.Minute, false},
		"an hour's error after":  {2, time.Hour, false},
	} {
		b := newBank()
		jump := b.fault(c.from, c.from)
		jump.ClockError = c.wrongBy
		b.Faults = []record.Fault{jump}
		b.pay("overdraft", ann, bob, openingBalance+1)
		b.order("overdraft").Time += 3_600_000
		if result := Check(&b.finish(true).Record); result.OK() != c.kept {
			t.Errorf("with %s: %+v", name, broken(result))
		}
	}
}

func TestAnOrderExpiresEarlyOnlyIfClocksWereWrongAndItsEraHasEnded(t *testing.T) {
	for _, jumped := range []bool{true, false} {
		for _, ended := range []bool{true, false} {
			b := story().finish(true)
			if jumped {
				b.Faults = append(b.Faults, record.Fault{Region: ann.Region, ClockError: time.Hour})
			}
			early := b.order("expired")
			early.NotAfter = early.Time
			early.EraEnded = ended
			if result := Check(&b.Record); result.OK() != (jumped && ended) {
				t.Errorf("clocks jumped: %t; the era ended: %t; %+v", jumped, ended, broken(result))
			}
		}
	}
}
