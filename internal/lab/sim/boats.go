package sim

import (
	"bytes"
	"errors"
	"reflect"
	"slices"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/courier"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/replica"
)

// sail loads a boat with all that is unsettled, and leaves it to its fate.
func (r *region) sail() {
	from := r.anyMember()
	drive := slices.Concat(from.load(), from.loadRelayed())
	if len(drive) == 0 {
		return
	}
	if r.chance(15) {
		if r.note("boat sunk"); r.wreck == nil {
			r.wreck = drive
		}
		return
	}
	for calls := r.between(1, 3); calls > 0; calls-- {
		port, unloaded := r.anyRegion(), drive // It may call at home, or twice at one port.
		if r.chance(20) {
			r.note("drive damaged")
			unloaded = slices.Clone(drive[:r.between(int64(len(drive)/2)+1, int64(len(drive)))])
			unloaded[r.IntN(len(unloaded))] ^= 1 << r.IntN(8)
		}
		r.after(r.between(0, pick[int64](r.world, 100, 3*second, r.settings.Storm)), func() { port.anyMember().unload(unloaded, func() {}) })
	}
}

// salvage washes the first drive that sank ashore, ninety days after all that it
// holds has been settled by others.
func (w *world) salvage() {
	if w.wreck == nil {
		return
	}
	w.leapt += 90 * day
	unloaded := false
	w.anyRegion().anyMember().unload(w.wreck, func() { unloaded = true })
	if w.until(10*second, func() bool { return unloaded }) {
		w.note("wreck unloaded")
	}
}

// load does what a courier does, from this node's ledger, however stale.
func (m *member) load() (drive []byte) {
	if !m.awake() || !m.boot.CanSeal() {
		return nil
	}
	m.must(m.boot.ViewStale(func(view ledger.View) error {
		for notice := range view.Notices() {
			drive = append(drive, cargo.FrameNotice(notice.Raw)...)
		}
		return nil
	}), "listing notices")
	return append(drive, m.loadParcels()...)
}

func (m *member) loadParcels() (drive []byte) {
	if !m.awake() || !m.boot.CanSeal() {
		return nil
	}
	b := m.boot
	var spans []cargo.Span
	m.must(b.ViewStale(func(view ledger.View) error {
		spans = courier.Unsettled(view, b.Charter(), m.region.id)
		return nil
	}), "listing cargo")
	checkpoints := map[certificate.Stream]certificate.SignedCheckpoint{}
	for _, span := range spans {
		if _, tried := checkpoints[span.Stream]; !tried {
			checkpoints[span.Stream] = m.certify(span.Stream)
		}
		if under := checkpoints[span.Stream]; under.Size > 0 {
			drive = append(drive, m.pack(under, span.Records)...)
		}
	}
	return drive
}

// pack cuts at other boundaries each time. Only the first few slices of a run
// are as small as the settings say, since each costs five key wraps.
func (m *member) pack(under certificate.SignedCheckpoint, records certificate.Interval) (frames []byte) {
	b := m.boot
	for small := 2; records.First < records.End; small-- {
		want := records
		if small > 0 {
			want.End = min(want.End, want.First+1+m.Uint64N(m.settings.SliceRecords))
		}
		slice, end, err := b.Cut(under, want)
		m.must(err, "cutting a slice")
		frame, err := cargo.Seal(b.Charter(), m.id, b.Keys(), slice)
		m.must(err, "sealing a parcel")
		if m.calm || !m.chance(15) { // A parcel lost leaves a gap.
			frames = append(frames, frame...)
		}
		records.First = end
	}
	return frames
}

// certify returns a zero checkpoint if too few nodes would sign.
func (m *member) certify(stream certificate.Stream) certificate.SignedCheckpoint {
	checkpoint, err := m.boot.Checkpoint(stream)
	m.must(err, "making a checkpoint")
	quorum, ok := m.gather(checkpoint, func(b *boot) (certificate.Signature, error) {
		signature, err := b.SignCheckpoint(checkpoint)
		if own, _ := b.Checkpoint(stream); err == nil && own.Size < checkpoint.Size {
			m.fail("P3: node %d signs for %d records of %v, having applied %d", b.ID(), checkpoint.Size, stream, own.Size)
		}
		return signature, err
	})
	if !ok {
		return certificate.SignedCheckpoint{}
	}
	return certificate.SignedCheckpoint{Checkpoint: checkpoint, Quorum: quorum}
}

