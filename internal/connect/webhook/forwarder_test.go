package webhook_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	standard "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/connect/webhook"
	"kestrelsound.coop/islandline/internal/store/volume"
)

// A ledger ends each feed as a revocation does, once it has given every line. client/typescript tests the forwarder on real nodes.
type ledger struct {
	history string
	lines   []client.Line
	// restore, if set, happens at the end of the next feed.
	restore func()
	// rollback, if set, happens as the next feed begins.
	rollback func()
	// lost is how many of the first lines are in a volume that no node has. A forwarder that keeps asking for them is stopped.
	lost, askedForLost uint64
	// doubted is how many more reads find a purse in doubt.
	doubted int
	// problems answer the next reads.
	problems []error
}

var errRevoked = client.NewProblem(client.CodeForbidden, "revoked")

func (l *ledger) receive(memos ...string) {
	for _, memo := range memos {
		l.lines = append(l.lines, client.Line{Seq: uint64(len(l.lines) + 1), Kind: client.KindReceived, Amount: 5, Counterparty: "ada", Memo: memo})
	}
}

func (l *ledger) after(place client.Cursor) (lines []client.Line, err error) {
	if place.Seq != 0 && place.History != l.history {
		return nil, client.NewProblem(client.CodeStaleCursor, "restored")
	}
	for _, line := range l.lines[min(int(place.Seq), len(l.lines)):] {
		line.History = l.history
		lines = append(lines, line)
	}
	return lines, nil
}

func (l *ledger) Account(context.Context, charter.AccountID) (client.Account, error) {
	return client.Account{History: l.history}, nil
}

func (l *ledger) History(_ context.Context, _ charter.AccountID, q client.HistoryQuery) (client.HistoryPage, error) {
	if len(l.problems) > 0 {
		problem := l.problems[0]
		l.problems = l.problems[1:]
		return client.HistoryPage{}, problem
	}
	if l.doubted--; l.doubted >= 0 {
		return client.HistoryPage{}, client.NewProblem(client.CodeInDoubt, "its home has yet to vouch for its keys")
	}
	if q.After < l.lost {
		if l.askedForLost++; l.askedForLost > 2 {
			return client.HistoryPage{}, errors.New("it waits for the volume")
		}
		return client.HistoryPage{}, client.NewProblem(client.CodeUnavailable, volume.OutOfReach{Volume: 1}.Error())
	}
	lines, err := l.after(client.Cursor{Seq: q.After, History: q.History})
	return client.HistoryPage{Lines: lines[:min(len(lines), q.Limit)], More: len(lines) > q.Limit}, err
}

func (l *ledger) FeedFrom(_ context.Context, _ charter.AccountID, place client.Cursor) iter.Seq2[client.Line, error] {
	return func(yield func(client.Line, error) bool) {
		if l.rollback != nil {
			l.rollback()
			l.rollback = nil
		}
		lines, err := l.after(place)
		if err == nil && place.Seq > uint64(len(l.lines)) {
			err = client.NewProblem(client.CodeNotFound, "the history has fewer lines")
		}
		for _, line := range lines {
			if !yield(line, nil) {
				return
			}
		}
		if err == nil && l.restore != nil {
			l.restore()
			l.restore, err = nil, client.NewProblem(client.CodeStaleCursor, "restored")
		}
		if err == nil {
			err = errRevoked
		}
		yield(client.Line{}, err)
	}
}

// A shop checks each webhook by the convention's own library.
type shop struct {
	*testing.T
	ledger
	dir, address string
	replaced     []webhook.Account
	forgotten    string // an address
	log          strings.Builder
	endpoint     *webhook.Endpoint
	statuses     chan int // its next answers, before it goes back to 204
	heard        chan string
	ids          chan string
}

