package main

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/internal/store/volume"
	"kestrelsound.coop/islandline/order"
)

const (
	// runPayments go in one commit, as they do in a busy region.
	runPayments = 256
	// One payment in retryEvery is followed by a retry of any earlier one.
	retryEvery = 100
)

// A life is a store on its way through the payments. The store's index is one more
// than the number that it has made.
type life struct {
	options
	store *store.Store
	// outside is the processor time, in nanoseconds, that went on making up orders.
	outside atomic.Int64
}

func (o options) storeConfig() store.Config {
	config := store.Config{Dir: filepath.Join(o.Dir, "store"), Charter: network.Charter, Region: region}
	if o.tiny {
		config.Memory = store.Tiny
	}
	return config
}

func (o options) volumeBytes() int64 {
	if o.tiny {
		return 32 << 10
	}
	return store.VolumeBytes
}

// founded is kept in the store's position, so that a run goes on only as it began.
func (o options) founded() []byte {
	return fmt.Appendf(nil, "--accounts=%d --dated=%t", o.Accounts, o.Dated)
}

// begin opens the store, and founds the region if that has not been done.
func begin(o options) (*life, error) {
	books, err := store.Open(o.storeConfig())
	if err != nil {
		return nil, err
	}
	l := &life{options: o, store: books}
	if at := books.Applied(); at.Index == 0 {
		err = l.found()
	} else if string(at.Consensus) != string(o.founded()) {
		err = fmt.Errorf("the run in %s began with %s", o.Dir, at.Consensus)
	}
	if err != nil {
		return nil, errors.Join(err, books.Close())
	}
	return l, nil
}

func (l *life) found() error {
	orders := newMembers(l.options).founding()
	return l.commit(0, func(books *ledger.Ledger) error {
		books.AddEntropy(ledger.Entropy{})
		for _, signed := range orders {
			if err := mustCarryOut(books, epoch, signed); err != nil {
				return err
			}
		}
		return nil
	})
}

func (l *life) made() uint64 { return l.store.Applied().Index - 1 }

// commit stops the store if the entries go wrong, so that no later run passes over that.
func (l *life) commit(made uint64, entries func(*ledger.Ledger) error) error {
	return l.store.Apply(store.Position{Index: made + 1, Consensus: l.founded()}, func(books *ledger.Ledger) {
		if err := entries(books); err != nil {
			panic(err)
		}
	})
}

func mustCarryOut(books *ledger.Ledger, now charter.Time, signed *order.Signed) error {
	receipt, replayed, err := books.Apply(now, signed)
	if err != nil || replayed || receipt.Refusal != ledger.Accepted {
		return fmt.Errorf("the new order %s got %+v, replayed: %t (%v)", signed.ID, receipt, replayed, err)
	}
	return nil
}

// A batch is the payments from first on, and then some retries.
type batch struct {
	first    uint64
	payments int
	orders   []*order.Signed
}

// makeUp sends batches of the payments from first up to end, until done is closed.
func (l *life) makeUp(first, end uint64, batches chan<- batch, done <-chan struct{}) {
	defer close(batches)
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	start := threadTime()
	defer func() { l.outside.Add(int64(threadTime() - start)) }()
	m := newMembers(l.options)
	for ; first < end; first += runPayments {
		b := batch{first: first, payments: int(min(runPayments, end-first))}
		var retries []*order.Signed
		for n := first; n < first+uint64(b.payments); n++ {
			b.orders = append(b.orders, m.payment(n))
			if n%retryEvery == retryEvery-1 {
				retries = append(retries, m.payment(m.earlier(n)))
			}
		}
		b.orders = append(b.orders, retries...)
		select {
		case batches <- b:
		case <-done:
			return
		}
	}
}

// payUntil returns how long each commit took.
func (l *life) payUntil(end uint64) (commits []time.Duration, err error) {
	batches, done := make(chan batch, 16), make(chan struct{})
	defer close(done)
	go l.makeUp(l.made(), end, batches, done)
	var archive errgroup.Group
	archive.SetLimit(1)
	for b := range batches {
		start := time.Now()
		open, bytes := l.store.OpenVolumeBytes()
		full := bytes >= l.volumeBytes()
		if err := l.apply(b, open, full); err != nil {
			return nil, errors.Join(err, archive.Wait())
		}
		commits = append(commits, time.Since(start))
		if full {
			archive.Go(func() error { return l.discardBefore(open) })
		}
	}
	return commits, archive.Wait()
}

// apply does with a batch what a replica would.
func (l *life) apply(b batch, open uint64, closeIt bool) error {
	if err := l.store.Expect(b.orders); err != nil {
		return err
	}
	return l.commit(b.first+uint64(b.payments), func(books *ledger.Ledger) error {
		if closeIt {
			books.CloseVolume(open)
		}
		books.Expect(b.orders)
		for i, signed := range b.orders[:b.payments] {
			if err := mustCarryOut(books, timeOf(b.first+uint64(i)), signed); err != nil {
				return err
			}
		}
		for _, signed := range b.orders[b.payments:] {
			_, replayed, err := books.Apply(timeOf(b.first), signed)
			if _, longAgo := err.(ledger.AnsweredLongAgo); !replayed && !longAgo {
				return fmt.Errorf("the retry of %s was not known for one (%v)", signed.ID, err)
			}
		}
		return nil
	})
}

// discardBefore is the archive. It looks a few volumes back, for those that an
// interrupted run left, and keeps the first, whose receipts are asked for at the end.
func (l *life) discardBefore(end uint64) error {
	const lookBack = 8
	labels := l.store.Volumes()
	for number := max(end, lookBack+2) - lookBack; number < end; number++ {
		file, err := l.store.OpenVolume(number)
		if errors.Is(err, volume.ErrOutOfReach) {
			continue
		} else if err != nil {
			return err
		}
		want := labels[number-1].File()
		if err := errors.Join(want.Check(io.NewSectionReader(file, 0, want.Size)), file.Close()); err != nil {
			return err
		}
		if err := l.store.DropVolume(number); err != nil {
			return err
		}
	}
	return nil
}
