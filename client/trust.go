package client

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"time"

	"kestrelsound.coop/islandline/charter"
)

// fastClockGrace is how long after its expiry, by this machine's clock, a node's
// certificate is still accepted. An operator whose clock is a year or so ahead must
// be able to reach the nodes, and cannot learn the time from them before that.
const fastClockGrace = 2 * 365 * 24 * time.Hour

// trustOf returns how to check a region's nodes. Unless the charter names both an
// authority and a hostname, that is the usual way, by this machine's clock.
func trustOf(c *charter.Charter, region *charter.Region, replaced []charter.NodeID) (*tls.Config, error) {
	trust := &tls.Config{ServerName: region.Hostname, MinVersion: tls.VersionTLS13}
	if c.Authority == "" {
		return trust, nil
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM([]byte(c.Authority)) {
		return nil, errors.New("the charter's authority is not a PEM certificate")
	}
	if region.Hostname == "" {
		trust.RootCAs = roots
		return trust, nil
	}
	trust.InsecureSkipVerify = true // VerifyConnection makes the same checks, at another time.
	trust.VerifyConnection = func(state tls.ConnectionState) error {
		chain := state.PeerCertificates
		for _, id := range replaced {
			if slices.Contains(chain[0].DNSNames, fmt.Sprintf("node%d.%s", id, region.Hostname)) {
				return &tls.CertificateVerificationError{UnverifiedCertificates: chain, Err: fmt.Errorf("node %d has been replaced", id)}
			}
		}
		return verifyChain(chain, roots, region.Hostname, time.Now())
	}
	return trust, nil
}

// shutOut returns the replaced nodes whose certificates are no good at an address. That is all
// of them, but for one whose own address the caller has named: it votes until it has left.
func shutOut(config Config, address string) (replaced []charter.NodeID) {
	present := config.Charter.Region(config.Region)
	for _, nodes := range present.Past {
		for _, node := range nodes {
			if present.Node(node.ID) != nil || slices.Contains(replaced, node.ID) {
				continue
			}
			last := cmp.Or(config.Charter.LastEntry(config.Region, node.ID), &node)
			if len(config.Nodes) == 0 || last.API != address {
				replaced = append(replaced, node.ID)
			}
		}
	}
	return replaced
}

// verifyChain checks a node's certificates, allowing for a wrong clock here.
func verifyChain(chain []*x509.Certificate, roots *x509.CertPool, hostname string, now time.Time) error {
	leaf := chain[0] // A handshake with none has failed already.
	options := x509.VerifyOptions{Roots: roots, Intermediates: x509.NewCertPool(), DNSName: hostname, CurrentTime: now}
	for _, intermediate := range chain[1:] {
		options.Intermediates.AddCert(intermediate)
	}
	switch {
	case now.Before(leaf.NotBefore):
		// If the authority has signed it, then this clock is slow.
		options.CurrentTime = leaf.NotBefore
	case now.After(leaf.NotAfter) && now.Sub(leaf.NotAfter) <= fastClockGrace:
		options.CurrentTime = leaf.NotAfter
	}
	if _, err := leaf.Verify(options); err != nil {
		return &tls.CertificateVerificationError{UnverifiedCertificates: chain, Err: err}
	}
	return nil
}