func newShop(t *testing.T) *shop {
	s := &shop{T: t, dir: t.TempDir(), address: "bram", statuses: make(chan int, 9), heard: make(chan string, 999), ids: make(chan string, 999)}
	secretFile := filepath.Join(t.TempDir(), "secret")
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		secret, _ := os.ReadFile(secretFile)
		verifier, _ := standard.NewWebhook(strings.TrimSpace(string(secret)))
		body, _ := io.ReadAll(r.Body)
		var event webhook.Event
		if err := errors.Join(verifier.Verify(body, r.Header), json.Unmarshal(body, &event)); err != nil {
			t.Errorf("%s %s: %v", r.Method, r.URL, err)
		}
		s.heard <- strings.TrimSpace(fmt.Sprint(event.Type, " ", event.Data.Memo, " ", event.Data.Sale))
		s.ids <- r.Header.Get("webhook-id")
		w.Header().Set("Location", "/login")
		select {
		case status := <-s.statuses:
			if status == http.StatusTooManyRequests {
				w.Header().Set("Retry-After", "1")
			}
			w.WriteHeader(status)
		default:
			w.WriteHeader(http.StatusNoContent)
		}
	}))
	t.Cleanup(server.Close)
	var err error
	if s.endpoint, err = webhook.NewEndpoint(server.URL, secretFile); err != nil {
		t.Fatal(err)
	}
	return s
}

func (s *shop) forward() error {
	f := webhook.Forwarder{Ledger: &s.ledger, Address: s.address, Replaced: s.replaced, Endpoint: s.endpoint, Dir: s.dir, Log: slog.New(slog.NewTextHandler(&s.log, nil))}
	f.IsForgotten = func(_ context.Context, address string) (bool, error) { return address == s.forgotten, nil }
	return f.Run(s.Context())
}

// hears runs a forwarder until it ends with an error, and returns the ids of the events.
func (s *shop) hears(ending error, want ...string) (ids []string) {
	s.Helper()
	err := s.forward()
	var got []string
	for len(s.heard) > 0 {
		got, ids = append(got, <-s.heard), append(ids, <-s.ids)
	}
	if err != ending || fmt.Sprintf("%q", got) != fmt.Sprintf("%q", want) {
		s.Fatalf("the shop heard %q, and then %v; want %q, and then %v", got, err, want, ending)
	}
	return ids
}

func TestAnEventIsRepeatedUnderOneIDUntilItIsTakenAndLaterOnesWait(t *testing.T) {
	s := newShop(t)
	s.receive("a", "fish #0badcafe")
	s.statuses <- http.StatusInternalServerError
	s.statuses <- http.StatusFound
	ids := s.hears(errRevoked, "payment.received a", "payment.received a", "payment.received a", "payment.received fish #0badcafe 0badcafe")
	if ids[0] != ids[2] || ids[2] == ids[3] {
		t.Errorf("the ids are %q", ids)
	}
}

func TestAShopIsLeftAloneForAsLongAsItAsks(t *testing.T) {
	s := newShop(t)
	s.receive("a")
	s.statuses <- http.StatusTooManyRequests
	began := time.Now()
	s.hears(errRevoked, "payment.received a", "payment.received a")
	if took := time.Since(began); took < time.Second {
		t.Errorf("asked to wait a second, it sent again within %v", took)
	}
}

func TestARestartSendsWhatWasNotTakenAndNoMore(t *testing.T) {
	s := newShop(t)
	s.receive("a", "b")
	s.statuses <- http.StatusOK
	s.statuses <- http.StatusGone
	first := s.hears(webhook.ErrGone, "payment.received a", "payment.received b")
	s.receive("c")
	second := s.hears(errRevoked, "payment.received b", "payment.received c")
	s.hears(errRevoked)
	s.dir = t.TempDir()
	afresh := s.hears(errRevoked, "payment.received a", "payment.received b", "payment.received c")
	if first[1] != second[0] || fmt.Sprint(afresh) != fmt.Sprint(append(first, second[1])) {
		t.Errorf("the ids were %q, %q and %q", first, second, afresh)
	}
	s.address = "another"
	if err := s.forward(); err == nil || !strings.Contains(err.Error(), "belongs to the account bram") {
		t.Errorf("another account's directory gives %v", err)
	}
}

