package ussd

import (
	"crypto/tls"
	"sync/atomic"
)

// TLS reads a certificate and its key at each handshake, so that a renewal needs no restart.
// While they do not make a pair, as between the writes of the two, it serves the last that did.
func (g *Gateway) TLS(certificateFile, keyFile string) (*tls.Config, error) {
	var last atomic.Pointer[tls.Certificate]
	load := func() error {
		pair, err := tls.LoadX509KeyPair(certificateFile, keyFile)
		if err == nil {
			last.Store(&pair)
		}
		return err
	}
	return &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		if err := load(); err != nil {
			g.Log.Warn("the certificate cannot be read, so the last one is served", "error", err)
		}
		return last.Load(), nil
	}}, load()
}
