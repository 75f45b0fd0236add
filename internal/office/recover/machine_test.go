package recover

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"kestrelsound.coop/islandline/charter/chartertest"
	"kestrelsound.coop/islandline/internal/home"
	"kestrelsound.coop/islandline/internal/office/failure"
)

func must[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

func lapse(certificate []byte, safe string) []byte {
	authority := must(tls.LoadX509KeyPair(filepath.Join(safe, home.AuthorityFile), filepath.Join(safe, "authority.key")))
	block, _ := pem.Decode(certificate)
	old := must(x509.ParseCertificate(block.Bytes))
	old.NotAfter = time.Now().Add(-time.Hour)
	block.Bytes = must(x509.CreateCertificate(rand.Reader, old, authority.Leaf, old.PublicKey, authority.PrivateKey))
	return pem.EncodeToMemory(block)
}

func TestAHomeWhoseCertificateHasLapsedNeedsOnlyANewOne(t *testing.T) {
	network, safe, brought := chartertest.New(t.Name(), 1), t.TempDir(), filepath.Join(t.TempDir(), "1.crt")
	h := must(home.Create(t.TempDir(), home.Config{Region: "r1", Node: 1, RunDir: t.TempDir()}))
	authority, card := must(home.CreateAuthority(home.Safe{Dir: safe}, "Test", "coop.internal")), must(h.Card())
	network.Charter.Authority = string(authority.PEM)
	network.Charter.Regions[0].Hostname, network.Charter.Regions[0].Nodes[0] = "r1.coop.internal", card.Node
	papers, certificate := must(home.OpenPapers(network.Sign(network.Charter.Draft()))), must(authority.Certify(card))
	if err := os.WriteFile(h.CertificateFile(), lapse(certificate, safe), 0o644); err != nil {
		t.Fatal(err)
	}

	err := joinCertified(h, papers, brought)
	if err == nil {
		t.Fatal("a lapsed certificate was taken")
	} else if hint := failure.Of(err).Hint; !strings.Contains(hint, "init certificate") || strings.Contains(hint, "--replaces") {
		t.Errorf("%v: the advice is %q", err, hint)
	}
	if err := errors.Join(os.WriteFile(brought, certificate, 0o644), joinCertified(h, papers, brought)); err != nil {
		t.Errorf("with a new one in the folder: %v", err)
	}
}