func TestARestoreTakesBackJustTheLinesThatItForgot(t *testing.T) {
	s := newShop(t)
	s.receive("kept", "lost", "lost too")
	s.restore = func() {
		s.history, s.lines = "g1", s.lines[:1]
		s.receive("new")
	}
	s.hears(errRevoked, "payment.received kept", "payment.received lost", "payment.received lost too",
		"line.forgotten lost too", "line.forgotten lost", "payment.received new")

	// One that forgets nothing is no news. Nor need the forwarder be running.
	s.history = "g2"
	s.hears(errRevoked)
	s.history, s.lines = "g3", nil
	s.hears(errRevoked, "line.forgotten new", "line.forgotten kept")
}

func TestALineThatANewerBackupBringsBackIsNoRepeat(t *testing.T) {
	s := newShop(t)
	s.receive("fish")
	newer, seen := s.lines, map[string]bool{}
	for generation := range 5 {
		s.history, s.lines = fmt.Sprint("g", generation), newer
		want := "payment.received fish"
		if generation%2 == 1 {
			s.lines, want = nil, "line.forgotten fish"
		}
		id := s.hears(errRevoked, want)[0]
		if seen[id] {
			t.Fatalf("%s came under the id %s, which the shop has dealt with", want, id)
		}
		seen[id] = true
	}
}

func TestARollbackUnderAFeedSkipsNoLine(t *testing.T) {
	s := newShop(t)
	s.receive("kept", "lost", "lost too")
	s.rollback = func() {
		s.lines = s.lines[:1]
		s.receive("a", "b", "c")
	}
	s.hears(errRevoked, "payment.received kept", "payment.received lost", "payment.received lost too",
		"line.forgotten lost too", "line.forgotten lost", "payment.received a", "payment.received b", "payment.received c")
}

func TestARollbackThatLeavesTheHistoryShorterTakesBackWhatItLost(t *testing.T) {
	s := newShop(t)
	s.receive("kept", "lost")
	s.rollback = func() { s.lines = s.lines[:1] }
	s.hears(errRevoked, "payment.received kept", "payment.received lost", "line.forgotten lost")
}

func TestALineThatReturnsWhileItIsTakenBackEndsAsStanding(t *testing.T) {
	s := newShop(t)
	s.receive("fish")
	newer, first := s.lines, s.hears(errRevoked, "payment.received fish")
	s.history, s.lines = "g1", nil
	s.statuses <- http.StatusGone
	s.hears(webhook.ErrGone, "line.forgotten fish")
	s.history, s.lines = "g2", newer
	if again := s.hears(errRevoked, "line.forgotten fish", "payment.received fish"); again[1] == first[0] {
		t.Errorf("it came back under the id %s, which the shop has dealt with", first[0])
	}
}

func TestABacklogOfSeveralPagesIsSentOnceAndInOrder(t *testing.T) {
	s := newShop(t)
	var want []string
	for i := range 250 {
		s.receive(fmt.Sprint(i))
		want = append(want, fmt.Sprint("payment.received ", i))
	}
	s.hears(errRevoked, want...)
}

func TestOnlyAnotherAccountsPaymentNamesASale(t *testing.T) {
	s := newShop(t)
	s.receive("#00000001", "#00000002", "#00000003", "#00000004")
	s.lines[0].Kind, s.lines[1].Kind, s.lines[2].Kind, s.lines[3].Counterparty = client.KindImported, client.KindRefundReceived, client.KindPaid, s.address
	s.hears(errRevoked, "payment.received #00000001 00000001", "line.added #00000002", "line.added #00000003", "line.added #00000004")
}

func TestAnEndpointIsHTTPSOrOnThisMachine(t *testing.T) {
	for _, address := range []string{"shop.example/hook", "ftp://shop.example", "http://shop.example/hook"} {
		if _, err := webhook.NewEndpoint(address, filepath.Join(t.TempDir(), "secret")); err == nil {
			t.Errorf("%s was taken", address)
		}
	}
}

func TestAShopHearsOfAPaymentThoughItsLastLineIsLost(t *testing.T) {
	s := newShop(t)
	s.receive("old")
	s.hears(errRevoked, "payment.received old")
	s.lost = 1
	s.receive("new")
	s.hears(errRevoked, "payment.received new")
	s.lost = 0
	s.hears(errRevoked)
}

