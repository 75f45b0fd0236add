package api_test

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/certificate/certificatetest"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/charter/chartertest"
	"kestrelsound.coop/islandline/internal/courier"
	"kestrelsound.coop/islandline/internal/courier/drive"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/node/ingress"
	"kestrelsound.coop/islandline/internal/node/nodetest"
	"kestrelsound.coop/islandline/internal/replica"
	"kestrelsound.coop/islandline/order"
)

// These tests unload a drive as the command does: in many requests, which the client spreads over five nodes.

type stick struct {
	*drive.Drive
	dir string
}

func (r *region) newStick() stick {
	dir := r.t.TempDir()
	return stick{must(drive.Open(dir, r.Network.Charter))(r.t), dir}
}

func (r *region) load(s stick) {
	nodetest.Eventually(r.t, "a load", func(ctx context.Context) bool {
		_, err := s.Load(ctx, r.ID, r.operator, cargo.Wanted{}, nil)
		return err == nil
	})
}

func (r *region) unload(s stick) cargo.Delivery { return r.unloadThrough(r.operator, s) }

func (r *region) unloadThrough(harbour drive.Harbour, s stick) (delivery cargo.Delivery) {
	nodetest.Eventually(r.t, "an unload", func(ctx context.Context) bool {
		var err error
		delivery, err = s.Unload(ctx, r.ID, harbour, nil)
		return err == nil
	})
	return delivery
}

// controlFile returns the path of the only one.
func (s stick) controlFile(t *testing.T) string {
	return must(filepath.Glob(filepath.Join(s.dir, "islandline", "*", "to-*", "*control*")))(t)[0]
}

func (s stick) damageControl(t *testing.T) {
	content := must(os.ReadFile(s.controlFile(t)))(t)
	content[len(content)/2] ^= 1
	if err := os.WriteFile(s.controlFile(t), content, 0o644); err != nil {
		t.Fatal(err)
	}
}

// loadACancel returns a drive with an export of 300 to bob, its cancel, and an export of 1.
func (r *region) loadACancel(to charter.RegionID) stick {
	payee := charter.Address{Region: to, Account: bob}
	r.give(alice, order.Pay{To: payee, Amount: 300})
	r.give(alice, order.Pay{To: payee, Amount: 1})
	r.give(alice, order.Cancel{Destination: to, Index: 0})
	s := r.newStick()
	r.load(s)
	return s
}

// loadBeforeACancel is loadACancel, but the exports go aboard first. So nothing on their label names the cancel.
func (r *region) loadBeforeACancel(to charter.RegionID) stick {
	payee := charter.Address{Region: to, Account: bob}
	r.give(alice, order.Pay{To: payee, Amount: 300})
	r.give(alice, order.Pay{To: payee, Amount: 1})
	s := r.newStick()
	r.load(s)
	r.give(alice, order.Cancel{Destination: to, Index: 0})
	r.load(s)
	return s
}

func (r *region) expectPaid(want charter.Amount, when string) {
	r.t.Helper()
	if paid := r.account(bob).Balance - opening; paid != want {
		r.t.Fatalf("%s, the payee has been paid %d, want %d", when, paid, want)
	}
}

// interpose serves anew, with something between each courier and its node.
func (r *region) interpose(between func(courier.Node) courier.Node) {
	r.between = between
	for id := range r.Nodes {
		r.stops[id]()
		r.serve(id)
	}
}

// A fussyNode skips control records while there is a reason to.
type fussyNode struct {
	courier.Node
	reason *atomic.Pointer[error]
}

func (n fussyNode) Import(ctx context.Context, slice []byte) (ledger.Counts, error) {
	header, _ := certificate.Peek(slice)
	if reason := n.reason.Load(); reason != nil && header.Checkpoint.Stream.Kind == certificate.Controls {
		return ledger.Counts{}, fmt.Errorf("%w: %w", replica.ErrBadCargo, *reason)
	}
	return n.Node.Import(ctx, slice)
}

