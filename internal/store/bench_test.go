package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"flag"
	"io"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

// The benchmarks run the real ledger on the real disk, once, at full size:
//
//	taskset -c 0,1 go test ./internal/store -run - -bench . -benchtime 1x
var (
	imports   = flag.Int("imports", 30_000_000, "certificates in BenchmarkFlood")
	payments  = flag.Int("payments", 20_000_000, "payments in BenchmarkAged")
	sales     = flag.Int("sales", 50, "percentage of those that pay a till's code")
	kept      = flag.Int("volumes", 0, "delete all but so many closed volumes, for want of disk, and read no old history")
	cargoPath = flag.String("cargo", "", "a file in which to keep BenchmarkFlood's slices between runs")
)

const accounts = 300_000

// A bench is a full-sized store with all its accounts funded.
type bench struct {
	*testing.B
	*trade
	store   *Store
	commits []time.Duration
	outside time.Duration // processor time spent making up the entries
}

func newBench(b *testing.B) *bench {
	config := Config{FS: vfs.Default, Dir: b.TempDir(), Charter: network.Charter, Region: home}
	r := &bench{B: b, trade: newTrade(1, accounts), store: check(Open(config))}
	b.Cleanup(func() { r.store.Close() })
	for _, entry := range r.opening(10_000_000) {
		r.apply(func(l *ledger.Ledger) { entry(l) })
	}
	r.orders = nil
	return r
}

func (r *bench) apply(entries func(*ledger.Ledger)) {
	start := time.Now()
	number, bytes := r.store.OpenVolumeBytes()
	err := r.store.Apply(Position{Index: r.store.Applied().Index + 1}, func(l *ledger.Ledger) {
		if bytes >= VolumeBytes {
			l.CloseVolume(number)
		}
		entries(l)
	})
	if err != nil {
		r.Fatal(err)
	}
	r.commits = append(r.commits, time.Since(start))
	if old := int(number) - *kept; *kept > 0 && old > 0 && bytes >= VolumeBytes {
		must(r.store.DropVolume(uint64(old)))
	}
}

