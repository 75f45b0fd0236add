package charter_test

import (
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"math/big"
	"strings"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/charter/chartertest"
)

func authorityOf(secret *charter.Secret, serial int64) string {
	template := &x509.Certificate{SerialNumber: big.NewInt(serial), IsCA: true, BasicConstraintsValid: true}
	private := secret.Private()
	encoded := must(x509.CreateCertificate(rand.Reader, template, template, private.Public(), private))
	return string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded}))
}

func TestARetiredAuthorityNeverReturnsHoweverItIsWritten(t *testing.T) {
	network := chartertest.New("authority", 1)
	stolen := authorityOf(network.Secret("stolen"), 1)
	present := authorityOf(network.Secret("present"), 1)
	held := network.Charter
	renewed := authorityOf(network.Secret("present"), 2)
	for _, authority := range []string{stolen, present + stolen, present, renewed} {
		held = must(held.Amend(network.Sign(held.Next(charter.Amendment{Authority: authority}).Draft())))
	}
	for name, authority := range map[string]string{
		"with another line":      stolen + "\n",
		"with other line ends":   strings.ReplaceAll(stolen, "\n", "\r\n"),
		"behind a new one":       authorityOf(network.Secret("next"), 1) + stolen,
		"in another certificate": authorityOf(network.Secret("stolen"), 2),
	} {
		if _, err := held.Amend(network.Sign(held.Next(charter.Amendment{Authority: authority}).Draft())); err == nil {
			t.Errorf("it returns %s", name)
		}
	}
}
