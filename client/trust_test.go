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
	"slices"
	"testing"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/charter/chartertest"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/lab/knownbug"
)

const day = 24 * time.Hour

// certify returns an authority and a certificate that it signed for node 1, for 825 days.
func certify(t *testing.T, hostname string, from time.Time) (authority string, signed tls.Certificate) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		t.Fatal(err)
	}
	root := &x509.Certificate{NotBefore: from, NotAfter: from.AddDate(50, 0, 0), IsCA: true, BasicConstraintsValid: true}
	root.Subject.CommonName = "authority"
	leaf := &x509.Certificate{NotBefore: from, NotAfter: from.Add(825 * day), DNSNames: []string{hostname, "node1." + hostname}}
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
		if err := callNode(t, network, certificate); (err == nil) != c.trusted {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// callNode has a client of region 1 call whoever holds a certificate.
func callNode(t *testing.T, network *charter.Charter, certificate tls.Certificate) error {
	node := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, "{}") }))
	node.TLS = &tls.Config{Certificates: []tls.Certificate{certificate}}
	node.Config.ErrorLog = log.New(io.Discard, "", 0)
	node.EnableHTTP2 = true
	node.StartTLS()
	defer node.Close()
	region, err := client.New(client.Config{Charter: network, Region: 1, Nodes: []string{node.URL}})
	if err != nil {
		t.Fatal(err)
	}
	defer region.Close()
	return region.As(payer).Once().Vouch(t.Context())
}

func TestAReplacedNodesCertificateIsNotTrusted(t *testing.T) {
	for name, age := range map[string]time.Duration{"in date": day, "lapsed a year ago": (825 + 365) * day} {
		t.Run(name, func(t *testing.T) {
			network := chartertest.New("trust", 1)
			authority, stolen := certify(t, "skerry.test", time.Now().Add(-age))
			network.Charter.Authority = authority
			network.Charter.Regions[0].Hostname = "skerry.test"
			if err := callNode(t, network.Charter, stolen); err != nil {
				t.Fatal("before the theft:", err)
			}
			entry := *network.Charter.Region(1)
			entry.Nodes = append(slices.Clone(entry.Nodes[1:]), network.NodeKeys("successor", 0).Public(6))
			for i := range entry.Nodes {
				entry.Nodes[i].CheckpointKey = network.Secret("new", i).Key()
			}
			entry.Generation++
			cured, err := network.Charter.Preview(network.Charter.Next(charter.Amendment{Region: &entry}))
			if err != nil {
				t.Fatal(err)
			}
			if callNode(t, cured, stolen) == nil {
				t.Error("the client trusts the stolen machine, though its charter has replaced it")
			}
		})
	}
}

// A browser knows the authority, and nothing of the charter.
func TestABrowserDoesNotTrustANodesCertificateAMonthAfterItsTheft(t *testing.T) {
	if knownbug.StillFails(t, "phones-trust-a-stolen-nodes-certificate", `a browser trusts the stolen machine`) {
		return
	}
	authority, stolen := certify(t, "skerry.test", time.Now().Add(-30*day))
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM([]byte(authority))
	leaf, err := x509.ParseCertificate(stolen.Certificate[0])
	if err != nil {
		t.Fatal(err)
	}
	if _, err := leaf.Verify(x509.VerifyOptions{Roots: roots, DNSName: "skerry.test"}); err == nil {
		t.Error("a browser trusts the stolen machine")
	}
}
