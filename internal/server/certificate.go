package server

import (
	"crypto/tls"
	"sync"
	"sync/atomic"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/home"
	"kestrelsound.coop/islandline/internal/httpd"
)

// A servedCertificate is the API's, and is always the one in the node's home.
type servedCertificate struct {
	home     *home.Home
	charter  func() *charter.Charter
	renewing sync.Mutex
	current  atomic.Pointer[tls.Certificate]
}

func (c *servedCertificate) get() (*tls.Certificate, error) { return c.current.Load(), nil }

func (c *servedCertificate) set(certificate tls.Certificate) {
	httpd.SignQuickly(&certificate)
	c.current.Store(&certificate)
}

// renew leaves open connections as they are.
func (c *servedCertificate) renew(certificates []byte) error {
	c.renewing.Lock()
	defer c.renewing.Unlock()
	renewed, err := c.home.Renew(c.charter(), certificates)
	if err == nil {
		c.set(renewed)
	}
	return err
}
