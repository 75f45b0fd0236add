package scenario

import (
	"bytes"
	"crypto/ecdh"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/check/crowd"
	"kestrelsound.coop/islandline/check/promise"
	"kestrelsound.coop/islandline/check/rig"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/order"
)

// falseCourier has the only region between two others captured. With all its keys, and one of the
// source's, it tries to read, alter and forge their cargo. The true cargo must settle through it afterwards.
func falseCourier(t *trial) {
	regions := t.Regions()
	near, middle, far := regions[0], regions[1], regions[2]
	t.cutLinks(near, far)
	heal := t.cutLinks(middle, far)
	v := t.crowd.Visit(near)
	payer, payee := v.Town.Treasury, t.crowd.Towns[far.ID].Rich[0].Address
	// Neither can turn up by chance, and no compression would hide them.
	secret := order.Pay{To: payee, Amount: 1<<36 + charter.Amount(t.Int64N(1<<36)), Memo: fmt.Sprintf("%x", t.noise(12))}
	first := *v.Must(v.Sign(payer, secret)).Export
	t.seekALoneAmount(near, secret.Amount)

	neighbour := v.Town.Rich[1]
	second := *v.Must(v.Sign(neighbour, order.Pay{To: payee, Amount: 1})).Export
	victims, snoopers := t.certificateOf(v, payer, first), t.certificateOf(v, neighbour, second)
	t.guessAtANeighbour(victims, snoopers)

	parcels := t.readADrive(near, middle, far, secret.Memo)
	t.askAsAStranger(near)
	t.trade(100)
	for _, parcel := range parcels {
		for range 100 {
			t.deliverFalsely(far, "an altered parcel", t.altered(parcel.Frame))
		}
		t.deliverFalsely(middle, "a parcel for another region", parcel.Frame)
	}
	t.forgeCargo(near, middle, far, victims)
	heal()
	t.wait(4, 5)
	t.finish(promise.Relays, promise.AnyCourier)
}

// seekALoneAmount looks for a stream's only payment in all that its source tells a stranger, or puts on a drive.
func (t *trial) seekALoneAmount(r *rig.Region, amount charter.Amount) {
	spellings := [][]byte{binary.AppendUvarint(nil, uint64(amount)), binary.BigEndian.AppendUint64(nil, uint64(amount)), fmt.Append(nil, int64(amount))}
	shows := func(text []byte) bool {
		return slices.ContainsFunc(spellings, func(spelling []byte) bool { return bytes.Contains(text, spelling) })
	}
	leader := r.Leader()
	if made := leader.Ask(crowd.Patience, rig.Request{Path: "/v1/statements", Body: []byte{}, As: r.Operator}); made.Problem != nil {
		rig.Fail("%s makes no statement: %v", r.Name, made.Problem)
	}
	for who, key := range map[string]*charter.Secret{"a stranger": nil, "a member": t.crowd.Towns[r.ID].Rich[0].Secret} {
		var told client.Notices
		if reply := leader.Ask(crowd.Patience, rig.Request{Path: "/v1/notices", As: key}); !reply.Into(&told) {
			rig.Fail("%s tells %s no notices, so they cannot be searched: %v", r.Name, who, reply.Problem)
		}
		t.Record.Expect(promise.Privacy, !slices.ContainsFunc(told.Notices, shows), "%s read the amount of a lone payment, %d, in %s's notices", who, amount, r.Name)
	}
	t.Record.Expect(promise.Privacy, !shows(contents(t.load(r))), "a courier read the amount of a lone payment, %d, on %s's drive", amount, r.Name)
}

// contents returns all the files on a drive, end to end.
func contents(drive string) (all []byte) {
	rig.Must(filepath.WalkDir(drive, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(path)
		all = append(all, content...)
		return err
	}))
	return all
}

func (t *trial) certificateOf(v *crowd.Visit, payer crowd.Member, id client.ExportID) *certificate.Slice {
	var raw []byte
	rig.Within(time.Minute, func() bool {
		raw = v.Certificate(payer, id)
		return raw != nil
	})
	slice, err := certificate.Verify(t.Charter(), raw)
	rig.Must(err)
	return slice
}

// guessAtANeighbour has the holder of a stream's second certificate guess its first export exactly, and
// look for that hash in the proof: bare, and behind every salt that the certificate holds or suggests.
func (t *trial) guessAtANeighbour(victims, snoopers *certificate.Slice) {
	leaf := victims.Exports()[0].AppendLeaf(nil)
	confirms := func(known []byte) bool {
		salts := [][]byte{nil}
		known = append(make([]byte, len(certificate.Salt{})), known...)
		for ; len(known) >= len(certificate.Salt{}); known = known[1:] {
			derived := certificate.NewSalter(certificate.Secret(known)).Salt(victims.Records().First)
			salts = append(salts, known[:len(derived)], derived[:])
		}
		return slices.ContainsFunc(salts, func(salt []byte) bool {
			hash := sha256.Sum256(slices.Concat([]byte{0}, salt, leaf))
			return bytes.Contains(snoopers.Bytes(), hash[:])
		})
	}
	if !confirms(victims.Bytes()) {
		rig.Fail("even the victim's own salt confirms no guess, so this snooper is blind")
	}
	t.Record.Expect(promise.Privacy, !confirms(snoopers.Bytes()), "one member's certificate confirmed a guess at another's payment")
}

