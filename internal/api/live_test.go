package api_test

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/certificate/certificatetest"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/node/nodetest"
	"kestrelsound.coop/islandline/order"
)

// A screen reads /live. It fails its test if a line or a skip comes out of turn.
type screen struct {
	t       testing.TB
	rows    *bufio.Scanner
	account client.Account
	lines   []client.Line
	skips   []client.Skip
	// heard is the last line that was sent or skipped.
	heard uint64
}

// live returns a screen that has read its first piece. It may be given a line to begin after.
func (r *region) live(node int, account charter.AccountID, secret *charter.Secret, after ...uint64) *screen {
	r.t.Helper()
	if len(after) > 0 {
		return r.liveWith(node, account, secret, after[0], fmt.Sprint("?after=", after[0]))
	}
	return r.liveWith(node, account, secret, 0, "")
}

func (r *region) liveWith(node int, account charter.AccountID, secret *charter.Secret, heard uint64, query string) (s *screen) {
	r.t.Helper()
	url := fmt.Sprintf("https://%s/v1/accounts/%s/live%s", r.client.Nodes()[node], r.address(account), query)
	request := must(http.NewRequestWithContext(r.ctx, "GET", url, nil))(r.t)
	request.Header.Set("Authorization", "Bearer "+r.pass(secret))
	nodetest.Eventually(r.t, "a feed to open", func(context.Context) bool {
		response := must(r.http.Do(request))(r.t)
		r.t.Cleanup(func() { response.Body.Close() })
		s = &screen{t: r.t, rows: bufio.NewScanner(response.Body), heard: heard}
		return response.StatusCode == http.StatusOK
	})
	s.readPiece()
	return s
}

// readPiece reads up to the next heartbeat, and reports false if the feed ends first.
func (s *screen) readPiece() bool {
	s.t.Helper()
	event := ""
	for s.rows.Scan() {
		switch field, value, _ := strings.Cut(s.rows.Text(), ": "); field {
		case ":":
			return true
		case "event":
			event = value
		case "data":
			s.take(event, []byte(value))
			event = ""
		}
	}
	return false
}

func (s *screen) take(event string, data []byte) {
	s.t.Helper()
	var line client.Line
	var skip client.Skip
	must(0, json.Unmarshal(data, map[string]any{"": &line, "skip": &skip, "account": &s.account}[event]))(s.t)
	switch {
	case event == "account":
	case event == "skip" && skip.After == s.heard && skip.Last > s.heard:
		s.skips = append(s.skips, skip)
		s.heard = skip.Last
	case event == "" && (line.Seq == s.heard+1 || s.heard == 0):
		s.lines = append(s.lines, line)
		s.heard = line.Seq
	default:
		s.t.Fatalf("after line %d came %s", s.heard, data)
	}
}

func (s *screen) readUpTo(seq uint64) {
	s.t.Helper()
	for s.heard < seq {
		if !s.readPiece() {
			s.t.Fatalf("the feed ended at line %d of %d: %v", s.heard, seq, s.rows.Err())
		}
	}
}

// flood credits an account from the second region. It may be used once.
func (r *region) flood(account charter.AccountID, count uint64) {
	source := certificatetest.NewSource(r.Network, 2, r.ID, certificate.Exports)
	for range count {
		source.Export(certificate.Export{Payer: 1, Payee: account, Amount: 1, Made: r.Any().Now()})
	}
	must(r.client.HandIn(r.ctx, source.Slice(0, count)))(r.t)
}

func TestAQuietFeedStillBeatsAndBringsImports(t *testing.T) {
	r := start(t)
	s := r.liveWith(0, bob, r.Member(bob), 0, "?quiet=true")
	if !s.readPiece() {
		t.Fatal("it ended before its first heartbeat")
	}
	r.flood(bob, 3)
	s.readUpTo(4)
}

func TestOneRequestGivesAScreenItsAccountItsNewestLinesAndEachThatFollows(t *testing.T) {
	r := start(t)
	r.flood(bob, 40)
	s := r.live(0, bob, r.Member(bob))
	if want := r.account(bob); !reflect.DeepEqual(s.account, want) || len(s.lines) != client.Screenful {
		t.Errorf("it began with %+v and %d lines, and the account is %+v", s.account, len(s.lines), want)
	}
	r.give(alice, order.Pay{To: r.at(bob), Amount: 1, Memo: "<eggs>"})
	r.give(bob, order.Pay{To: charter.Address{Region: 2, Account: 1}, Amount: 1})
	s.readUpTo(43)
	if want := r.history(bob, client.HistoryQuery{After: 41 - client.Screenful}); !reflect.DeepEqual(s.lines, want) || s.skips != nil {
		t.Errorf("it gave\n%+v and skipped %v, want\n%+v", s.lines, s.skips, want)
	}
	if again := r.live(1, bob, r.Member(bob), 5); len(again.lines) != 38 || again.skips != nil {
		t.Errorf("after line 5 another node gave %v and skipped %v", seqs(again.lines), again.skips)
	}
}