func TestALineThatCouldNotBeCheckedIsTakenBackIfItsVolumeShowsAnother(t *testing.T) {
	s := newShop(t)
	s.receive("forgotten")
	s.hears(errRevoked, "payment.received forgotten")
	s.lines, s.history, s.lost = nil, "restored", 1
	s.receive("in its place", "new")
	s.hears(errRevoked, "payment.received new")
	s.lost = 0
	s.hears(errRevoked, "line.forgotten new", "line.forgotten forgotten", "payment.received in its place", "payment.received new")
}

func TestASuccessorKeepsItsPlaceBesideThatOfThePurseThatItReplaced(t *testing.T) {
	s := newShop(t)
	s.receive("a")
	first := s.hears(errRevoked, "payment.received a")
	s.replaced, s.address = []webhook.Account{{Address: s.address}}, "successor" // The ledger gives both the same lines.
	if second := s.hears(errRevoked, "payment.received a"); second[0] == first[0] {
		t.Error("the replaced purse's line was sent again, and not the successor's")
	}
	s.receive("b")
	s.hears(errRevoked, "payment.received b", "payment.received b")
	s.replaced = nil
	s.hears(errRevoked)
}

func TestTheLinesOfASuccessorThatARestoreForgotAreTakenBack(t *testing.T) {
	s := newShop(t)
	s.receive("a", "b")
	s.replaced, s.address = []webhook.Account{{Address: "bram"}}, "successor"
	sent := s.hears(errRevoked, "payment.received a", "payment.received b", "payment.received a", "payment.received b")
	s.replaced, s.address, s.forgotten = nil, "bram", "successor"
	s.statuses <- http.StatusOK
	s.statuses <- http.StatusGone
	s.hears(webhook.ErrGone, "line.forgotten b", "line.forgotten a")
	if gone := s.hears(errRevoked, "line.forgotten a"); gone[0] != strings.Replace(sent[2], "line", "gone", 1) {
		t.Errorf("of %q, it took back %q", sent, gone)
	}
	s.hears(errRevoked)
}

func TestAForwarderOutwaitsItsPursesDoubt(t *testing.T) {
	s := newShop(t)
	s.receive("fish")
	s.doubted = 2
	s.hears(errRevoked, "payment.received fish")
}

func TestAForwarderEndsOnlyWhenItsKeyIsFinallyRefused(t *testing.T) {
	for code, ends := range map[client.Code]bool{
		client.CodePassExpired: false, client.CodeFenced: false, client.CodeFutureGeneration: false, client.CodeTooNew: false, client.CodeUnavailable: false,
		client.CodeForbidden: true, client.CodeNotFound: true, client.CodeBadPass: true,
	} {
		t.Run(string(code), func(t *testing.T) {
			t.Parallel()
			s, problem := newShop(t), client.NewProblem(code, "as the region says")
			s.receive("fish")
			if s.problems = []error{problem}; ends {
				s.hears(problem)
			} else {
				s.hears(errRevoked, "payment.received fish")
			}
		})
	}
}

func TestAForwarderThatIsStuckSaysWhy(t *testing.T) {
	s := newShop(t)
	s.receive("out of reach")
	s.lost = 1
	s.forward()
	if said := s.log.String(); !strings.Contains(said, "level=WARN") || !strings.Contains(said, "volume 1") {
		t.Errorf("it said %q", said)
	}
}

func TestTheRegionSaysWhichPaymentsAreSales(t *testing.T) {
	s := newShop(t)
	s.receive("#00000001", "#00000002", "#00000003")
	s.lines[0].Meaning = client.Meaning{Purpose: client.PurposePayment, Sale: "00000001"}
	s.lines[1].Purpose, s.lines[2].Purpose = client.PurposeRequest, client.PurposeOwn
	s.hears(errRevoked, "payment.received #00000001 00000001", "payment.received #00000002", "payment.received #00000003")
}
