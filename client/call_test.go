package client_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/order"
)

func TestTheFourAnswersAreNeverConfused(t *testing.T) {
	busy, unknown := says(client.Busy, client.CodeBusy), says(client.Unknown, client.CodeUnknown)
	proxy := func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, "no upstream", http.StatusServiceUnavailable)
	}
	garbled := func(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, "<html>") }
	hollow := func(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, "{}") }
	revoked, overdrawn := says(client.NotNow, client.CodeNotEntitled), says(client.Refused, "insufficient_funds")
	for name, c := range map[string]struct {
		parts []http.HandlerFunc
		want  error
	}{
		"busy, then paid":                  {[]http.HandlerFunc{busy, busy, accepts}, nil},
		"unknown, then paid":               {[]http.HandlerFunc{unknown, dies, accepts}, nil},
		"always busy":                      {[]http.HandlerFunc{busy, busy}, client.ErrBusy},
		"unknown, then busy":               {[]http.HandlerFunc{unknown, busy}, client.ErrUnknown},
		"cut off, then busy":               {[]http.HandlerFunc{dies, busy}, client.ErrUnknown},
		"a proxy's error, then busy":       {[]http.HandlerFunc{proxy, busy}, client.ErrUnknown},
		"an unreadable success":            {[]http.HandlerFunc{garbled}, client.ErrUnknown},
		"a success that is no receipt":     {[]http.HandlerFunc{hollow}, client.ErrUnknown},
		"busy, then a revoked key":         {[]http.HandlerFunc{busy, revoked}, client.ErrNotNow},
		"unknown, then a revoked key":      {[]http.HandlerFunc{unknown, revoked}, client.ErrUnknown},
		"unknown, then a recorded refusal": {[]http.HandlerFunc{unknown, overdrawn}, client.ErrRefused},
	} {
		err := script(t, inTurn(c.parts...)).payUntil(t, len(c.parts))
		for _, answer := range []error{client.ErrRefused, client.ErrNotNow, client.ErrBusy, client.ErrUnknown} {
			if errors.Is(err, answer) != (answer == c.want) {
				t.Errorf("%s: got %v, want %v", name, err, c.want)
			}
		}
	}
}

func TestAnOrderThatNeverLeftIsBusy(t *testing.T) {
	region := script(t, accepts)
	region.servers[0].Close()
	if err := region.payUntil(t, 3); !errors.Is(err, client.ErrBusy) {
		t.Errorf("with no node listening: %v", err)
	}
}

func TestGivingUpOnAnOrderInFlightIsUnknown(t *testing.T) {
	ctx, giveUp := context.WithCancel(t.Context())
	region := script(t, func(w http.ResponseWriter, r *http.Request) { giveUp(); hangs(w, r) })
	if _, err := region.pay(ctx); !errors.Is(err, client.ErrUnknown) {
		t.Error(err)
	}
}

func TestAnUnansweredReadIsBusy(t *testing.T) {
	if _, err := script(t, dies).Once().Account(t.Context(), 1); !errors.Is(err, client.ErrBusy) {
		t.Error(err)
	}
}

func TestEveryRetryIsTheSameBytes(t *testing.T) {
	var bodies sync.Map
	noting := func(next http.HandlerFunc) http.HandlerFunc {
		return func(w http.ResponseWriter, r *http.Request) {
			body, _ := io.ReadAll(r.Body)
			bodies.Store(string(body), true)
			r.Body = io.NopCloser(bytes.NewReader(body))
			next(w, r)
		}
	}
	node := inTurn(noting(dies), noting(says(client.Unknown, client.CodeUnknown)), noting(accepts))
	if _, err := script(t, node, node, node).pay(t.Context()); err != nil {
		t.Fatal(err)
	}
	distinct := 0
	bodies.Range(func(_, _ any) bool { distinct++; return true })
	if distinct != 1 {
		t.Errorf("%d different bodies", distinct)
	}
}

func TestASilentNodeIsOvertakenAndThenAvoidedUntilItAnswersAProbe(t *testing.T) {
	var paused atomic.Bool
	paused.Store(true)
	region := script(t, accepts, func(w http.ResponseWriter, r *http.Request) {
		for paused.Load() && r.Context().Err() == nil {
			time.Sleep(time.Millisecond)
		}
		accepts(w, r)
	})
	payWhile := func(more func() bool) {
		for more() {
			if _, err := region.pay(t.Context()); err != nil {
				t.Fatal(err)
			}
		}
	}
	payWhile(func() bool { return region.attemptsAt(0) < 200 })
	tried := region.attemptsAt(1)
	if tried == 0 || tried > 5 {
		t.Errorf("%d of 200 payments went to the silent node", tried)
	}
	paused.Store(false)
	payWhile(func() bool { return region.attemptsAt(1) < tried+10 })
}

func TestNotNowIsUnknownWhileAnotherAttemptIsStillOut(t *testing.T) {
	node := inTurn(hangs, says(client.NotNow, client.CodeNotEntitled))
	if _, err := script(t, node, node).pay(t.Context()); !errors.Is(err, client.ErrUnknown) {
		t.Error(err)
	}
}

func TestACertificateIsNotCalledADuplicateOfItsOwnSlowerCopy(t *testing.T) {
	overtaken := make(chan struct{})
	node := inTurn(
		func(w http.ResponseWriter, _ *http.Request) { <-overtaken; w.Write([]byte(`{"imported":1}`)) },
		func(w http.ResponseWriter, _ *http.Request) { w.Write([]byte(`{"duplicates":1}`)) },
	)
	release := sync.OnceFunc(func() { close(overtaken) })
	delivery, err := script(t, node, node).Observing(func(client.Attempt) { time.AfterFunc(50*time.Millisecond, release) }).HandIn(t.Context(), []byte("a certificate"))
	if delivery != (client.Delivery{Imported: 1}) {
		t.Errorf("the answer is %+v, %v", delivery, err)
	}
}

