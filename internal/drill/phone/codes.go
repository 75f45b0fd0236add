package phone

import (
	"context"
	"time"

	"kestrelsound.coop/islandline/client"
)

// Scout follows an account as a till does, and returns the node that its codes would name.
// Tills are in other processes than phones, so a few scouts stand for them.
func (d *Device) Scout(ctx context.Context) (node func() (int, bool)) {
	d.witness = unheard{}
	w := &watch{Device: d, live: func() {}}
	go w.run(ctx)
	return func() (int, bool) { return int(w.node.Load()), w.following.Load() }
}

// BeginAt is told the node that a code names.
func (d *Device) BeginAt(node int) {
	d.doors.demote(d.doors.front())
	d.doors.move(&d.doors.all[1+node], 0)
}

type unheard struct{}

func (unheard) Read(Reading)                  {}
func (unheard) Line(client.Line, time.Time)   {}
func (unheard) Dropped(int, time.Time, error) {}
