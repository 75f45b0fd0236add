package api_test

import (
	"bytes"
	"compress/gzip"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/node/nodetest"
)

func TestTheCharterIsCompressedAndSentAgainOnlyOnceAmended(t *testing.T) {
	r := start(t)
	plain := r.request("GET /v1/charter", "", nil, "Accept-Encoding: gzip;q=0")
	packed := r.request("GET /v1/charter", "", nil, "Accept-Encoding: br, gzip")
	unpacked := must(io.ReadAll(must(gzip.NewReader(bytes.NewReader(packed.body)))(t)))(t)
	if !bytes.Equal(unpacked, plain.body) {
		t.Errorf("the compressed charter is\n%s\nand the plain one\n%s", unpacked, plain.body)
	}
	kept := "If-None-Match: " + plain.Header.Get("ETag")
	if got := r.request("GET /v1/charter", "", nil, kept); got.StatusCode != http.StatusNotModified {
		t.Errorf("a client that has the charter is answered %s", got.Status)
	}
	r.addIsland()
	nodetest.Eventually(t, "the amended charter", func(context.Context) bool {
		return r.request("GET /v1/charter", "", nil, kept).StatusCode == http.StatusOK
	})
}

func TestEveryAnswerNamesItsNodeAndThatNodesCharter(t *testing.T) {
	r := start(t)
	named := func() string {
		var view client.CharterView
		must(0, json.Unmarshal(r.request("GET /v1/charter", "", nil).body, &view))(t)
		return fmt.Sprint("1 ", view.Version)
	}
	founding := named()
	r.addIsland()
	nodetest.Eventually(t, "another version", func(context.Context) bool { return named() != founding })
	for _, request := range []string{"GET /readyz", "GET /v1/accounts", "GET /v1/nothing", "POST /v1/orders"} {
		if got := r.request(request, "", nil).Header.Get(client.NodeHeader); got != named() {
			t.Errorf("%s is answered by %q, want %q", request, got, named())
		}
	}
}

func (r *region) addIsland() {
	amendment := r.Network.Charter.Next(charter.Amendment{Region: new(r.Network.NewRegion(3))})
	must(0, r.client.PostNotice(r.ctx, r.Network.Sign(amendment.Draft())))(r.t)
}

func TestAnAmendmentThatAMendMadeVoidIsNotSaidToHaveArrived(t *testing.T) {
	r := start(t)
	founding := r.Network.Charter
	applied := r.Network.Sign(founding.Next(charter.Amendment{Reason: "one branch"}).Draft())
	void := founding.Next(charter.Amendment{Reason: "the other"}).Draft()
	mend := r.Network.Sign(must(founding.Amend(applied))(t).Next(charter.Amendment{Mends: true}).Draft())
	for _, amendment := range [][]byte{applied, mend, applied, mend} {
		must(0, r.client.PostNotice(r.ctx, amendment))(t)
	}
	refused(0, r.client.PostNotice(r.ctx, r.Network.Sign(void)))(t, client.CodeCannot)
}

func TestTheBriefCharterHasNoKeysAndBearsOutItsOwnVersion(t *testing.T) {
	r := start(t)
	answer := r.request("GET /v1/charter?brief", "", nil)
	version := answer.Header.Get(client.BriefHeader)
	unversioned := bytes.Replace(bytes.TrimSpace(answer.body), []byte(version), nil, 1)
	if sum := sha256.Sum256(unversioned); fmt.Sprintf("%x", sum[:16]) != version {
		t.Errorf("the version %q is not that of %s", version, answer.body)
	}
	var brief client.BriefCharter
	must(0, json.Unmarshal(answer.body, &brief))(t)
	if want := r.Network.Charter.Regions[1].Nodes[4].API; bytes.Contains(answer.body, []byte("key")) || brief.Regions[1].Nodes[4].API != want {
		t.Errorf("the brief is %s", answer.body)
	}
}
