package outbox

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/charter/chartertest"
	"kestrelsound.coop/islandline/internal/lab/disktest"
	"kestrelsound.coop/islandline/internal/office"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/sys/durable"
	"kestrelsound.coop/islandline/internal/sys/osfile"
	"kestrelsound.coop/islandline/order"
)

func newOutbox(t *testing.T) *Outbox {
	return NewOutbox(&office.Office{Ctx: t.Context(), Options: office.Options{Dir: t.TempDir()}, Charter: chartertest.New("outbox", 1).Charter}, nil)
}

func savedPayment(t *testing.T) (*Outbox, savedOrder) {
	t.Helper()
	b := newOutbox(t)
	signed, _ := order.Order{Region: 1, Account: 1, ID: order.NewID(), Body: order.Pay{Amount: 1}}.Sign(charter.NewSecret())
	saved, err := b.Save(signed)
	if err != nil {
		t.Fatal(err)
	}
	return b, saved
}

// Two commands send one order under --id. The second has opened its file, and waits
// for the lock, when the first is told "busy" and removes it.
func TestTheLockOfARemovedOrderIsNotTakenForASavedOne(t *testing.T) {
	b, first := savedPayment(t)
	second, err := os.Open(first.Name())
	if err != nil {
		t.Fatal(err)
	}
	defer second.Close()
	first.Discard()
	if _, err := LockAndRead(second, osfile.Exclusive); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("with the file gone: %v", err)
	}
	third, err := b.Save(first.order)
	if err != nil {
		t.Fatal(err)
	}
	defer third.Close()
	if _, err := LockAndRead(second, osfile.Exclusive); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("with another file under its name: %v", err)
	}
}

func TestAnOrderIsAbandonedOnlyOnceItsCommandHasLetGo(t *testing.T) {
	b, saved := savedPayment(t)
	if box := b.Read(); len(box.Sending) != 1 || len(box.Abandoned) != 0 {
		t.Errorf("while it is being sent: %+v", box)
	}
	saved.Close()
	if box := b.Read(); len(box.Sending) != 0 || len(box.Abandoned) != 1 {
		t.Errorf("afterwards: %+v", box)
	}
}

// She is told that nothing was paid, and pays in cash. Her next "resend" must not pay too.
func TestNoPowerCutBringsBackAnOrderThatWasNotPaid(t *testing.T) {
	b, saved := savedPayment(t)
	stick := disktest.NewStick(vfs.Default, b.Dir)
	durable.Local = stick
	defer func() { durable.Local = vfs.Default }()
	if err := saved.Discard(); err != nil {
		t.Fatal(err)
	}
	for _, image := range stick.Pull() {
		if len(image) > 0 {
			t.Errorf("a cut leaves %q", image)
		}
	}
}

func TestOfManyCommandsThatGiveOneOrderAtOnceOneSavesIt(t *testing.T) {
	b := newOutbox(t)
	b.Timeout = time.Minute
	var commands sync.WaitGroup
	for range 16 {
		signed, _ := order.Order{Region: 1, Account: 1, ID: order.NewID(), Body: order.Pay{Amount: 1}}.Sign(charter.NewSecret())
		commands.Go(func() {
			if saved, err := b.saveFresh(signed); err == nil {
				t.Cleanup(func() { saved.Close() })
			}
		})
	}
	commands.Wait()
	if box := b.Read(); len(box.Sending) != 1 {
		t.Errorf("%d are being sent", len(box.Sending))
	}
}

func TestACommandThatWaitsForAnOrdersLockEndsOnASignal(t *testing.T) {
	b, first := savedPayment(t)
	defer first.Close()
	ctx, signal := context.WithCancel(t.Context())
	b.Ctx = ctx
	b.Timeout = time.Hour
	signal()
	if _, err := b.Save(first.order); err == nil || failure.Of(err).Exit != failure.Unknown {
		t.Errorf("it ended with %v", err)
	}
}

func TestOrdersAreResentInTheTurnOfTheirSavingButOfOneSettingTheNewestFirst(t *testing.T) {
	b := newOutbox(t)
	limit := func(daily charter.Amount) order.Body { return order.GrantLimit{Account: 1, Daily: daily} }
	bodies := []order.Body{order.Pay{Amount: 2}, limit(5000), order.Pay{Amount: 1}, limit(300), order.GrantLimit{Account: 2}, limit(20)}
	for turn, body := range bodies {
		signed, _ := order.Order{Region: 1, ID: order.ID{byte(9 - turn)}, Body: body}.Sign(charter.NewSecret())
		saved, err := b.Save(signed)
		if err != nil {
			t.Fatal(err)
		}
		saved.Close()
		if err := os.Chtimes(saved.Name(), time.Time{}, time.Unix(1e9+int64(turn)*60, 0)); err != nil {
			t.Fatal(err)
		}
	}
	var turns []int
	for _, signed := range (&Repeater{Outbox: b}).InTurn(b.Read().Abandoned) {
		turns = append(turns, slices.Index(bodies, signed.Body))
	}
	if !slices.Equal(turns, []int{0, 5, 2, 3, 4, 1}) {
		t.Errorf("they are sent in the turns %v", turns)
	}
}
