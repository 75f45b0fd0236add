package courier

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"slices"
	"testing"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/certificate/certificatetest"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/charter/chartertest"
	"kestrelsound.coop/islandline/internal/node/nodetest"
	"kestrelsound.coop/islandline/internal/replica"
	"kestrelsound.coop/islandline/order"
)

func (i *island) load() (pieces []cargo.Piece) {
	var loaded bytes.Buffer
	nodetest.Eventually(i.t, "a load", func(ctx context.Context) bool {
		loaded.Reset()
		return i.couriers[i.Any().ID()].Load(ctx, &loaded, cargo.Wanted{}) == nil
	})
	pieces, err := readAhead(cargo.NewReader(&loaded))
	if err != io.EOF {
		i.t.Fatal(err)
	}
	return pieces
}

func framesOf(pieces []cargo.Piece) (frames []byte) {
	for _, piece := range pieces {
		frames = append(frames, piece.Frame...)
	}
	return frames
}

func unload(t *testing.T, at *Courier, frames []byte, want cargo.Delivery) {
	t.Helper()
	got, err := at.Unload(nodetest.Patience(t), bytes.NewReader(frames))
	if want.Bytes = uint64(len(frames)); err != nil || got != want {
		t.Fatalf("unloading gave %+v, %v; want %+v", got, err, want)
	}
}

func TestACancelWinsWhereverItIsInTheDelivery(t *testing.T) {
	home, away := pair(t)
	home.export(away.ID, 3, noMemo)
	home.Do(1, order.Cancel{Destination: away.ID, Index: 1}, home.Member(1))
	pieces := home.load()
	slices.Reverse(pieces)
	away.reopenCouriers(patient)
	if _, err := away.couriers[2].Unload(nodetest.Patience(t), bytes.NewReader(framesOf(pieces))); err != nil {
		t.Fatal(err)
	}
	for _, c := range []*Courier{away.couriers[2], away.couriers[3]} {
		unload(t, c, framesOf(pieces), cargo.Delivery{Notices: 1, Parcels: 2, Duplicates: 4})
	}
	away.awaitBalance(purse + 2)
}

func TestBadCargoIsCountedAndTheGoodBehindItIsTaken(t *testing.T) {
	t.Parallel()
	home := archipelago(t, 1, 3, Config{})[0]
	impostors := chartertest.New("impostors", 3)
	impostors.Charter.Network = home.Network.Charter.Network
	parcel := func(signers, sealers *chartertest.Network, to charter.RegionID) []byte {
		source := certificatetest.NewSource(signers, 2, to, certificate.Exports)
		source.Export(certificate.Export{Payer: 1, Payee: 1, Amount: 5})
		frame, err := cargo.Seal(sealers.Charter, 1, sealers.Regions[2].Nodes[1], source.Slice(0, 1))
		check(t, err)
		return frame
	}
	good, noise, other := parcel(home.Network, home.Network, 1), make([]byte, 3<<20), chartertest.New("other", 3)
	rand.Read(noise)
	frames := slices.Concat(
		noise,
		parcel(impostors, impostors, 1),
		parcel(impostors, home.Network, 1), // One stolen key seals what three never signed.
		cargo.FrameNotice([]byte("pay the bearer")),
		parcel(home.Network, home.Network, 3),
		parcel(other, other, 1),
		good[:len(good)/2],
		good,
	)
	home.reopenCouriers(patient)
	unload(t, home.couriers[1], frames, cargo.Delivery{Parcels: 1, Credited: 1, Damaged: 2, Forged: 3, Misaddressed: 1, Relayed: 1})
	home.awaitBalance(purse + 5)
}

// A node with no leader gives up on an import within a second or two.
func TestAnUnloadThatFindsNoLeaderSaysSoAndCreditsOnceWhenSentAgain(t *testing.T) {
	t.Parallel()
	home := archipelago(t, 1, 2, Config{})[0]
	source := certificatetest.NewSource(home.Network, 2, 1, certificate.Exports)
	source.Export(certificate.Export{Payer: 1, Payee: 1, Amount: 5})
	frame, err := cargo.Seal(home.Network.Charter, 1, home.Network.Regions[2].Nodes[1], source.Slice(0, 1))
	check(t, err)
	for id := charter.NodeID(3); id <= 5; id++ {
		home.stop(id)
	}
	nodetest.Eventually(t, "the leader to be missed", func(context.Context) bool {
		return home.Nodes[1].Leader() == 0 && home.Nodes[2].Leader() == 0
	})
	got, err := home.couriers[1].Unload(nodetest.Patience(t), bytes.NewReader(frame))
	if !errors.Is(err, replica.ErrUnknown) || got.Parcels+got.Skipped() > 0 {
		t.Fatalf("with no leader, unloading gave %+v, %v", got, err)
	}

	home.reopenCouriers(patient)
	home.Start(3)
	unload(t, home.couriers[1], frame, cargo.Delivery{Parcels: 1, Credited: 1})
	home.awaitBalance(purse + 5)
}

func TestANodeThatCameAfterTheSealingHasASiblingOpenTheParcel(t *testing.T) {
	home, away := pair(t)
	home.export(away.ID, 3, noMemo)
	frames := framesOf(home.load())

	network := away.Network
	entry, keys := *network.Charter.Region(away.ID), network.NodeKeys("successor")
	entry.Nodes = append(slices.Clone(entry.Nodes[1:]), keys.Public(6))
	entry.Nodes[4].Peer, entry.Nodes[4].Link = nodetest.FreeAddress(t), nodetest.FreeAddress(t)
	amendment := network.Sign(network.Charter.Next(charter.Amendment{Region: &entry}).Draft())
	away.stop(1)
	successor := away.Configs[1]
	successor.ID, successor.Keys, successor.DataDir, successor.Amendments = 6, keys, t.TempDir(), [][]byte{amendment}
	away.Configs[6] = successor
	delete(away.Configs, 1)
	nodetest.Eventually(t, "the amendment", func(ctx context.Context) bool { return away.Any().Notice(ctx, amendment) == nil })
	away.Start(6)
	away.config.Listen = entry.Nodes[4].Link
	away.openCourier(6)
	away.StartAll()
	away.reopenCouriers(patient)

	unload(t, away.couriers[6], frames, cargo.Delivery{Notices: 1, Parcels: 1, Credited: 3})
}
