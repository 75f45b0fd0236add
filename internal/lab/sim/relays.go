package sim

import (
	"bytes"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/internal/courier/spool"
	"kestrelsound.coop/islandline/internal/ledger"
)

// relayQuota is eight small parcels, so that sources often run out of it.
const relayQuota = 32 << 10

func (r *region) openHold(quota int64) {
	var err error
	r.spool, err = spool.Open(vfs.NewMem(), "hold", quota)
	r.must(err, "opening a hold")
}

func (m *member) keepForRelay(b *boot, piece cargo.Piece) {
	if m.spool == nil {
		m.openHold(relayQuota)
	}
	if m.spool.Keep(b.Charter(), m.region.id, piece).Relayed > 0 {
		m.note("parcel relayed")
	}
}

// loadRelayed first lets go of what the ledger's notices make useless, as a courier does.
func (m *member) loadRelayed() (drive []byte) {
	if m.spool == nil || !m.awake() {
		return nil
	}
	m.must(m.boot.ViewStale(func(view ledger.View) error {
		for notice := range view.Notices() {
			note, _ := certificate.ReopenNotice(notice.Raw)
			if statement, ok := note.(*certificate.Statement); ok {
				m.spool.NoteStatement(statement)
			}
		}
		return nil
	}), "listing notices")
	m.spool.NoteCharter(m.boot.Charter())
	loaded := cargo.Spans{}
	for _, held := range m.spool.Spans() {
		for span, frame := m.spool.Next(held.Stream, loaded); frame != nil; span, frame = m.spool.Next(held.Stream, loaded) {
			drive = append(drive, frame...)
			loaded.Add(span)
		}
	}
	return drive
}

// relayThroughChange has keys or nodes change while a relay holds cargo. The relay is then
// the only way between any two regions, and nobody sends it what it says that it holds.
func (w *world) relayThroughChange() {
	order := w.Perm(len(w.regions))
	source, relay, destination := w.regions[order[0]], w.regions[order[1]], w.regions[order[2]]
	relay.openHold(1 << 30)
	relay.onlyWay = true
	w.payAlong(route{source, destination})
	for tries := 0; len(relay.spool.Spans()) == 0 && tries < 10; tries++ {
		source.sendToRelay(relay)
	}
	held := len(relay.spool.Spans()) > 0
	event := "keys rotated with cargo at a relay"
	if w.chance(70) {
		for _, m := range pick(w, source, source, destination).serving() {
			m.rotate()
		}
	} else {
		event = "every node replaced with cargo at a relay"
		destination.replaceEveryNode()
	}
	w.recover()
	for round := 0; !w.allSettled(); round++ {
		if round == 20 {
			w.fail("P8: cargo is stranded at r%d, which holds %v: %s", relay.id, relay.spool.Spans(), w.describe())
		}
		for _, r := range w.regions {
			r.doChores()
			if r != relay {
				r.sendToRelay(relay)
				from := relay.anyMember()
				r.takeDrive(slices.Concat(from.load(), from.loadRelayed()))
			}
		}
	}
	relay.onlyWay = false
	if held {
		w.note(event)
	}
}

func (r *region) replaceEveryNode() {
	for _, m := range r.serving() {
		m.hireSuccessor(false).start()
		if !r.until(120*second, func() bool { return r.replacing == 0 }) {
			r.fail("P6: a node cannot be replaced: %s", r.describe())
		}
	}
}

func (r *region) sendToRelay(relay *region) {
	held := cargo.Spans{}
	held.Add(relay.spool.Spans()...)
	var drive []byte
	reader := cargo.NewReader(bytes.NewReader(r.anyMember().load()))
	for piece, err := reader.Next(); err == nil; piece, err = reader.Next() {
		if piece.Parcel == nil || !held.Covers(piece.Parcel.Span) {
			drive = append(drive, piece.Frame...)
		}
	}
	relay.takeDrive(drive)
}

func (r *region) takeDrive(drive []byte) {
	unloaded := false
	r.anyMember().unload(drive, func() { unloaded = true })
	r.pass(second / 4)
	r.until(10*second, func() bool { return unloaded })
}