func TestACertificateWhoseFirstCopyHadNoAnswerIsKnownToBeRepeated(t *testing.T) {
	duplicate := func(w http.ResponseWriter, _ *http.Request) { w.Write([]byte(`{"duplicates":1}`)) }
	for repeated, node := range map[bool]http.HandlerFunc{true: inTurn(dies, duplicate), false: duplicate} {
		if delivery, err := script(t, node).HandIn(t.Context(), []byte("a certificate")); delivery != (client.Delivery{Duplicates: 1, Repeated: repeated}) {
			t.Errorf("the answer is %+v, %v", delivery, err)
		}
	}
}

func TestNotNowStandsOnceASlowerAttemptIsToldTheSame(t *testing.T) {
	fenced, overtaken := says(client.NotNow, client.CodeFenced), make(chan struct{})
	node := inTurn(func(w http.ResponseWriter, r *http.Request) { <-overtaken; fenced(w, r) }, fenced)
	release := sync.OnceFunc(func() { close(overtaken) })
	_, err := script(t, node, node).Observing(func(client.Attempt) { release() }).Send(t.Context(), 1, order.NewID(), herring)
	if !errors.Is(err, client.ErrNotNow) {
		t.Error(err)
	}
}

func TestAPinnedViewUsesOneNodeAndOnceMakesOneAttempt(t *testing.T) {
	region := script(t, accepts, says(client.Busy, client.CodeBusy))
	if _, err := region.Pin(1).Once().Account(t.Context(), 1); !errors.Is(err, client.ErrBusy) {
		t.Error(err)
	}
	if region.attemptsAt(0) != 0 || region.attemptsAt(1) != 1 {
		t.Errorf("attempts: %v", region.attempts)
	}
}

func TestAServerFromAnotherAuthorityIsSentNothing(t *testing.T) {
	region := script(t, func(http.ResponseWriter, *http.Request) { t.Error("the impostor got a request") })
	region.network.Charter.Authority = ""
	wary, _ := client.New(client.Config{Charter: region.network.Charter, Region: 1, Nodes: region.Nodes()})
	defer wary.Close()
	if _, err := wary.As(payer).Account(t.Context(), 1); !errors.Is(err, client.ErrBusy) || !strings.Contains(err.Error(), "certificate") {
		t.Error(err)
	}
}

func TestAPassFollowsANodeWhoseClockIsYearsAhead(t *testing.T) {
	now := charter.TimeOf(time.Now().AddDate(3, 0, 0))
	var region *scripted
	region = script(t, func(w http.ResponseWriter, r *http.Request) {
		pass, err := client.OpenPass(strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer "), region.network.Charter.Network, 1)
		if err != nil || pass.Until < now {
			w.WriteHeader(http.StatusUnauthorized)
			json.NewEncoder(w).Encode(client.Problem{Answer: client.NotNow, Code: client.CodePassExpired, Time: now})
			return
		}
		io.WriteString(w, "{}")
	})
	for range 3 {
		if _, err := region.Account(t.Context(), 1); err != nil {
			t.Fatal(err)
		}
	}
	if got := region.attemptsAt(0); got != 4 {
		t.Errorf("three reads took %d attempts", got)
	}
}

func TestAPassIsGoodOnlyAsSigned(t *testing.T) {
	pass := client.SignPass(payer, charter.NetworkID{1}, 1, 99)
	longer := pass
	longer.Until++
	_, genuine := client.OpenPass(pass.String(), charter.NetworkID{1}, 1)
	_, otherNetwork := client.OpenPass(pass.String(), charter.NetworkID{2}, 1)
	_, otherRegion := client.OpenPass(pass.String(), charter.NetworkID{1}, 2)
	_, extended := client.OpenPass(longer.String(), charter.NetworkID{1}, 1)
	if genuine != nil || otherNetwork == nil || otherRegion == nil || extended == nil {
		t.Error(genuine, otherNetwork, otherRegion, extended)
	}
}

func FuzzOnlyTheSignedPassOpens(f *testing.F) {
	pass := client.SignPass(payer, charter.NetworkID{1}, 1, 99)
	f.Add(pass.String())
	f.Add("..")
	f.Fuzz(func(t *testing.T, text string) {
		if opened, err := client.OpenPass(text, charter.NetworkID{1}, 1); err == nil && opened != pass {
			t.Errorf("%q opens", text)
		}
	})
}

func TestReadsBeyondANodesPlacesWaitInTheClientAndPaymentsPassThem(t *testing.T) {
	const places = 256
	var reads atomic.Int64
	full := make(chan struct{})
	region := script(t, func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodGet {
			accepts(w, r)
			return
		}
		if reads.Add(1) == places {
			close(full)
		}
		hangs(w, r)
	})
	ctx, giveUp := context.WithCancel(t.Context())
	var readers sync.WaitGroup
	for range 2 * places {
		readers.Go(func() { region.Account(ctx, 1) })
	}
	<-full
	if _, err := region.pay(ctx); err != nil || reads.Load() > places {
		t.Errorf("the node has %d reads, and the payment got %v", reads.Load(), err)
	}
	giveUp()
	readers.Wait()
}
