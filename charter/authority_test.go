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

func hiddenFromClients(authority string) []string {
	return []string{
		strings.ReplaceAll(authority, "CERTIFICATE", "NOTE"),
		strings.Replace(authority, "-\n", "-\nNote: a header\n\n", 1),
	}
}

func TestARetiredAuthorityIsNotKeptAliveInABlockThatClientsPassOver(t *testing.T) {
	network := chartertest.New("authority", 1)
	stolen := authorityOf(network.Secret("stolen"), 1)
	present := authorityOf(network.Secret("present"), 1)
	_, held := enact(network, network.Charter, charter.Amendment{Authority: stolen})
	for _, hidden := range hiddenFromClients(stolen) {
		_, replaced := enact(network, held, charter.Amendment{Authority: present + hidden})
		if _, err := replaced.Amend(network.Sign(replaced.Next(charter.Amendment{Authority: present + stolen}).Draft())); err == nil {
			t.Errorf("it returns from\n%s", hidden)
		}
	}
}

func TestAnAuthorityThatNoClientCouldUseIsRefused(t *testing.T) {
	network := chartertest.New("authority", 1)
	held := network.Charter
	sound := authorityOf(network.Secret("next"), 1)
	for _, authority := range append(hiddenFromClients(sound), "PEM", sound[:len(sound)/2]) {
		amendment := held.Next(charter.Amendment{Authority: authority})
		_, signing := held.Preview(amendment)
		_, applying := held.Amend(network.Sign(amendment.Draft()))
		if signing == nil || applying == nil {
			t.Errorf("a signer gets %v, and a region %v, for\n%s", signing, applying, authority)
		}
	}
}
