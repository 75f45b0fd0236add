package ussd_test

import (
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/connect/ussd"
)

func TestARenewedCertificateIsServedOnceItsKeyIsThereToo(t *testing.T) {
	certificate, key := filepath.Join(t.TempDir(), "crt"), filepath.Join(t.TempDir(), "key")
	write := func(path, kind string, content []byte) {
		check(t, os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: content}), 0o600))
	}
	issue := func(name string) (writeKey func()) {
		secret, template := charter.NewSecret().Private(), &x509.Certificate{DNSNames: []string{name}}
		write(certificate, "CERTIFICATE", must(x509.CreateCertificate(rand.Reader, template, template, secret.Public(), secret))(t))
		return func() { write(key, "PRIVATE KEY", must(x509.MarshalPKCS8PrivateKey(secret))(t)) }
	}
	gateway := &ussd.Gateway{Log: slog.New(slog.DiscardHandler)}
	if _, err := gateway.TLS(certificate, key); err == nil {
		t.Error("it starts with no certificate")
	}
	issue("first")()
	config := must(gateway.TLS(certificate, key))(t)
	serves := func(want string) {
		t.Helper()
		if got := must(config.GetCertificate(nil))(t).Leaf.DNSNames[0]; got != want {
			t.Errorf("it serves the %s certificate, want the %s", got, want)
		}
	}
	writeKey := issue("second")
	serves("first")
	writeKey()
	serves("second")
}
