package sim

import (
	"errors"
	"math/rand/v2"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/replica"
	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/internal/store/volume"
)

// planVolumes says how long a volume grows: a line, a few pages, or longer than the run.
// It draws apart from the rest, as planCrowds does.
func (w *world) planVolumes(seed uint64) {
	lengths := []int64{1, 1, 8 << 10, store.VolumeBytes}
	w.volumeBytes = lengths[rand.New(rand.NewPCG(seed, 2)).IntN(len(lengths))]
}

// tendVolumes does a node's chores: it seals the last volume, or closes the next.
func (m *member) tendVolumes() {
	if seal, due := m.boot.Unsealed(); due {
		m.seal(seal)
	}
	if number, bytes := m.boot.Store.OpenVolumeBytes(); bytes >= m.volumeBytes {
		m.after(m.between(0, second/2), func() {
			m.propose(replica.ProposeCloseVolume(number), consensus.Urgent, func(any) { m.note("volume closed") })
		})
	}
}

func (m *member) seal(seal certificate.VolumeSeal) {
	quorum, ok := m.gather(seal, func(b *boot) (certificate.Signature, error) { return b.SignSeal(seal) })
	if !ok {
		return
	}
	if want, _ := m.witness.Store.OwnSeal(m.boot.Charter()); want.Number == seal.Number && want != seal {
		m.fail("P9: three nodes sign %+v, and the witness has %+v", seal, want)
	}
	m.propose(replica.ProposeSeal(seal.Seal(quorum)), consensus.Urgent, func(any) { m.note("volume sealed") })
}

// proposeAgain brings the exhibits that a proposal wanted, if this node has them.
func (m *member) proposeAgain(b *boot, data []byte, wanted *ledger.Wanted, done func(result any)) {
	_, bare, _ := replica.SplitExhibits(data)
	if whole, err := b.WithExhibits(bare, wanted); m.inReach(err) {
		m.note("exhibits brought for " + exhibitsFor[bare[0]])
		m.propose(whole, consensus.Bulk, done)
	}
}

var exhibitsFor = map[byte]string{
	replica.ProposeOrders()[0]: "an order", replica.ProposeSlices()[0]: "a slice", replica.ProposeRelease()[0]: "a release",
}

// inReach reports whether a read of history went well. Only a missing or rotten volume excuses one that did not.
func (m *member) inReach(err error) bool {
	if !errors.Is(err, volume.ErrOutOfReach) && !(m.rotted && errors.As(err, new(volume.Damaged))) {
		m.must(err, "reading history")
	}
	return err == nil
}

// judgeSeals demands that no sound node differ from what was signed.
func (r *region) judgeSeals() {
	for _, m := range r.serving() {
		r.must(m.boot.Store.CheckSeal(), "checking the seal of "+m.String())
	}
}

// exposeBySeal has the others seal a volume while this node is astray. It must then know that it is.
func (m *member) exposeBySeal() {
	number, _ := m.witness.Store.OpenVolumeBytes()
	isSealed := func() (sealed bool) {
		if peer := m.anyMember(); peer != m && peer.awake() {
			peer.propose(replica.ProposeCloseVolume(number), consensus.Urgent, func(any) {})
			if seal, due := peer.boot.Unsealed(); due {
				peer.seal(seal)
			}
		}
		m.must(m.boot.Store.Read(func(l *ledger.Ledger) { sealed = l.SealedVolumes() >= number }), "awaiting a seal")
		return sealed
	}
	if !m.until(20*second, isSealed) {
		m.fail("volume %d is never sealed: %s", number, m.describe())
	}
	if err := m.boot.Store.CheckSeal(); !errors.Is(err, store.ErrBrokenSeal) {
		m.fail("%v is astray, and of the seal it says %v", m, err)
	}
	m.note("stray replica exposed by a seal")
}
