package api_test

import (
	"bytes"
	"encoding/base64"
	"encoding/hex"
	"io"
	"os"
	"slices"
	"strings"
	"testing"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/order"
)

// secretsIn returns the secret of each stream that has several records in a region's cargo.
func secretsIn(from, to *region) (secrets [][]byte) {
	loaded := must(from.operator.LoadCargo(from.ctx, cargo.Wanted{}))(from.t)
	defer loaded.Close()
	reader := cargo.NewReader(loaded)
	for {
		piece, err := reader.Next()
		if err == io.EOF {
			return secrets
		}
		if must(piece, err)(from.t).Parcel == nil || piece.Parcel.Records.Len() == 1 {
			continue
		}
		raw := must(piece.Parcel.Open(to.officers.Nodes[1].CargoSecrets()))(from.t)
		front, _ := must(certificate.Peek(raw))(from.t).Checkpoint.AppendBinary([]byte{'S', raw[1]})
		const firstAndCount = 2 // bytes, in so short a stream
		secrets = append(secrets, raw[len(front)+firstAndCount:][:len(certificate.Secret{})])
	}
}

// shows reports whether a body holds a secret: raw, in hexadecimal, or at any offset in base64.
func shows(body, secret []byte) bool {
	forms := [][]byte{secret, hex.AppendEncode(nil, secret)}
	for offset := range 3 {
		forms = append(forms, base64.StdEncoding.AppendEncode(nil, secret[offset:][:12]))
	}
	return slices.ContainsFunc(forms, func(form []byte) bool { return bytes.Contains(body, form) })
}

func TestOnlyAnOperatorIsEverGivenAStreamsSecret(t *testing.T) {
	home, away := startTwo(t)
	var last client.Receipt
	for range 2 {
		last = home.give(alice, order.Pay{To: away.at(bob), Amount: 1})
		home.give(alice, order.Cancel{Destination: away.ID, Index: last.Export.Index})
	}
	secrets := secretsIn(home, away)
	sail(home, away)
	secrets = append(secrets, secretsIn(away, home)...)
	sail(away, home)
	if len(secrets) != 3 {
		t.Fatalf("%d secrets, want those of the exports, the cancels and the refusals", len(secrets))
	}
	must(home.as(alice).Refusal(home.ctx, alice, *last.Export))(t)

	fill := strings.NewReplacer("{address}", home.address(alice), "orders/{id}", "orders/"+last.ID.String(), "{id}", last.Export.String())
	leaks := func(route string, to *charter.Secret) bool {
		body := home.request(fill.Replace(route), home.pass(to), nil).body
		return slices.ContainsFunc(secrets, func(secret []byte) bool { return shows(body, secret) })
	}
	for _, route := range home.operations() {
		for _, asker := range []*charter.Secret{home.Member(alice), home.officers.Treasurer, home.officers.Registrars[0]} {
			if leaks(route, asker) {
				t.Errorf("%s gives away a stream's secret", route)
			}
		}
	}
	if !leaks("GET /v1/backup", home.officers.Operator) {
		t.Error("no secret is seen even in a backup, so this test is blind")
	}
}

func TestProofsInAnOlderFormatAreRefusedByName(t *testing.T) {
	r := start(t)
	for name, route := range map[string]string{"certificate": "POST /v1/certificates", "refusal": "POST /v1/certificates", "statement": "POST /v1/notices"} {
		got := r.request(route, "", must(os.ReadFile("../../cargo/testdata/v1/"+name))(t))
		if got.problem.Code != client.CodeBadCargo || !bytes.Contains(got.body, []byte("older format")) {
			t.Errorf("%s: %s", name, got.body)
		}
	}
}
