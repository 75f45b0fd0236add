package scenario

import (
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/check/crowd"
	"kestrelsound.coop/islandline/check/promise"
	"kestrelsound.coop/islandline/check/rig"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/order"
)

// storm deals every region faults, while links come and go and boats sail.
func storm(t *trial) {
	t.trade(240)
	until := t.Record.Now() + 100*time.Second
	t.together(
		func(t *trial) { t.inEach(func(t *trial, r *rig.Region) { t.torment(r, until) }) },
		func(t *trial) {
			for t.Record.Now() < until {
				r := crowd.Pick(t.Rand, t.Regions())
				t.split(r, func() { t.wait(13, 16) })
				t.wait(1, 4)
				t.byBoat(crowd.Pick(t.Rand, t.Regions()))
			}
		},
	)
	// One calm split shows whether a cancel wins, and a cap is tried while nothing else fails.
	regions := t.Regions()
	t.together(
		func(t *trial) { t.split(regions[0], func() { t.wait(4, 5) }) },
		func(t *trial) { t.holdUnderACap(regions[1], regions[2]) },
	)
	t.wait(5, 5)
	t.finish(promise.Drives, promise.AnyCourier)
}

// byBoat cuts a region's links, and has it trade by drives that meet mishaps.
func (t *trial) byBoat(r *rig.Region) {
	t.say("%s: trades by boat", r.Name)
	defer t.cutLinks(r)()
	t.wait(1, 3)
	first, second := t.load(r), t.load(r)
	switch t.IntN(3) {
	case 0:
		t.damage(first)
	case 1:
		first, second = second, first
	}
	for _, port := range t.Regions() {
		if port != r {
			t.interrupt("courier", "unload", first, "--region", port.Name)
			t.together(func(t *trial) { t.unload(port, first) }, func(t *trial) { t.unload(port, second) })
			t.Run("courier", "load", second, "--region", port.Name, "--timeout", "10s")
		}
	}
	if t.IntN(3) > 0 { // or else it sinks
		t.unload(r, second)
	}
}

// load puts a region's cargo on a new drive, at the second attempt. It may fail, if the region is down.
func (t *trial) load(r *rig.Region) (drive string) {
	drive = t.NewFile("drive")
	rig.Must(os.Mkdir(drive, 0o700))
	t.interrupt("courier", "load", drive, "--region", r.Name)
	t.Run("courier", "load", drive, "--region", r.Name, "--timeout", "10s")
	return drive
}

var credited = regexp.MustCompile(`[1-9][\d,]* credited`)

func (t *trial) unload(r *rig.Region, drive string) rig.Result {
	result := t.Run("courier", "unload", drive, "--region", r.Name, "--timeout", "10s")
	if credited.MatchString(result.Output) {
		t.Record.Expect(promise.Drives, true, "a drive brought %s exports", r.Name)
	}
	return result
}

// interrupt kills a command as it works.
func (t *trial) interrupt(args ...string) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Duration(20+t.IntN(200))*time.Millisecond)
	defer cancel()
	_ = t.Command(ctx, args...).Run()
}

// damage flips a bit in each file on a drive, or cuts it short.
func (t *trial) damage(drive string) {
	rig.Must(filepath.WalkDir(drive, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(path)
		if err != nil || len(content) == 0 {
			return err
		}
		if at := t.IntN(len(content)); t.IntN(3) == 0 {
			content = content[:at]
		} else {
			content[at] ^= 1 << t.IntN(8)
		}
		return os.WriteFile(path, content, 0o600)
	}))
}

// holdUnderACap sends two exports that a cap cannot hold. One is cancelled, and one waits until the cap is lifted.
func (t *trial) holdUnderACap(source, destination *rig.Region) {
	const limit charter.Amount = 1e9 // far above all other trade
	here, there := t.crowd.Visit(source), t.crowd.Visit(destination)
	setCap := func(limit charter.Amount, replaces order.ID) order.ID {
		set := there.SignAs(there.Town.Treasury.Address, order.NewID(), 0, order.SetCap{Source: source.ID, Cap: limit, Replaces: replaces}, t.Trustees[:2]...)
		there.Must(set)
		return set.Digest()
	}
	payer := here.Town.Treasury
	send := func() client.ExportID {
		return *here.Must(here.Sign(payer, order.Pay{To: there.Town.Treasury.Address, Amount: limit + limit/2})).Export
	}
	becomes := func(id client.ExportID, what string, holds func(*client.Export) bool) {
		var last *client.Export
		came := rig.Within(time.Minute, func() bool {
			last = here.ReadExport(payer, id)
			return last != nil && holds(last)
		})
		t.Record.Expect(promise.Caps, came, "export %v was not %s within a minute: %+v", id, what, last)
	}
	first := setCap(limit, order.ID{})
	waits, cancelled := send(), send()
	becomes(cancelled, "held", func(e *client.Export) bool { return e.Held })
	here.Must(here.Sign(payer, order.Cancel{Destination: destination.ID, Index: cancelled.Index}))
	becomes(cancelled, "refunded", func(e *client.Export) bool { return e.State == client.ExportRefunded })
	becomes(waits, "still held", func(e *client.Export) bool { return e.Held })
	setCap(0, first)
	becomes(waits, "imported", func(e *client.Export) bool { return e.State == client.ExportImported })
}

// relay keeps two regions apart for good, while the third, which joins them, fails and keys change.
func relay(t *trial) {
	regions := t.Regions()
	near, middle, far := regions[0], regions[1], regions[2]
	t.cutLinks(near, far)
	t.trade(200)
	until := t.Record.Now() + 60*time.Second
	t.together(
		func(t *trial) { t.torment(middle, until) },
		func(t *trial) {
			// The relay meets each in turn, as if through satellite windows.
			for t.Record.Now() < until {
				for _, dark := range []*rig.Region{near, far} {
					heal := t.cutLinks(middle, dark)
					t.wait(3, 7)
					heal()
				}
			}
		},
		func(t *trial) {
			t.wait(5, 25)
			t.rotateAll(near)
			t.rotateAll(far)
		},
	)
	t.finish(promise.Relays, promise.AnyCourier)
}
