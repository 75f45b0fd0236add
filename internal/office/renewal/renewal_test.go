package renewal_test

import (
	"crypto/x509"
	"encoding/pem"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"kestrelsound.coop/islandline/internal/home"
	"kestrelsound.coop/islandline/internal/office/renewal"
)

func must[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

func TestARenewedCertificateKeepsTheHostsOfARehearsalAndGainsNoOthers(t *testing.T) {
	h := must(home.Create(t.TempDir(), home.Config{Region: "r1", Node: 1, RunDir: t.TempDir()}))
	card := filepath.Join(t.TempDir(), "r1", "1.card")
	if err := errors.Join(os.Mkdir(filepath.Dir(card), 0o755), os.WriteFile(card, must(os.ReadFile(h.CardFile())), 0o644)); err != nil {
		t.Fatal(err)
	}
	for _, hosts := range [][]string{nil, {"localhost", "127.0.0.1", "::1"}} {
		authority := must(home.CreateAuthority(home.Safe{Dir: t.TempDir()}, "Test", "coop.internal", hosts...))
		block, _ := pem.Decode(must(os.ReadFile(must(renewal.Certify(authority, []string{card}))[0].File)))
		renewed, roots := must(x509.ParseCertificate(block.Bytes)), x509.NewCertPool()
		roots.AppendCertsFromPEM(authority.PEM)
		for _, host := range append(hosts, "r1.coop.internal") {
			if _, err := renewed.Verify(x509.VerifyOptions{Roots: roots, DNSName: host}); err != nil {
				t.Errorf("%s: %v", host, err)
			}
		}
		const ofEveryNode = 3
		if len(renewed.DNSNames)+len(renewed.IPAddresses) != ofEveryNode+len(hosts) {
			t.Errorf("with hosts %v, it names %v and %v", hosts, renewed.DNSNames, renewed.IPAddresses)
		}
	}
}
