package ledger

import (
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
)

// makeHandover pins every stream at the entry where this region's keys change.
// No honest node signs with the old keys past that entry.
func (l *Ledger) makeHandover() {
	handover := &certificate.Handover{Network: l.charter.Network, Region: l.summary.Region, Epoch: l.home().Epoch}
	for _, to := range l.peers {
		for _, kind := range kinds {
			if to.sizes[kind] > 0 {
				handover.Pins = append(handover.Pins, certificate.Pin{Destination: to.Region, Kind: kind, Head: to.frontiers[kind].Head()})
			}
		}
	}
	body, _ := handover.AppendBinary(nil)
	l.putUnsigned(NoticeOf(handover, body))
	l.summary.Unstated = true
}

// takeHandover retires a peer's old keys, and holds it to its pins.
func (l *Ledger) takeHandover(from *peer, handover *certificate.Handover, raw []byte) (err error) {
	from.handedOver = max(from.handedOver, handover.Epoch)
	archived := l.addToArchive(raw)
	for _, kind := range kinds {
		stream := certificate.Stream{Source: from.Region, Destination: l.summary.Region, Kind: kind}
		pin := handover.Pin(stream)
		if pin.Size <= from.floor() {
			continue
		}
		if disputed := l.archive.disputes(from.Region, kind, pin); disputed != nil {
			err = l.halt(from, stream, disputed.why(), l.books.Archived(disputed.archived), raw)
		} else {
			l.putClaim(stream, claim{pin, archived})
		}
	}
	return err
}

// handoverAfter returns the first handover held that retired an epoch's keys.
// There must be one.
func (v View) handoverAfter(region charter.RegionID, epoch uint32) *certificate.Handover {
	prefix := key(uint64(Handover), uint64(region))
	held, _ := first(rows[Notice](v, noticeTable, key(uint64(Handover), uint64(region), uint64(epoch)+1), after(prefix)))
	note, err := certificate.ReopenNotice(held.Raw)
	if err != nil {
		broken("the handover of region %d after epoch %d: %v", region, epoch, err)
	}
	return note.(*certificate.Handover)
}