func processorTime(who int) time.Duration {
	var usage syscall.Rusage
	syscall.Getrusage(who, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// prepare runs work that is not the store's, and leaves it out of the figures.
func (r *bench) prepare(work func()) {
	const thisThread = 1
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	start := processorTime(thisThread)
	work()
	r.outside += processorTime(thisThread) - start
}

// measure logs what n items cost the whole process, compactions included.
func (r *bench) measure(name string, n int, work func()) {
	r.settle()
	r.commits, r.outside = nil, 0
	cpu, disk, written := processorTime(syscall.RUSAGE_SELF), r.store.DiskUsage(), r.written()
	work()
	r.settle()
	cpu = processorTime(syscall.RUSAGE_SELF) - cpu - r.outside
	slices.Sort(r.commits)
	r.Logf("%s: %.1f core-s, %v each; %d B kept and %d B written each; commits p50 %v, p99 %v, worst %v; peak %d MiB",
		name, cpu.Seconds(), cpu/time.Duration(n), (int(r.store.DiskUsage())-int(disk))/n, (r.written()-written)/n,
		r.commits[len(r.commits)/2], r.commits[len(r.commits)*99/100], r.commits[len(r.commits)-1], peakMiB())
}

func (r *bench) settle() {
	for r.store.Flush(); r.store.disk.db.Metrics().Compact.NumInProgress > 0; {
		time.Sleep(50 * time.Millisecond)
	}
}

func (r *bench) written() (bytes int) {
	for _, level := range r.store.disk.db.Metrics().Levels {
		bytes += int(level.TableBytesFlushed + level.TableBytesCompacted)
	}
	return bytes + int(r.store.volumeBytes())
}

func peakMiB() int {
	status, _ := os.ReadFile("/proc/self/status")
	_, rest, _ := bytes.Cut(status, []byte("VmHWM:"))
	kib, _ := strconv.Atoi(string(bytes.TrimSpace(rest[:max(0, bytes.IndexByte(rest, 'k'))])))
	return kib >> 10
}

func (r *bench) timed(name string, n int, work func()) {
	start := time.Now()
	for range n {
		work()
	}
	r.Logf("%s: %v", name, time.Since(start)/time.Duration(n))
}

func (r *bench) restart() {
	r.store.Close()
	r.store.books = nil
	debug.FreeOSMemory()
	r.timed("restart", 1, func() { r.store = check(Open(r.store.config)) })
}

// reads asks for pages of 50, of any member's history and of the popular payees'.
func (r *bench) reads() {
	for _, who := range []struct {
		name string
		pick func() charter.AccountID
	}{{"member", r.member}, {"payee", r.payee}} {
		r.timed("newest page of a "+who.name, 3000, func() {
			view(r, r.store, func(v *View) { v.Before(who.pick(), 0, 50) })
		})
		r.timed("any page of a "+who.name, 3000, func() {
			account := who.pick()
			view(r, r.store, func(v *View) { v.After(account, r.Uint64N(v.Postings(account)), 50) })
		})
	}
}

// homeScreens reads members' newest lines, without screenfuls and then with them.
func (r *bench) homeScreens() {
	for _, name := range []string{"from the volumes", "from screenfuls"} {
		const screens = 2000
		chill(r.store)
		waits, cpu := 0, processorTime(syscall.RUSAGE_SELF)
		read := func() {
			account := r.member()
			_ = r.store.ViewAccount(account, func(v *View) error { // A few may need a volume that was deleted.
				v.WaitBy(func(wait func()) error { waits++; wait(); return nil })
				v.Before(account, 0, screenfulLines)
				return nil
			})
		}
		r.timed("a cold home screen "+name, screens, read)
		r.Logf("it waited %.1f times, and took %v of processor", float64(waits)/screens, (processorTime(syscall.RUSAGE_SELF)-cpu)/screens)
		r.measure("renewing screenfuls", accounts, func() { r.apply(func(*ledger.Ledger) {}); renewScreenfuls(r.store) })
	}
}

// cargo opens a file of slices, each behind its length, and makes it if need be.
func cargo(b *testing.B) *os.File {
	path := cmp.Or(*cargoPath, filepath.Join(b.TempDir(), "cargo"))
	if _, err := os.Stat(path); err != nil {
		var slices []byte
		for t := newTrade(2, accounts); int(t.source.Size()) < *imports; {
			raw := t.slice(t.source.Size(), certificate.MaxRecords, "")
			slices = append(binary.BigEndian.AppendUint32(slices, uint32(len(raw))), raw...)
		}
		check(0, os.WriteFile(path, slices, 0o600))
		debug.FreeOSMemory()
		os.WriteFile("/proc/self/clear_refs", []byte("5"), 0) // Forget the peak.
	}
	return check(os.Open(path))
}

// eachSlice verifies those in a file of cargo.
func (r *bench) eachSlice(file *os.File, use func(*certificate.Slice)) {
	var slice certificate.Slice
	var verifier certificate.Verifier
	var length uint32
	for raw := make([]byte, certificate.MaxSliceBytes); binary.Read(file, binary.BigEndian, &length) == nil; {
		r.now += 3
		r.prepare(func() {
			check(io.ReadFull(file, raw[:length]))
			check(0, verifier.Slice(network.Charter, raw[:length], &slice))
		})
		use(&slice)
	}
}

func BenchmarkFlood(b *testing.B) {
	file, r := cargo(b), newBench(b)
	defer file.Close()
	r.measure("imports", *imports, func() {
		r.eachSlice(file, func(slice *certificate.Slice) {
			r.apply(func(l *ledger.Ledger) { check(l.ApplyVerified(r.now, slice)) })
		})
	})
	r.restart()
	r.reads()
}

func (r *bench) perhapsSale(signed *order.Signed) *order.Signed {
	if r.IntN(100) < *sales {
		copy(signed.ID[:], "sale")
		return check(signed.Order.With(signed.Signers...))
	}
	return signed
}

// pay applies payments in runs, of which one in a hundred repeats an early one. It returns the time spent in Expect.
func (r *bench) pay(payments, run int) (expecting time.Duration) {
	batch := make([]*order.Signed, run)
	for range payments / run {
		r.now++
		r.prepare(func() {
			for i := range batch {
				if batch[i] = r.perhapsSale(r.payment(home, "")); len(r.orders) < 200_000 {
					r.orders = append(r.orders, batch[i])
				} else if r.IntN(100) == 0 {
					batch[i] = r.orders[r.IntN(len(r.orders))]
				}
			}
		})
		start := time.Now()
		check(0, r.store.Expect(batch))
		expecting += time.Since(start)
		r.apply(func(l *ledger.Ledger) {
			l.Expect(batch)
			for _, signed := range batch {
				_, _, err := l.Apply(r.now, signed)
				if _, replay := err.(ledger.AnsweredLongAgo); err != nil && !replay {
					panic(err)
				}
			}
		})
	}
	return expecting
}

func BenchmarkAged(b *testing.B) {
	r := newBench(b)
	r.measure("first payments, 2 a commit", 240_000, func() { r.pay(240_000, 2) })
	for quarter := range 4 {
		r.measure("quarter "+strconv.Itoa(quarter+1)+", 256 a commit", *payments/4, func() { r.pay(*payments/4, 256) })
	}
	r.restart()
	r.measure("last payments, 2 a commit", 240_000, func() { r.pay(240_000, 2) })
	r.homeScreens()
	if *kept > 0 {
		return
	}
	r.reads()
	snapshot := check(r.store.Snapshot())
	defer snapshot.Close()
	r.timed("writing a snapshot", 1, func() { check(snapshot.WriteTo(io.Discard)) })
	config := r.store.config
	config.Dir = b.TempDir()
	receiver := check(Open(config))
	defer receiver.Close()
	r.timed("writing and installing it", 1, func() {
		from, to := io.Pipe()
		go snapshot.WriteTo(to)
		check(receiver.Install(from))
	})
}

// chill has the page cache forget a store's files.
func chill(s *Store) {
	must(s.Flush())
	must(filepath.WalkDir(s.config.Dir, func(path string, entry os.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return nil // A compaction may have deleted it.
		}
		file, err := vfs.Default.Open(path)
		if err != nil {
			return nil
		}
		Evict(file, 0, math.MaxInt32)
		return file.Close()
	}))
}