func TestAStandbySendsASaleAndSkipsTheImportsBeforeIt(t *testing.T) {
	r := start(t)
	s := r.liveWith(0, bob, r.Member(bob), 1, "?standby=true&after=1")
	r.flood(bob, 40)
	r.give(alice, order.Pay{To: r.at(bob), Amount: 1})
	s.readUpTo(42)
	if want := []client.Skip{{After: 1, Last: 41, OnlyImports: true}}; !slices.Equal(s.skips, want) || len(s.lines) != 1 {
		t.Errorf("it gave %v and skipped %v", seqs(s.lines), s.skips)
	}
}

func TestAScreenThatAsksForAllAfterLineZeroIsSentOrToldOfEach(t *testing.T) {
	r := start(t)
	r.flood(bob, 300)
	s := r.live(0, bob, r.Member(bob), 0)
	if want := []client.Skip{{Last: 301 - client.Screenful}}; !slices.Equal(s.skips, want) || s.heard != 301 {
		t.Errorf("it gave %v and skipped %+v", seqs(s.lines), s.skips)
	}
}

func TestASaleDoesNotWaitBehindAFloodAndTheOldFeedStillHasEveryLine(t *testing.T) {
	r := start(t)
	const credits = 2000
	s := r.live(0, bob, r.Member(bob))
	var fed []uint64
	for line, err := range r.as(bob).Feed(r.ctx, bob, 0) {
		fed = append(fed, must(line.Seq, err)(t))
		if len(fed) == 1 {
			r.flood(bob, credits)
			r.give(alice, order.Pay{To: r.at(bob), Amount: 1, Memo: "eggs"})
		}
		if line.Memo == "eggs" {
			break
		}
	}
	if len(fed) != credits+2 || !slices.IsSorted(fed) {
		t.Errorf("/feed gave %d lines", len(fed))
	}
	s.readUpTo(credits + 2)
	if last := s.lines[len(s.lines)-1]; last.Memo != "eggs" || len(s.lines) > credits/2 {
		t.Errorf("/live gave %d lines, of which the last is %+v", len(s.lines), last)
	}
	if slices.ContainsFunc(s.skips, func(skip client.Skip) bool { return !skip.OnlyImports }) {
		t.Errorf("it skipped %+v", s.skips)
	}
	// A screen that was away is not told that it missed only imports.
	back := r.live(1, bob, r.Member(bob), 1)
	if want := []client.Skip{{After: 1, Last: credits + 2 - client.Screenful}}; !slices.Equal(back.skips, want) || back.heard != credits+2 {
		t.Errorf("one that came back had %+v skipped, and heard up to %d", back.skips, back.heard)
	}
}

func TestAFeedOutlastsAChangeOfLeaderButNotItsNodesQuorum(t *testing.T) {
	r := start(t)
	var screens []*screen
	for node := range charter.RegionSize {
		screens = append(screens, r.live(node, bob, r.Member(bob)))
	}
	leader := r.Leader()
	r.crash(leader)
	r.give(alice, order.Pay{To: r.at(bob), Amount: 1})
	var left []charter.NodeID
	for id := charter.NodeID(1); id <= charter.RegionSize; id++ {
		if id != leader {
			screens[id-1].readUpTo(2)
			left = append(left, id)
		}
	}
	r.crash(left[0])
	r.crash(left[1])
	for screens[left[2]-1].readPiece() {
	}
	if err := screens[left[2]-1].rows.Err(); err != nil {
		t.Errorf("a node with no quorum did not end its feed: %v", err)
	}
}

func TestAScreenIsSentNothingFromItsKeysRevocationOn(t *testing.T) {
	r := start(t)
	stolen := r.addReader(bob)
	s := r.live(0, bob, stolen)
	r.client.SubmitBatch(r.ctx, []*order.Signed{
		r.Sign(bob, order.RevokeKey{Key: stolen.Key()}, r.Member(bob)),
		r.Sign(bob, order.Pay{To: r.at(alice), Amount: 1}, r.Member(bob)),
	})
	for s.readPiece() {
	}
	if s.heard != 2 || s.rows.Err() != nil {
		t.Errorf("the revoked key was sent %+v, and then %v", s.lines, s.rows.Err())
	}
}

func TestARevokedKeyIsNoLongerToldAPayeesName(t *testing.T) {
	r := start(t)
	r.decree(order.Open{Members: []order.Member{{Key: charter.NewSecret().Key(), Name: "Ada"}}}, r.officers.Registrars[0])
	const named = dave + 1
	secret := r.addReader(bob)
	name := func() string { return must(r.client.As(secret).Payee(r.ctx, named))(t).Name }
	before := name()
	r.give(bob, order.RevokeKey{Key: secret.Key()})
	if after := name(); before != "Ada" || after != "" {
		t.Errorf("the key was told %q, and once revoked %q", before, after)
	}
}