// readADrive tries every key of the relay and of the source on the parcels of exports for a destination, and returns them.
func (t *trial) readADrive(source, relay, destination *rig.Region, memo string) (parcels []cargo.Piece) {
	drive := contents(t.load(source))
	t.Record.Expect(promise.Privacy, !bytes.Contains(drive, []byte(memo)), "a memo can be read on a drive")
	var legible bool
	reader := cargo.NewReader(bytes.NewReader(drive))
	for piece, err := reader.Next(); err == nil; piece, err = reader.Next() {
		if piece.Parcel == nil || piece.Parcel.Stream != (certificate.Stream{Source: source.ID, Destination: destination.ID}) {
			continue
		}
		_, err := piece.Parcel.Open(cargoSecrets(relay, source))
		t.Record.Expect(promise.Privacy, err != nil, "a parcel for %s opens with the keys of another region", destination.Name)
		slice, _ := piece.Parcel.Open(cargoSecrets(destination))
		legible = legible || bytes.Contains(slice, []byte(memo))
		parcels = append(parcels, cargo.Piece{Frame: slices.Clone(piece.Frame)})
	}
	if !legible {
		rig.Fail("even the destination's keys find no memo on the drive, so this snooper is blind")
	}
	return parcels
}

func cargoSecrets(regions ...*rig.Region) (secrets []*ecdh.PrivateKey) {
	for _, r := range regions {
		for _, m := range r.Machines() {
			secrets = append(secrets, m.Keys().CargoSecrets()...)
		}
	}
	return secrets
}

// askAsAStranger asks for what only an operator may have, with no pass and with a member's.
func (t *trial) askAsAStranger(r *rig.Region) {
	for _, request := range []rig.Request{
		{Path: "/v1/cargo/manifest"}, {Path: "/v1/cargo/load", Body: []byte("{}"), JSON: true}, {Path: "/v1/backup"}, {Path: "/v1/halts"},
		{Path: "/v1/statements", Body: []byte{}}, {Path: "/v1/audit"},
	} {
		for _, request.As = range []*charter.Secret{nil, t.crowd.Towns[r.ID].Rich[0].Secret} {
			reply := r.Leader().Ask(crowd.Patience, request)
			t.Record.Expect(promise.Privacy, reply.Problem != nil, "%s was given to someone who is no operator", request.Path)
		}
	}
}

// altered flips a bit in a frame's body, and mends its two checksums, as cargo/doc.go lays them out.
func (t *trial) altered(frame []byte) []byte {
	const bodySum, headSum, body = 10, 14, 18
	castagnoli := crc32.MakeTable(crc32.Castagnoli)
	frame = slices.Clone(frame)
	frame[body+t.IntN(len(frame)-body)] ^= 1 << t.IntN(8)
	binary.BigEndian.PutUint32(frame[bodySum:], crc32.Checksum(frame[body:], castagnoli))
	binary.BigEndian.PutUint32(frame[headSum:], crc32.Checksum(frame[:headSum], castagnoli))
	return frame
}

// deliverFalsely has an operator unload cargo that must credit and refuse nothing.
func (t *trial) deliverFalsely(r *rig.Region, what string, load []byte) {
	var delivery cargo.Delivery
	if !rig.Within(time.Minute, func() bool {
		return t.crowd.Visit(r).AnyMachine().Ask(crowd.Patience, rig.Request{Path: "/v1/cargo", Body: load, As: r.Operator}).Into(&delivery)
	}) {
		rig.Fail("%s gives no answer to %s", r.Name, what)
	}
	for _, number := range []int{promise.Privacy, promise.Verified, promise.Relays} {
		t.Record.Expect(number, delivery.Credited+delivery.Refused+delivery.Waiting == 0, "%s took %s: %+v", r.Name, what, delivery)
	}
}

// forgeCargo seals false exports with one stolen key of their source, so that only their proofs are wrong.
func (t *trial) forgeCargo(source, relay, destination *rig.Region, genuine *certificate.Slice) {
	export := genuine.Exports()[0]
	export.Payee = t.crowd.Towns[destination.ID].Rich[5].Address.Account
	stream := certificate.NewMemory(certificate.Secret{1})
	for stream.Size() < genuine.Checkpoint().Size {
		stream.Append(export.AppendLeaf(nil))
	}
	otherRoot := genuine.Checkpoint()
	otherRoot.Head = stream.Head()
	byTheRelay := t.steal(relay).certify(relay.ID, destination.ID, stream.Head())
	byTheRelay.Stream.Source = source.ID
	thief := source.Machines()[0]
	for what, checkpoint := range map[string]certificate.SignedCheckpoint{
		"false exports under a true checkpoint": genuine.Checkpoint(),
		"a false root under true signatures":    otherRoot,
		"exports that the relay certified":      byTheRelay,
	} {
		slice, _, err := certificate.CutSlice(&stream, checkpoint, certificate.Interval{End: stream.Size()})
		rig.Must(err)
		frame, err := cargo.Seal(t.Charter(), thief.Node, thief.Keys(), slice)
		rig.Must(err)
		t.deliverFalsely(destination, what, frame)
		t.deliverFalsely(relay, what, frame) // It passes them on, when its link returns.
	}
}
