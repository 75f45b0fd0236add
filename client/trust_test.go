package client_test

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"kestrelsound.coop/islandline/charter/chartertest"
	"kestrelsound.coop/islandline/client"
)

const day = 24 * time.Hour

// certify returns an authority and a certificate that it signed for 825 days.
func certify(t *testing.T, hostname string, from time.Time) (authority string, signed tls.Certificate) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		t.Fatal(err)
	}
	root := &x509.Certificate{NotBefore: from, NotAfter: from.AddDate(50, 0, 0), IsCA: true, BasicConstraintsValid: true}
	root.Subject.CommonName = "authority"
	leaf := &x509.Certificate{NotBefore: from, NotAfter: from.Add(825 * day), DNSNames: []string{hostname}}
	sign := func(template *x509.Certificate) []byte {
		encoded, err := x509.CreateCertificate(rand.Reader, template, root, key.Public(), key)
		if err != nil {
			t.Fatal(err)
		}
		return encoded
	}
	authority = string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: sign(root)}))
	return authority, tls.Certificate{Certificate: [][]byte{sign(leaf)}, PrivateKey: key}
}

// The certificates' dates are moved, which to the client is the same as moving its clock.
func TestAWrongClockHereStopsNoHandshakeAndExcusesNoImpostor(t *testing.T) {
	for name, c := range map[string]struct {
		age             time.Duration
		hostname        string
		forged, trusted bool
	}{
		"a right clock":                         {age: day, hostname: "skerry.test", trusted: true},
		"a clock that says 1970":                {age: -57 * 365 * day, hostname: "skerry.test", trusted: true},
		"400 days ahead, on its last day":       {age: (825 + 400) * day, hostname: "skerry.test", trusted: true},
		"a certificate that lapsed 3 years ago": {age: (825 + 3*365) * day, hostname: "skerry.test"},
		"another region's":                      {age: day, hostname: "holm.test"},
		"another region's, in 1970":             {age: -57 * 365 * day, hostname: "holm.test"},
		"another authority's":                   {age: day, hostname: "skerry.test", forged: true},
		"another authority's, in 1970":          {age: -57 * 365 * day, hostname: "skerry.test", forged: true},
	} {
		network := chartertest.New("trust", 1).Charter
		authority, certificate := certify(t, c.hostname, time.Now().Add(-c.age))
		if c.forged {
			authority, _ = certify(t, c.hostname, time.Now().Add(-c.age))
		}
		network.Authority = authority
		network.Regions[0].Hostname = "skerry.test"

		node := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, "{}") }))
		node.TLS = &tls.Config{Certificates: []tls.Certificate{certificate}}
		node.Config.ErrorLog = log.New(io.Discard, "", 0)
		node.EnableHTTP2 = true
		node.StartTLS()
		region, err := client.New(client.Config{Charter: network, Region: 1, Nodes: []string{node.URL}})
		if err != nil {
			t.Fatal(err)
		}
		if err := region.As(payer).Once().Vouch(t.Context()); (err == nil) != c.trusted {
			t.Errorf("%s: %v", name, err)
		}
		region.Close()
		node.Close()
	}
}