func (m *member) gather(note certificate.Note, sign func(*boot) (certificate.Signature, error)) (certificate.Quorum, bool) {
	var signatures []certificate.Signature
	for _, i := range m.Perm(len(m.members)) {
		if peer := m.members[i]; len(signatures) < charter.Majority && peer.awake() && m.reaches(peer) && peer.reaches(m) && m.speaksTo(peer) {
			if signature, err := sign(peer.boot); err == nil {
				signatures = append(signatures, signature)
			}
		}
	}
	quorum, err := certificate.Combine(m.boot.Charter(), note, signatures...)
	return quorum, err == nil
}

// unload takes in a drive's pieces one after another, while the node lives. A
// careless harbour takes them in any order.
func (m *member) unload(drive []byte, done func()) {
	var pieces []cargo.Piece
	for reader := cargo.NewReader(bytes.NewReader(drive)); ; {
		piece, err := reader.Next()
		if err != nil {
			break
		}
		pieces = append(pieces, piece)
	}
	if courier.Sort(pieces); !m.calm && m.chance(25) {
		m.Shuffle(len(pieces), reflect.Swapper(pieces))
	}
	m.takeIn(pieces, done)
}

func (m *member) takeIn(pieces []cargo.Piece, done func()) {
	if len(pieces) == 0 {
		done()
		return
	}
	m.later(0, func(b *boot) {
		next := func() { m.takeIn(pieces[1:], done) }
		if pieces[0].Parcel == nil {
			m.offer(pieces[0].Notice, next)
		} else {
			m.importInTurn(m.screen(b, pieces[0]), next)
		}
	})
}

// offer hands this node a notice. done is not called if the log gives no answer.
func (m *member) offer(notice []byte, done func()) {
	m.later(0, func(b *boot) {
		b.OfferNotice(notice, b.core.Propose, func(err error) {
			if err != replica.ErrBusy && err != replica.ErrUnknown {
				done()
			}
		})
	})
}

func (m *member) importInTurn(proposals [][]byte, done func()) {
	if len(proposals) == 0 {
		done()
		return
	}
	m.propose(proposals[0], consensus.Bulk, func(any) { m.importInTurn(proposals[1:], done) })
}

// screen chooses proposals as Node.Import does.
func (m *member) screen(b *boot, piece cargo.Piece) (proposals [][]byte) {
	if destination := piece.Parcel.Stream.Destination; destination != m.region.id {
		if m.onlyWay || !m.calm && m.chance(20) {
			m.keepForRelay(b, piece)
		}
		return nil
	}
	contents, _ := courier.Unpack(b.Charter(), m.region.id, m.keys.CargoSecrets(), piece.Parcel)
	slice := contents.Slice
	if slice == nil {
		return nil
	}
	if !m.calm && m.chance(25) {
		// Screening only saves work: apply must cope with anything, anywhere.
		m.note("slice unscreened")
		pick(m.world, m.region, m.region, m.anyOther()).anyMember().propose(replica.ProposeSlices(slice, slice), consensus.Bulk, func(any) {})
	}
	parts, _, err := b.Screen(slice)
	if errors.Is(err, ledger.ErrRetiredKeys) && !m.books.stricken[m.region.id] && !m.books.stricken[piece.Parcel.Stream.Source] {
		m.fail("%v skips a slice that was certified before its keys were retired", m)
	}
	if header, _ := certificate.Peek(slice); len(parts) > 0 && header.Checkpoint.Epoch < b.Charter().Region(piece.Parcel.Stream.Source).Epoch {
		m.note("slice of an earlier epoch taken in")
	}
	for _, part := range parts {
		proposals = append(proposals, replica.ProposeSlices(part.Raw))
	}
	return proposals
}

// doChores does what a leader does unasked, and asks for a statement as a
// courier would.
func (r *region) doChores() {
	m := r.leader()
	if !m.awake() {
		return
	}
	r.must(m.boot.Store.Read(func(l *ledger.Ledger) {
		if l.Fence().Unnumbered() && m.leads() {
			m.propose(replica.ProposeFence(m.boot.core.Status().ClusterID), consensus.Urgent, func(any) {})
		}
		if l.Releasable() {
			m.propose(replica.ProposeRelease(), consensus.Bulk, func(any) { r.note("imports released") })
		}
		if l.StatementDue() && (r.calm || r.chance(50)) {
			m.propose(replica.ProposeStatement(), consensus.Urgent, func(any) {})
		}
	}), "looking for chores")
	m.signSwap()
	m.tendVolumes()
	statement, err := m.boot.Unsigned()
	r.must(err, "looking for an unsigned statement")
	if statement == nil {
		return
	}
	if quorum, ok := m.gather(statement, func(b *boot) (certificate.Signature, error) { return b.SignNotice(statement.Text()) }); ok {
		m.propose(replica.ProposeNotice(statement.Seal(quorum)), consensus.Urgent, func(any) { r.note("notice signed") })
	}
}
