package ussd_test

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/connect/ussd"
	"kestrelsound.coop/islandline/internal/sys/osfile"
	"kestrelsound.coop/islandline/order"
)

// file is where an earlier release kept the phone.
func (m *member) file() string { return filepath.Join(m.Dir, "phones", number) }

// overdue answers a callback whose time has run out, and so waits for nothing.
func (m *member) overdue() *session {
	ctx, cancel := context.WithCancel(m.Context())
	cancel()
	return &session{member: m, screen: m.Answer(ctx, ussd.Callback{Session: "overdue", Phone: number})}
}

type slow struct {
	ussd.Ledger
	meanwhile func()
}

func (s slow) Account(ctx context.Context, account charter.AccountID) (client.Account, error) {
	s.meanwhile()
	return s.Ledger.Account(ctx, account)
}

func TestNeitherTheOfficeNorAHeldLockMakesAReplyLate(t *testing.T) {
	m := newMember(t)
	m.through(func(l ussd.Ledger) ussd.Ledger { return slow{l, func() { m.overdue().sees("^CON Enter your PIN") }} })
	m.link()

	lock := must(osfile.OpenToLock(filepath.Join(m.Dir, "phones", number[len(number)-3:], number+".lock"), os.O_RDWR, 0))(t)
	defer lock.Close()
	check(t, osfile.AwaitLock(t.Context(), lock))
	m.overdue().sees("^END The service is not answering")
}

func TestAFileThatIsRunAgainGivesTheSameCodeAndReplacesNoPIN(t *testing.T) {
	m := unregistered(t)
	run := func() ussd.Linked { return must(m.LinkOnce(t.Context(), number, m.own))(t) }
	m.order(order.NewID(), order.AddKey{Key: run().Key})
	if linked := run(); linked.Awaits != ussd.ErrNoLimit || linked.Code != "" {
		t.Fatalf("with no limit it gives %+v", linked)
	}
	m.order(order.NewID(), order.SetLimit{Daily: 50_00})
	first := run()
	if again := run(); first.Awaits != nil || again != first {
		t.Fatalf("it gives %+v, and then %+v", first, again)
	}
	m.dial(first.Code, "2580", "2580").sees("^END Your PIN is set")
	if later := run(); later.Awaits != nil || later.Code != "" {
		t.Errorf("once she has a PIN it gives %+v", later)
	}
	m.dial("2580").sees("^CON")
}

func TestPhonesShareNoFolderUnlessTheirNumbersEndAlike(t *testing.T) {
	m := unregistered(t)
	for i := range 20 {
		must(m.Key(t.Context(), fmt.Sprintf("+999000%03d", i)))(t)
	}
	if folders := must(filepath.Glob(filepath.Join(m.Dir, "phones", "0??")))(t); len(folders) != 20 {
		t.Errorf("they are in %q", folders)
	}
}

func TestAnEarlierReleasesFileIsEncryptedWhole(t *testing.T) {
	m := unregistered(t)
	secret := m.linkAsBefore()
	seed := must(secret.MarshalText())(t)
	check(t, os.WriteFile(filepath.Join(m.Dir, "phones", "."+number+".partial-1"), seed, 0o600))
	check(t, m.SealAll(t.Context()))
	check(t, filepath.WalkDir(m.Dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && bytes.Contains(must(os.ReadFile(path))(t), seed) {
			t.Errorf("%s has the key in the clear", path)
		}
		return err
	}))
	m.dial("1111").sees("Tries left: 2")
	m.dial("2580").sees("^CON Last: Not paid: 3.00 KSD to Bram")
	m.offer("5").types("1").sees("^END Paid")

	sealed := must(os.ReadFile(m.file()))(t)
	m.Master = charter.NewSecret()
	if _, err := m.Key(t.Context(), number); err == nil || !bytes.Equal(sealed, must(os.ReadFile(m.file()))(t)) {
		t.Errorf("under another master key the file opens or changes: %v", err)
	}
}

