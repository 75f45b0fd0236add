package api_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptrace"
	"slices"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/node"
	"kestrelsound.coop/islandline/internal/node/nodetest"
	"kestrelsound.coop/islandline/order"
)

// suspend returns once the first node knows of it.
func (r *region) suspend(officer *charter.Secret) {
	r.t.Helper()
	others := slices.DeleteFunc(append([]*charter.Secret{r.officers.Treasurer}, r.officers.Registrars...), func(s *charter.Secret) bool { return s == officer })
	r.decree(order.Suspend{Officer: officer.Key()}, others...)
	nodetest.Eventually(r.t, "the node to catch up", func(ctx context.Context) bool { return r.Nodes[1].CatchUp(ctx) == nil })
}

func TestASuspensionEndsTheFeedsOfTheKeysThatItTakes(t *testing.T) {
	r := start(t)
	reader := charter.NewSecret()
	r.decree(order.AddKey{Key: reader.Key(), ReadOnly: true}, r.officers.Treasurer)
	screens := []*screen{r.live(0, charter.Treasury, reader), r.live(0, charter.Treasury, r.officers.Treasurer)}
	r.suspend(r.officers.Treasurer)
	for _, s := range screens {
		for s.readPiece() {
		}
		if s.rows.Err() != nil {
			t.Errorf("the node did not end the feed: %v", s.rows.Err())
		}
	}
}

func TestAPauseThatWasUnderWayDoesNotFollowItsOperatorsSuspension(t *testing.T) {
	r := start(t)
	r.suspend(r.officers.Operator)
	var err error
	nodetest.Eventually(t, "an answer", func(ctx context.Context) bool {
		err = r.Nodes[1].SetPaused(ctx, r.officers.Operator.Key(), true) // Its route judged her before the suspension.
		return err == nil || errors.Is(err, node.ErrNoOperator)
	})
	if err == nil || r.Nodes[1].Pauses().Covers(2) {
		t.Error("the links are paused, and nobody can resume them")
	}
}

func TestAnUploadEndsWithItsOfficersSuspension(t *testing.T) {
	r := start(t)
	stolen := r.officers.Registrars[0]
	var rest *io.PipeWriter
	var status chan int
	nodetest.Eventually(t, "the upload to begin", func(context.Context) bool {
		body, writer := io.Pipe()
		begun, answered := make(chan struct{}), make(chan int, 1)
		rest, status = writer, answered
		t.Cleanup(func() { writer.Close() })
		ctx := httptrace.WithClientTrace(r.ctx, &httptrace.ClientTrace{Got100Continue: func() { close(begun) }})
		request := must(http.NewRequestWithContext(ctx, "POST", "https://"+r.client.Nodes()[0]+"/v1/cargo", body))(t)
		request.Header.Set("Authorization", "Bearer "+r.pass(stolen))
		request.Header.Set("Expect", "100-continue")
		transport := r.http.Transport.(*http.Transport).Clone()
		transport.ExpectContinueTimeout = client.MaxPassLife
		go func() {
			defer close(answered)
			if response, err := transport.RoundTrip(request); err == nil {
				response.Body.Close()
				answered <- response.StatusCode
			}
			transport.CloseIdleConnections()
		}()
		select {
		case <-begun:
			return true
		case <-answered:
			return false
		}
	})
	r.suspend(stolen)
	rest.Close()
	if <-status == http.StatusOK {
		t.Error("the upload was read to its end")
	}
}

func TestAPurseThatMayHaveForgottenARevocationIsShownToNobody(t *testing.T) {
	r := start(t)
	const purse = dave + 1
	hers, stolen := r.Network.Secret("hers"), r.Network.Secret("stolen")
	r.purseFounder(t)(hers.Key(), stolen.Key())
	entry := *r.Network.Charter.Region(r.ID)
	entry.Generation++
	must(0, r.client.PostNotice(r.ctx, r.Network.Sign(r.Network.Charter.Next(charter.Amendment{Region: &entry}).Draft())))(t)

	refused(r.client.As(stolen).Account(r.ctx, purse))(t, client.CodeInDoubt)
	refused(r.client.As(stolen).History(r.ctx, purse, client.HistoryQuery{}))(t, client.CodeInDoubt)
	// A key that the restore forgot is not finally refused, or its forwarder would exit.
	forgotten := r.Network.Secret("forgotten")
	refused(r.client.As(forgotten).Account(r.ctx, purse))(t, client.CodeInDoubt)
	refused(r.client.As(forgotten).Account(r.ctx, dave))(t, client.CodeForbidden)
	home := r.Network.Charter.FormatAddress(charter.Address{Region: 2, Account: 77})
	if found := must(r.client.As(hers).FindPurse(r.ctx, home))(t); !slices.Equal(found, []string{r.address(purse)}) {
		t.Errorf("she finds %v, where she must revoke the key again", found)
	}
}

func TestANewPurseBuysNoMoreNames(t *testing.T) {
	r := start(t)
	var members []order.Member
	for i := range 120 {
		members = append(members, order.Member{Key: r.Network.Secret("member", i).Key(), Name: "Ada"})
	}
	r.decree(order.Open{Members: members}, r.officers.Registrars[0])
	found, told := r.purseFounder(t), 0
	for round := range 3 {
		secret := r.Network.Secret("traveller", round)
		found(secret.Key())
		for i := range 40 {
			got := r.request("GET /v1/payees/"+r.address(dave+1+charter.AccountID(40*round+i)), r.pass(secret), nil)
			if bytes.Contains(got.body, []byte("Ada")) {
				told++
			}
		}
	}
	if told == 0 || told > 100 {
		t.Errorf("one node told her %d names", told)
	}
}