func TestADrivesExportsWaitForItsControlThatWasSkipped(t *testing.T) {
	home, away := startTwo(t)
	var reason atomic.Pointer[error]
	away.interpose(func(n courier.Node) courier.Node { return fussyNode{n, &reason} })
	s := home.loadBeforeACancel(away.ID)
	for _, why := range []error{
		ledger.ErrNotVouched, ledger.ErrAwaitsStatement, ledger.ErrAwaitsGap, ledger.ErrFenced,
		ingress.ErrDiskFull, ingress.ErrPeerOverBudget, certificate.ErrUnknownSigner,
	} {
		reason.Store(&why)
		delivery := away.unload(s)
		away.expectPaid(0, fmt.Sprintf("with control skipped for %q", why))
		if delivery.Skipped() != 2 {
			t.Errorf("two parcels were left, and the unload says %+v", delivery)
		}
	}

	// A relay's file is not judged by the source's statement, so only the node's answer holds these back.
	relayed := filepath.Join(filepath.Dir(s.controlFile(t)), "from-001-control-via-A.cargo")
	if err := os.Rename(s.controlFile(t), relayed); err != nil {
		t.Fatal(err)
	}
	reason.Store(&ledger.ErrNotVouched)
	away.unload(s)
	away.expectPaid(0, "with a relay's control not vouched for")

	reason.Store(nil)
	away.unload(s)
	away.expectPaid(1, "once control is taken")
}

func TestADrivesExportsWaitForItsDamagedControlUntilItIsLoadedAgain(t *testing.T) {
	home, away := startTwo(t)
	s := home.loadBeforeACancel(away.ID)
	s.damageControl(t)
	away.unload(s)
	away.expectPaid(0, "with the cancel damaged")

	// A load leaves a damaged file in place if anything else in it is still needed.
	path := s.controlFile(t)
	damaged := must(os.ReadFile(path))(t)
	home.load(s)
	if err := os.WriteFile(path, damaged, 0o644); err != nil {
		t.Fatal(err)
	}
	away.unload(s)
	away.expectPaid(1, "with the cancel loaded again")
}

func TestDamagedControlHoldsOnlyTheExportThatItsOwnLoadMarked(t *testing.T) {
	home, away := startTwo(t)
	s := home.loadACancel(away.ID)
	s.damageControl(t)
	away.unload(s)
	away.expectPaid(1, "with the cancel damaged")
	home.load(s)
	if delivery := away.unload(s); delivery.Early != 0 {
		t.Errorf("with the cancel loaded again, the unload says %+v", delivery)
	}
	away.expectPaid(1, "with the cancel loaded again")
}

// The office may hand such a parcel over, so its marks are all that keeps the cancelled export out.
func TestNoMishapOfControlFreesAnExportThatItsOwnLoadMarked(t *testing.T) {
	home, away := startTwo(t)
	var reason atomic.Pointer[error]
	away.interpose(func(n courier.Node) courier.Node { return fussyNode{n, &reason} })
	s := home.loadACancel(away.ID)
	for _, why := range []error{
		ledger.ErrNotVouched, ledger.ErrAwaitsStatement, ledger.ErrAwaitsGap, ledger.ErrFenced, ingress.ErrDiskFull, ingress.ErrPeerOverBudget,
	} {
		reason.Store(&why)
		away.unload(s)
		away.expectPaid(0, fmt.Sprintf("with control skipped for %q", why))
	}
	reason.Store(&certificate.ErrUnknownSigner)
	away.unload(s)
	away.expectPaid(1, "with control called forged")

	reason.Store(nil)
	writeFile(t, s.controlFile(t), nil)
	away.load(s)
	home.loadSome(s, cargo.Wanted{To: []charter.RegionID{3}}, drive.Logbook{})
	away.unload(s)
	away.expectPaid(1, "with the file emptied, after the destination's load and one for another region")
}