// linkAsBefore leaves a phone as release 5bbbacc2 did: in the clear, and with all of a key's rights.
func (m *member) linkAsBefore() *charter.Secret {
	secret := charter.NewSecret()
	m.order(order.NewID(), order.AddKey{Key: secret.Key()})
	m.order(order.NewID(), order.SetLimit{Daily: 50_00})
	pin := hmac.New(sha256.New, secret.Private().Seed())
	pin.Write([]byte(`["pin" "2580"]`))
	check(m.T, os.Mkdir(filepath.Dir(m.file()), 0o700))
	check(m.T, os.WriteFile(m.file(), fmt.Appendf(nil,
		`{"secret":%q,"account":%q,"pin":{"digest":"%x","wrong":2},"last":{"outcome":"Not paid: 3.00 KSD to Bram.","ended":%q}}`,
		must(secret.MarshalText())(m.T), m.Charter.FormatAddress(m.own), pin.Sum(nil)[:16], time.Now().Format(time.RFC3339)), 0o600))
	return secret
}

// belowLevel3 turns away so many orders as too new.
type belowLevel3 struct {
	ussd.Ledger
	orders *int
}

func (b belowLevel3) Send(ctx context.Context, account charter.AccountID, id order.ID, body order.Body, _ ...*charter.Secret) (client.Receipt, error) {
	if *b.orders--; *b.orders >= 0 {
		return client.Receipt{}, client.NewProblem(client.CodeTooNew, "")
	}
	return b.Ledger.Send(ctx, account, id, body)
}

func TestAKeyThatWasLinkedBelowLevel3IsConfinedThoughItsPhoneNeverDials(t *testing.T) {
	m := unregistered(t)
	secret, turnedAway := m.linkAsBefore(), 3
	m.through(func(l ussd.Ledger) ussd.Ledger { return belowLevel3{l, &turnedAway} })
	m.link()

	ctx, stop := context.WithTimeout(t.Context(), 5*time.Minute)
	var serving sync.WaitGroup
	defer serving.Wait()
	defer stop()
	serving.Go(func() { m.KeepConfined(ctx, time.Millisecond) })
	for !slices.Contains(must(m.wallet.Account(ctx, m.own.Account))(t).Keys, client.AccountKey{Key: secret.Key(), Confined: true}) {
		time.Sleep(10 * time.Millisecond)
	}
	for _, body := range []order.Body{order.AddKey{Key: charter.NewSecret().Key()}, order.SetLimit{}} {
		if _, err := m.region.Client().As(secret).Send(ctx, m.own.Account, order.NewID(), body); client.CodeOf(err) != client.CodeNotEntitled {
			t.Errorf("its thief's %s gets %v", body.Kind(), err)
		}
	}
}

// restored hides a key's confinement, and names another history, from when it is set until the key is confined again.
type restored struct {
	ussd.Ledger
	forgot     *atomic.Bool
	read, sent chan struct{}
}

func (r restored) Account(ctx context.Context, id charter.AccountID) (client.Account, error) {
	account, err := r.Ledger.Account(ctx, id)
	if r.forgot.Load() {
		account.History = "g1"
		for i := range account.Keys {
			account.Keys[i].Confined = false
		}
	} else if err == nil {
		offer(r.read)
	}
	return account, err
}

func (r restored) Send(context.Context, charter.AccountID, order.ID, order.Body, ...*charter.Secret) (client.Receipt, error) {
	offer(r.sent)
	return client.Receipt{}, nil
}

func offer(signal chan struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

func TestAGatewayThatNeverStopsConfinesAKeyAgainAfterARestore(t *testing.T) {
	m := newMember(t)
	var forgot atomic.Bool
	read, sent := make(chan struct{}, 1), make(chan struct{}, 1)
	m.through(func(l ussd.Ledger) ussd.Ledger { return restored{l, &forgot, read, sent} })
	ctx, stop := context.WithTimeout(t.Context(), 2*time.Minute)
	var serving sync.WaitGroup
	defer serving.Wait()
	defer stop()
	serving.Go(func() { m.KeepConfined(ctx, time.Millisecond) })
	for _, step := range []chan struct{}{read, sent} {
		select {
		case <-step:
			forgot.Store(true)
		case <-ctx.Done():
			t.Fatal("the key was not confined again")
		}
	}
}

func TestAFileThatIsRunAgainAsksWhetherEachAccountStillHasItsPhonesKey(t *testing.T) {
	m := newMember(t)
	linked := must(m.LinkOnce(t.Context(), number, m.own))(t)
	if linked.Awaits != nil {
		t.Fatal(linked.Awaits)
	}
	m.order(order.NewID(), order.RevokeKey{Key: linked.Key}) // To the gateway, a restore that forgot the key looks the same.
	if linked := must(m.LinkOnce(t.Context(), number, m.own))(t); linked.Awaits != ussd.ErrNotGranted {
		t.Errorf("a phone whose account lacks its key is %+v", linked)
	}
}
