package drive

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"
	"testing"
	"testing/iotest"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/courier"
	"kestrelsound.coop/islandline/internal/node/nodetest"
	"kestrelsound.coop/islandline/order"
)

// backlog is enough exports, with their memos, for three parcels.
const backlog = 5000

// A port is a running region without links, and its harbour office.
type port struct {
	*nodetest.Region
	*courier.Courier
	t *testing.T
	// cutAfter, unless zero, breaks the next load after so many bytes.
	cutAfter int64
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// voyage returns two ports of three, and an empty drive.
func voyage(t *testing.T) (home, away *port, drive *Drive) {
	t.Parallel()
	network := nodetest.Network(t, 3)
	open := func(id charter.RegionID) *port {
		region := nodetest.Found(t, network, id)
		region.Populate(1, 1_000_000)
		opened, err := courier.Open(nodetest.Patient(region.Nodes[1]), courier.Config{Dir: t.TempDir(), Listen: nodetest.FreeAddress(t)})
		check(t, err)
		t.Cleanup(func() { opened.Close() })
		return &port{Region: region, Courier: opened, t: t}
	}
	home, away = open(1), open(2)
	return home, away, home.newDrive()
}

func (p *port) newDrive() *Drive {
	drive, err := Open(driveDir(p.t), p.Network.Charter)
	check(p.t, err)
	return drive
}

func (p *port) LoadCargo(ctx context.Context, wanted cargo.Wanted) (io.ReadCloser, error) {
	var stream bytes.Buffer
	err := p.Load(ctx, &stream, wanted)
	if p.cutAfter > 0 {
		stream.Truncate(int(p.cutAfter))
		p.cutAfter = 0
	}
	return io.NopCloser(&stream), err
}

func (p *port) UnloadCargo(ctx context.Context, frames []byte) (cargo.Delivery, error) {
	return p.Unload(ctx, bytes.NewReader(frames))
}

func (p *port) export(to charter.RegionID, count int) {
	var orders []*order.Signed
	for range count {
		var memo string
		for len(memo) < 128 {
			memo += rand.Text()[:16] + rand.Text()[:16]
		}
		orders = append(orders, p.Sign(1, order.Pay{To: charter.Address{Region: to, Account: 1}, Amount: 1, Memo: memo}, p.Member(1)))
	}
	for batch := range slices.Chunk(orders, 200) {
		for at, answer := range p.Any().Submit(nodetest.Patience(p.t), batch...) {
			if answer.Err != nil {
				check(p.t, p.Submit(batch[at]).Err)
			}
		}
	}
}

func (p *port) load(drive *Drive, wanted cargo.Wanted) Loaded {
	p.t.Helper()
	loaded, err := drive.Load(nodetest.Patience(p.t), p.ID, p, wanted, nil)
	check(p.t, err)
	return loaded
}

func (p *port) unload(drive *Drive) cargo.Delivery {
	p.t.Helper()
	var done, total uint64
	delivery, err := drive.Unload(nodetest.Patience(p.t), p.ID, p, func(d, t uint64) { done, total = d, t })
	if check(p.t, err); done != total {
		p.t.Errorf("progress ended at %d of %d", done, total)
	}
	return delivery
}

func TestOneDriveServesARoundOfCallsAndEndsUpClear(t *testing.T) {
	home, away, drive := voyage(t)
	home.export(away.ID, 10)
	home.export(3, 4)
	home.Do(1, order.Cancel{Destination: away.ID, Index: 9}, home.Member(1))
	if loaded := home.load(drive, cargo.Wanted{}); cargo.Records(loaded.Written) != 15 {
		t.Fatalf("loaded %+v", loaded)
	}
	if again := home.load(drive, cargo.Wanted{}); len(again.Written) > 0 || cargo.Records(again.Found) != 15 {
		t.Errorf("loading again: %+v", again)
	}
	if first := away.unload(drive); first.Credited != 9 || first.Skipped() > 0 {
		t.Errorf("unloading: %+v", first)
	}
	if second := away.unload(drive); second.Credited != 0 || second.Duplicates != 11 {
		t.Errorf("unloading again: %+v", second)
	}
	away.load(drive, cargo.Wanted{})
	home.unload(drive)
	home.load(drive, cargo.Wanted{})

	contents := drive.Inspect(nil)
	if len(contents.Streams) != 1 || contents.Streams[0].Stream.Destination != 3 || contents.Streams[0].Records != 4 ||
		len(contents.Statements) != 2 || contents.Damaged+contents.Forged > 0 {
		t.Errorf("only the third region's cargo should be left: %+v", contents)
	}
	plain := regexp.MustCompile(`^[A-Za-z0-9-]{1,40}(\.cargo)?$`)
	filepath.WalkDir(drive.root, func(path string, entry fs.DirEntry, _ error) error {
		if !plain.MatchString(entry.Name()) {
			t.Errorf("%s might not suit FAT32", path)
		}
		return nil
	})
}

func TestDamageLosesOnlyTheParcelsHitAndTheNextLoadSuppliesThem(t *testing.T) {
	home, away, drive := voyage(t)
	home.export(away.ID, backlog)
	home.load(drive, cargo.Wanted{})
	files, _ := drive.files(dirFor(away.ID), "")
	content, err := os.ReadFile(files[0].path)
	check(t, err)
	content[5000] ^= 4
	check(t, os.WriteFile(files[0].path, content[:len(content)-1], 0o644))
	check(t, os.WriteFile(filepath.Join(filepath.Dir(files[0].path), "._"+filepath.Base(files[0].path)), []byte("litter"), 0o644))

	first := away.unload(drive)
	if first.Parcels != 1 || first.Damaged != 2 || drive.Inspect(nil).Damaged != 2 {
		t.Fatalf("unloading: %+v", first)
	}
	if again := home.load(drive, cargo.Wanted{}); cargo.Records(again.Written) != backlog-first.Credited {
		t.Errorf("with %d credited, the next load was %+v", first.Credited, again)
	}
	if second := away.unload(drive); first.Credited+second.Credited != backlog {
		t.Errorf("unloading again: %+v", second)
	}
}

// A crampedFile shares a little room with the drive's other files.
type crampedFile struct {
	writableFile
	room *int
}

func (f crampedFile) Write(data []byte) (int, error) {
	written, err := f.writableFile.Write(data[:min(len(data), *f.room)])
	if *f.room -= written; written < len(data) {
		err = &fs.PathError{Op: "write", Err: syscall.ENOSPC}
	}
	return written, err
}

func TestAFullDriveIsSoundAndASecondTakesTheRest(t *testing.T) {
	home, away, small := voyage(t)
	home.export(away.ID, backlog)
	room := 200 << 10
	small.create = func(path string) (writableFile, error) {
		file, err := small.createFile(path)
		return crampedFile{file, &room}, err
	}
	loaded, err := small.Load(nodetest.Patience(t), home.ID, home, cargo.Wanted{}, nil)
	if !errors.Is(err, ErrFull) {
		t.Fatal(err)
	}
	spare := home.newDrive()
	home.load(spare, cargo.Wanted{Except: loaded.Written})

	second, first := away.unload(spare), away.unload(small)
	if first.Credited == 0 || first.Credited+second.Credited != backlog || first.Skipped()+first.Duplicates > 0 {
		t.Errorf("the full drive gave %+v, and the spare %+v", first, second)
	}
}

func TestALoadCarriesOnWhereItsStreamBroke(t *testing.T) {
	home, away, drive := voyage(t)
	home.export(away.ID, backlog)
	home.cutAfter = 200 << 10
	home.load(drive, cargo.Wanted{})
	if delivery := away.unload(drive); delivery.Credited != backlog || delivery.Skipped()+delivery.Duplicates > 0 {
		t.Errorf("%+v", delivery)
	}
}

func TestADriveThatIsNotMountedIsNeverMadeUp(t *testing.T) {
	if _, err := Open(filepath.Join(t.TempDir(), "usb"), nil); !errors.Is(err, fs.ErrNotExist) {
		t.Fatal(err)
	}
}

func TestNoLinkOnADriveIsFollowed(t *testing.T) {
	home, away, _ := voyage(t)
	home.export(away.ID, 1)
	root := filepath.Join("islandline", home.Network.Charter.Network.String()[:8])
	for link, target := range map[string]string{
		"islandline":                         "",
		root:                                 "",
		root + "/notices":                    "",
		root + "/to-002":                     "",
		root + "/notices/from-001.cargo":     "from-001.cargo.new",
		root + "/notices/from-001.cargo.new": "from-001.cargo.new",
	} {
		dir, office := t.TempDir(), t.TempDir()
		secret := filepath.Join(office, "from-001.cargo.new")
		check(t, os.WriteFile(secret, []byte("secret"), 0o600))
		check(t, os.MkdirAll(filepath.Dir(filepath.Join(dir, link)), 0o755))
		check(t, os.Symlink(filepath.Join(office, target), filepath.Join(dir, link)))

		drive, err := Open(dir, home.Network.Charter)
		if err == nil {
			_, err = drive.Load(nodetest.Patience(t), home.ID, home, cargo.Wanted{}, nil)
		}
		if isDirectory := target == ""; errors.Is(err, ErrLink) != isDirectory {
			t.Errorf("with a link at %s: %v", link, err)
		}
		entries, _ := os.ReadDir(office)
		if content, _ := os.ReadFile(secret); string(content) != "secret" || len(entries) != 1 {
			t.Errorf("with a link at %s, the office has %v, and its secret reads %.10q", link, entries, content)
		}
	}
}

func TestAFileThatCouldNotBeReadIsNotClearedAway(t *testing.T) {
	home, away, drive := voyage(t)
	home.export(away.ID, 1)
	home.load(drive, cargo.Wanted{})
	for _, drive.open = range []func(string) (io.ReadCloser, error){
		func(string) (io.ReadCloser, error) { return nil, fs.ErrPermission },
		func(string) (io.ReadCloser, error) { return io.NopCloser(iotest.ErrReader(syscall.EIO)), nil },
	} {
		away.load(drive, cargo.Wanted{})
	}
	drive.open = openFile
	if delivery := away.unload(drive); delivery.Credited != 1 {
		t.Errorf("once it can be read: %+v", delivery)
	}
}