func TestJunkAmongADrivesControlHoldsNoExportBack(t *testing.T) {
	home, away := startTwo(t)
	s := home.loadACancel(away.ID)
	impostors := chartertest.New("impostors", 2)
	impostors.Charter.Network = home.Network.Charter.Network
	source := certificatetest.NewSource(impostors, home.ID, away.ID, certificate.Controls)
	for range 3 {
		source.Control(certificate.Outcome{Judged: certificate.Head{Size: 1}, Runs: []certificate.Run{{Count: 1}}})
	}
	// One stolen key seals what three never signed.
	junk := must(cargo.Seal(home.Network.Charter, 1, home.Configs[1].Keys, source.Slice(0, 3)))(t)
	honest := s.controlFile(t)
	for path, content := range map[string][]byte{
		honest: slices.Concat(junk, must(os.ReadFile(honest))(t), []byte("noise")),
		filepath.Join(filepath.Dir(honest), "from-001-control-via-A.cargo"): junk,
	} {
		if err := os.WriteFile(path, content, 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if delivery := away.unload(s); delivery.Forged != 2 || delivery.Skipped() != 3 {
		t.Errorf("%+v", delivery)
	}
	away.expectPaid(1, "with junk beside the cancel")
}

// A loneNode knows of no leader, so its hold stays as the unload left it.
// It has no room for the next parcel after full is set.
type loneNode struct {
	courier.Node
	full *atomic.Bool
}

func (loneNode) Leader() charter.NodeID { return 0 }

func (n loneNode) HasSpareRoom() bool { return !n.full.Swap(false) }

// A crampedHarbour has room for everything but control.
type crampedHarbour struct {
	drive.Harbour
	full *atomic.Bool
	turn chan struct{}
}

func (h crampedHarbour) UnloadCargo(ctx context.Context, frames []byte) (cargo.Delivery, error) {
	h.turn <- struct{}{}
	defer func() { <-h.turn }()
	first, _ := cargo.NewReader(bytes.NewReader(frames)).Next()
	h.full.Store(first.Parcel != nil && first.Parcel.Stream.Kind == certificate.Controls)
	return h.Harbour.UnloadCargo(ctx, frames)
}

// startRelay returns a relay, and a drive with a cancel and its export for a third region.
func startRelay(t *testing.T) (relay *region, s stick, full *atomic.Bool) {
	regions := startRegions(t, 3, 2)
	full = new(atomic.Bool)
	regions[1].interpose(func(n courier.Node) courier.Node { return loneNode{n, full} })
	return regions[1], regions[0].loadACancel(3), full
}

// holding returns the nodes that hold some of one kind of stream for other regions.
func (r *region) holding(kind certificate.Kind) (nodes []charter.NodeID) {
	for id, carrier := range r.couriers {
		nodetest.Eventually(r.t, "a manifest", func(ctx context.Context) bool {
			manifest, err := carrier.Manifest(ctx)
			if slices.ContainsFunc(manifest.Relayed, func(span cargo.Span) bool { return span.Stream.Kind == kind }) {
				nodes = append(nodes, id)
			}
			return err == nil
		})
	}
	return nodes
}

// Any node may lead next, and forward what it holds at once.
func TestEachNodeOfARelayThatIsGivenAnExportIsGivenItsCancel(t *testing.T) {
	relay, s, _ := startRelay(t)
	if delivery := relay.unload(s); delivery.Relayed != 2 {
		t.Errorf("%+v", delivery)
	}
	exports, controls := relay.holding(certificate.Exports), relay.holding(certificate.Controls)
	if len(exports) == 0 || slices.ContainsFunc(exports, func(id charter.NodeID) bool { return !slices.Contains(controls, id) }) {
		t.Errorf("nodes %v hold the export, and %v its cancel", exports, controls)
	}
}

func TestARelayIsGivenNoExportWhoseCancelFoundNoRoom(t *testing.T) {
	relay, s, full := startRelay(t)
	// A request that is tried again finds room, and then both are kept.
	relay.unloadThrough(crampedHarbour{relay.operator, full, make(chan struct{}, 1)}, s)
	exports, controls := relay.holding(certificate.Exports), relay.holding(certificate.Controls)
	if len(exports) > len(controls) {
		t.Errorf("nodes %v hold the export, and %v its cancel", exports, controls)
	}
}

func TestARelayIsGivenNoExportWhoseCancelIsDamaged(t *testing.T) {
	relay, s, _ := startRelay(t)
	s.damageControl(t)
	relay.unload(s)
	if exports := relay.holding(certificate.Exports); len(exports) > 0 {
		t.Errorf("nodes %v hold the export", exports)
	}
}

// passOffAsRelayed leaves the drive as if a relay had loaded it, and returns the path of its one record of control.
func (s stick) passOffAsRelayed(t *testing.T) string {
	return s.passOffAs(t, "from-001-control-via-0-1-A.cargo")
}

func (s stick) passOffAs(t *testing.T, name string) string {
	notices := must(filepath.Glob(filepath.Join(s.dir, "islandline", "*", "notices", "from-001.cargo")))(t)[0]
	control := filepath.Join(filepath.Dir(s.controlFile(t)), name)
	for from, to := range map[string]string{notices: filepath.Join(filepath.Dir(notices), "from-009.cargo"), s.controlFile(t): control} {
		if err := os.Rename(from, to); err != nil {
			t.Fatal(err)
		}
	}
	return control
}

func writeFile(t *testing.T, path string, content []byte) {
	if err := os.WriteFile(path, content, 0o644); err != nil {
		t.Fatal(err)
	}
}

// holder returns a node of a relay that has been given a drive's cargo.
func (r *region) holder(s stick) drive.Harbour {
	r.unload(s)
	return r.operator.Pin(int(r.holding(certificate.Exports)[0]) - 1)
}

// offersExports reports whether an unload at a further relay would hand it any.
func (s stick) offersExports(t *testing.T) bool {
	harbour := &countingHarbour{}
	must(s.Unload(t.Context(), 9, harbour, nil))(t)
	return harbour.exports.Load() > 0
}

type countingHarbour struct {
	drive.Harbour
	exports atomic.Int64
}

func (h *countingHarbour) UnloadCargo(_ context.Context, frames []byte) (cargo.Delivery, error) {
	reader := cargo.NewReader(bytes.NewReader(frames))
	for piece, err := reader.Next(); err == nil; piece, err = reader.Next() {
		if piece.Parcel != nil && piece.Parcel.Stream.Kind == certificate.Exports {
			h.exports.Add(1)
		}
	}
	return cargo.Delivery{}, nil
}

// A ferry between two relays calls at neither the source nor the destination.
func TestAFerrysExportsGoOnOnceItsDamagedControlIsLoadedAgain(t *testing.T) {
	relay, s, _ := startRelay(t)
	holder, ferry := relay.holder(s), relay.newStick()
	logbook := relay.loadFrom(holder, ferry, drive.Logbook{})
	for _, earlier := range []drive.Logbook{{}, logbook} {
		ferry.damageRelayedControl(t)
		if delivery := relay.unload(ferry); delivery.Early != 1 || ferry.offersExports(t) {
			t.Fatalf("with the cancel damaged, the exports are not left: %+v", delivery)
		}
		relay.loadFrom(holder, ferry, earlier)
		if delivery := relay.unload(ferry); delivery.Skipped() > 0 || delivery.Relayed != 2 || !ferry.offersExports(t) {
			t.Errorf("with the cancel loaded again, both are not passed on: %+v", delivery)
		}
	}
}

func (r *region) loadFrom(harbour drive.Harbour, s stick, earlier drive.Logbook) (logbook drive.Logbook) {
	nodetest.Eventually(r.t, "a load", func(ctx context.Context) bool {
		loaded, err := s.LoadNew(ctx, r.ID, harbour, cargo.Wanted{}, earlier, nil)
		logbook = loaded.Logbook(earlier)
		return err == nil
	})
	return logbook
}

func TestTheLoadOfARelayThatLacksADamagedCancelFreesNoExport(t *testing.T) {
	regions := startRegions(t, 3, 3)
	home, relay, away := regions[0], regions[1], regions[2]
	relay.interpose(func(n courier.Node) courier.Node { return loneNode{n, new(atomic.Bool)} })
	payee := charter.Address{Region: away.ID, Account: bob}
	first, second := home.newStick(), home.newStick()
	home.give(alice, order.Pay{To: payee, Amount: 1})
	home.load(first)
	home.give(alice, order.Pay{To: payee, Amount: 300})
	home.load(second)
	home.give(alice, order.Cancel{Destination: away.ID, Index: 1})
	home.load(second)
	second.passOffAsRelayed(t)
	second.damageControl(t)
	relay.loadFrom(relay.holder(first), second, drive.Logbook{})
	away.unload(second)
	away.expectPaid(0, "after the relay's load")
	home.load(second)
	away.unload(second)
	away.expectPaid(1, "after the source's load")
}

func TestALoadOfWhatIsNewPutsACancelBesideAnExportThatIsAboard(t *testing.T) {
	home, away := startTwo(t)
	home.give(alice, order.Pay{To: charter.Address{Region: away.ID, Account: bob}, Amount: 300})
	ferry := home.newStick()
	logbook := home.loadFrom(home.operator, ferry, drive.Logbook{})
	home.give(alice, order.Cancel{Destination: away.ID, Index: 0})
	logbook = home.loadFrom(home.operator, home.newStick(), logbook)
	home.loadFrom(home.operator, ferry, logbook)
	away.unload(ferry)
	away.expectPaid(0, "with the cancel on an earlier drive")
}

func TestAnUnloadSaysThatARelayHadNoRoom(t *testing.T) {
	relay, s, full := startRelay(t)
	full.Store(true)
	harbour := crampedHarbour{relay.operator, full, make(chan struct{}, 1)}
	// A request that is tried again finds room, and then both are kept.
	if delivery := relay.unloadThrough(harbour, s); delivery.OverQuota == 0 && len(relay.holding(certificate.Exports)) == 0 {
		t.Errorf("nothing was kept, and the unload says %+v", delivery)
	}
}

func TestTheDestinationsLoadFreesNoExportWhoseCancelIsLost(t *testing.T) {
	home, away := startTwo(t)
	s := home.loadBeforeACancel(away.ID)
	for _, spoil := range []func(*testing.T){s.damageControl, func(t *testing.T) { writeFile(t, s.controlFile(t), nil) }} {
		spoil(t)
		away.unload(s)
		away.expectPaid(0, "with the cancel lost")
		away.load(s)
		away.unload(s)
		away.expectPaid(0, "after the destination's load")
	}
	home.load(s)
	away.unload(s)
	away.expectPaid(1, "after the source's load")
}

func TestExportsUnderOldKeysWaitForARelaysControlWhoseAmendmentIsMissing(t *testing.T) {
	home, away := startTwo(t)
	s := home.loadACancel(away.ID)
	entry := *home.Network.Charter.Region(home.ID)
	entry.Nodes = slices.Clone(entry.Nodes)
	entry.Node(5).CheckpointKey = charter.NewSecret().Key()
	amendment := home.Network.Sign(home.Network.Charter.Next(charter.Amendment{Region: &entry}).Draft())
	amended := must(home.Network.Charter.Amend(amendment))(t)

	path := s.passOffAsRelayed(t)
	control := must(cargo.Parse(must(os.ReadFile(path))(t)))(t)
	slice := must(control.Parcel.Open(away.Configs[1].Keys.CargoSecrets()))(t)
	writeFile(t, path, must(cargo.Seal(amended, 1, home.Configs[1].Keys, slice))(t))
	away.unload(s)
	away.expectPaid(0, "without the amendment")
}

func TestAnExportWaitsForADamagedCancelThatIsNewerThanEveryStatement(t *testing.T) {
	loseAnUncountedCancel(t, "from-001-control-via-0-1-A.cargo")
}

func loseAnUncountedCancel(t *testing.T, fileName string) {
	home, away := startTwo(t)
	home.give(alice, order.Pay{To: charter.Address{Region: away.ID, Account: bob}, Amount: 300})
	s := home.newStick()
	home.load(s)
	notices := must(filepath.Glob(filepath.Join(s.dir, "islandline", "*", "notices", "*")))(t)[0]
	earlier := must(os.ReadFile(notices))(t)
	home.give(alice, order.Cancel{Destination: away.ID, Index: 0})
	home.load(s)
	writeFile(t, notices, earlier)
	s.passOffAs(t, fileName)
	s.damageControl(t)
	away.unload(s)
	away.expectPaid(0, "with the cancel damaged")
}

func TestTheSourcesLoadFreesNoExportWithoutItsCancel(t *testing.T) {
	home, away := startTwo(t)
	s := home.loadBeforeACancel(away.ID)
	first := home.loadSome(s, cargo.Wanted{}, drive.Logbook{})
	s.damageControl(t)
	home.loadSome(s, cargo.Wanted{To: []charter.RegionID{3}}, drive.Logbook{})
	away.unload(s)
	away.expectPaid(0, "after a load for another region")

	// The logbook has the cancel, but the drive that it went on is this one.
	home.loadSome(s, cargo.Wanted{}, first.Logbook(drive.Logbook{}))
	if damaged := s.Inspect(nil).Damaged; damaged > 0 {
		t.Errorf("a load of what is new left %d pieces of damage", damaged)
	}
	away.unload(s)
	away.expectPaid(1, "after a load of what is new")
}

// withoutExports is the logbook of a drive that filled up after the control, which is written first.
func withoutExports(logbook drive.Logbook) drive.Logbook {
	isExports := func(span cargo.Span) bool { return span.Stream.Kind == certificate.Exports }
	logbook.FromSource = slices.DeleteFunc(logbook.FromSource, isExports)
	logbook.Relayed = slices.DeleteFunc(logbook.Relayed, func(parcel drive.ParcelName) bool { return isExports(parcel.Span) })
	return logbook
}

func TestASecondDriveTakesTheCancelsOfItsExportsAgain(t *testing.T) {
	home, away := startTwo(t)
	home.loadACancel(away.ID)
	first := home.loadSome(home.newStick(), cargo.Wanted{}, drive.Logbook{})
	second := home.newStick()
	home.loadSome(second, cargo.Wanted{}, withoutExports(first.Logbook(drive.Logbook{})))
	away.unload(second)
	away.expectPaid(1, "with the second drive alone")
}

func TestARelaysSecondDriveTakesTheCancelsOfItsExportsAgain(t *testing.T) {
	relay, s, _ := startRelay(t)
	relay.unload(s)
	holder := relay.operator.Pin(int(relay.holding(certificate.Exports)[0]) - 1)
	first := must(relay.newStick().Load(relay.ctx, relay.ID, holder, cargo.Wanted{}, nil))(t)
	earlier := withoutExports(first.Logbook(drive.Logbook{}))
	second := must(relay.newStick().LoadNew(relay.ctx, relay.ID, holder, cargo.Wanted{}, earlier, nil))(t)
	if len(first.Written) != 2 || !slices.Equal(second.Written, first.Written) {
		t.Errorf("the first drive took %v, and the second %v", first.Written, second.Written)
	}
}

func (r *region) loadSome(s stick, wanted cargo.Wanted, earlier drive.Logbook) (loaded drive.Loaded) {
	nodetest.Eventually(r.t, "a load", func(ctx context.Context) bool {
		var err error
		loaded, err = s.LoadNew(ctx, r.ID, r.operator, wanted, earlier, nil)
		return err == nil
	})
	return loaded
}

func TestAnOlderStatementFreesNoExportFromItsSourcesDamagedCancel(t *testing.T) {
	home, away := startTwo(t)
	before := home.newStick()
	home.load(before)
	s := home.loadACancel(away.ID)
	noticesOn := func(s stick) string {
		return must(filepath.Glob(filepath.Join(s.dir, "islandline", "*", "notices", "from-001.cargo")))(t)[0]
	}
	writeFile(t, filepath.Join(filepath.Dir(noticesOn(s)), "from-002.cargo"), must(os.ReadFile(noticesOn(before)))(t))
	writeFile(t, noticesOn(s), nil)
	s.damageControl(t)
	away.unload(s)
	away.expectPaid(0, "with the source's cancel and notices damaged")

	writeFile(t, filepath.Join(filepath.Dir(s.controlFile(t)), "from-001-control-via-A.cargo"), []byte("noise"))
	away.unload(s)
	away.expectPaid(0, "with a relay's control damaged too")

	home.load(s)
	away.unload(s)
	away.expectPaid(1, "after the source's load")
}

func TestAnEmptyFileThatHoldsExportsBackIsCalledDamaged(t *testing.T) {
	regions := startRegions(t, 3, 2)
	home, away := regions[0], regions[1]
	for _, to := range []charter.RegionID{away.ID, 3} {
		home.give(alice, order.Pay{To: charter.Address{Region: to, Account: bob}, Amount: 300})
		home.give(alice, order.Cancel{Destination: to, Index: 0})
		s := home.newStick()
		home.loadSome(s, cargo.Wanted{To: []charter.RegionID{to}}, drive.Logbook{})
		writeFile(t, s.controlFile(t), nil)
		if damaged := s.Inspect(nil).Damaged; damaged != 1 {
			t.Errorf("with cargo for region %d, an inspection finds %d pieces of damage", to, damaged)
		}
		if delivery := away.unload(s); delivery.Damaged != 1 || delivery.Early != 1 {
			t.Errorf("with cargo for region %d, the unload says %+v", to, delivery)
		}
	}
}

// One stolen key can have a relay carry such junk on every voyage.
func TestARelaysJunkUnderKnownKeysHoldsBackNoExportUnderOlderOnes(t *testing.T) {
	home, away := startTwo(t)
	s := home.loadACancel(away.ID)
	entry := *home.Network.Charter.Region(home.ID)
	entry.Nodes = slices.Clone(entry.Nodes)
	entry.Node(5).CheckpointKey = charter.NewSecret().Key()
	amendment := home.Network.Sign(home.Network.Charter.Next(charter.Amendment{Region: &entry}).Draft())
	amended := must(home.Network.Charter.Amend(amendment))(t)

	impostors := chartertest.New("impostors", 2)
	impostors.Charter.Network = home.Network.Charter.Network
	source := certificatetest.NewSource(impostors, home.ID, away.ID, certificate.Controls)
	source.Control(certificate.Outcome{Judged: certificate.Head{Size: 1}, Runs: []certificate.Run{{Count: 1}}})
	dir := filepath.Dir(s.controlFile(t))
	writeFile(t, filepath.Join(dir, "from-001-control-via-A.cargo"), must(cargo.Seal(amended, 1, home.Configs[1].Keys, source.Slice(0, 1)))(t))

	away.unload(stick{must(drive.Open(s.dir, amended))(t), s.dir})
	away.expectPaid(0, "with the amendment known only to the office")

	writeFile(t, filepath.Join(dir, "..", "notices", "from-009.cargo"), cargo.FrameNotice(amendment))
	// The ledger then waits for a statement by the new keys, which no node here can make.
	harbour := watchedHarbour{away.operator, new(atomic.Bool)}
	if delivery := away.unloadThrough(harbour, s); delivery.Forged != 1 || !harbour.offeredExports.Load() {
		t.Errorf("with the amendment on the drive, exports were offered: %v, and the unload says %+v", harbour.offeredExports.Load(), delivery)
	}
}

type watchedHarbour struct {
	drive.Harbour
	offeredExports *atomic.Bool
}

func (h watchedHarbour) UnloadCargo(ctx context.Context, frames []byte) (cargo.Delivery, error) {
	if first, _ := cargo.NewReader(bytes.NewReader(frames)).Next(); first.Parcel != nil && first.Parcel.Stream.Kind == certificate.Exports {
		h.offeredExports.Store(true)
	}
	return h.Harbour.UnloadCargo(ctx, frames)
}

// A fullHarbour has room for no parcel.
type fullHarbour struct{ drive.Harbour }

func (fullHarbour) UnloadCargo(_ context.Context, frames []byte) (delivery cargo.Delivery, _ error) {
	reader := cargo.NewReader(bytes.NewReader(frames))
	for piece, err := reader.Next(); err == nil; piece, err = reader.Next() {
		if piece.Parcel != nil {
			delivery.OverQuota++
		}
	}
	return delivery, nil
}

func TestAnUnloadCountsEachParcelThatARelayHadNoRoomForOnce(t *testing.T) {
	relay, s, _ := startRelay(t)
	if delivery := relay.unloadThrough(fullHarbour{relay.operator}, s); delivery.OverQuota != 2 {
		t.Errorf("the drive has two parcels, and the unload says %+v", delivery)
	}
}
