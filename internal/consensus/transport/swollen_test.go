package transport

import (
	"crypto/tls"
	"crypto/x509"
	"io"
	"net"
	"runtime"
	"testing"

	"kestrelsound.coop/islandline/internal/limit/fair/fairtest"
)

func TestAStrangersSwollenCertificateIsNeverParsed(t *testing.T) {
	receiver, _ := start(t, "")
	config := fairtest.Swollen(t, 250<<10)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	socket, err := net.Dial("tcp", receiver.config.Listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	conn := tls.Client(socket, config)
	conn.Write([]byte{0, 0, 0, 0}) // An empty hello ends it, if nothing has sooner.
	io.Copy(io.Discard, conn)
	runtime.ReadMemStats(&after)
	if allocated := after.TotalAlloc - before.TotalAlloc; allocated > 8<<20 {
		t.Errorf("one stranger took %d MiB, with what it cost the test to send", allocated>>20)
	}
}

// TLS keeps a certificate, as parsed, for as long as the connection lasts.
func TestACertificateThatHoldsMoreThanAKeyIsRefused(t *testing.T) {
	receiver, _ := start(t, "")
	shown, _ := fairtest.Swollen(t, 2<<10).GetClientCertificate(nil)
	parsed, err := x509.ParseCertificate(shown.Certificate[0])
	if err != nil {
		t.Fatal(err)
	}
	plain, _ := receiver.config.Server.GetCertificate(nil)
	own, _ := x509.ParseCertificate(plain.Certificate[0])
	for _, chain := range [][]*x509.Certificate{{parsed}, {own, parsed}} {
		if receiver.config.Server.VerifyConnection(tls.ConnectionState{PeerCertificates: chain}) == nil {
			t.Errorf("a chain of %d is accepted", len(chain))
		}
	}
}
