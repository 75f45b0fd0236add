package home

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/durable"
	"kestrelsound.coop/islandline/internal/node"
)

const (
	renewalsLabel = "ISLANDLINE RENEWALS"
	// renewEvery leaves a certificate at least three weeks, for a phone whose clock is fast.
	renewEvery = 7 * day
	// A peer that is asked for a renewal is given up after renewalPatience.
	renewalPatience = 5 * time.Second
)

// renewals follow the certificate in its file. [node.CertificateLead] explains them.
type renewals struct {
	// Digests are those of all the certificates, so that no peer can pass off another.
	Digests []charter.Hash `json:"digests"`
	// Until is when the last lapses.
	Until  time.Time                 `json:"until"`
	Sealed map[charter.NodeID][]byte `json:"sealed"`
}

func encodeCertificate(der []byte, r renewals) []byte {
	return append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}),
		pem.EncodeToMemory(&pem.Block{Type: renewalsLabel, Bytes: marshal(r)})...)
}

// A Certificate is a node's API certificate, which it renews as it runs.
type Certificate struct {
	home     *Home
	current  atomic.Pointer[tls.Certificate]
	renewals renewals
}

// Certificate returns the installed API certificate, as last renewed.
func (h *Home) Certificate() (*Certificate, error) {
	installed, err := h.readCertificate(h.CertificateFile())
	if err != nil {
		return nil, err
	}
	// If that file is damaged, or is from before the installation, the peers give another.
	renewed, err := h.readCertificate(h.path(renewedFile))
	if err == nil && slices.Equal(renewed.renewals.Digests, installed.renewals.Digests) {
		return renewed, nil
	}
	return installed, nil
}

func (h *Home) readCertificate(path string) (*Certificate, error) {
	text, err := durable.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return h.parseCertificate(text)
}

func (h *Home) parseCertificate(text []byte) (*Certificate, error) {
	key, err := durable.ReadFile(h.path(apiKeyFile))
	if err != nil {
		return nil, err
	}
	pair, err := tls.X509KeyPair(text, key)
	if err != nil {
		return nil, fmt.Errorf("the certificate is not this node's: %w", err)
	}
	c := &Certificate{home: h}
	c.current.Store(&pair)
	_, rest := pem.Decode(text)
	block, _ := pem.Decode(rest)
	if block == nil || block.Type != renewalsLabel || json.Unmarshal(block.Bytes, &c.renewals) != nil || len(c.renewals.Sealed) == 0 {
		return nil, errors.New(`the certificate's file lacks its renewals: make another with "islandline init certificate"`)
	}
	return c, nil
}

// checkCertificate makes sure that clients will accept this node with it, or once it is renewed.
func (h *Home) checkCertificate(text []byte, authority, hostname string) error {
	c, err := h.parseCertificate(text)
	if err != nil {
		return err
	}
	leaf := c.Current().Leaf
	options := x509.VerifyOptions{Roots: x509.NewCertPool(), DNSName: hostname}
	options.Roots.AppendCertsFromPEM([]byte(authority))
	if now := time.Now(); now.After(leaf.NotAfter) && now.Before(c.Until()) {
		options.CurrentTime = leaf.NotAfter
	}
	if _, err := leaf.Verify(options); err != nil {
		return fmt.Errorf("clients would reject the certificate: %w", err)
	}
	return nil
}

// Current returns the certificate to show, with its secret. Any goroutine may call it.
func (c *Certificate) Current() *tls.Certificate { return c.current.Load() }

// Until returns when the last renewal lapses.
func (c *Certificate) Until() time.Time { return c.renewals.Until }

// CanBeRenewed reports whether the renewals are sealed to any node that a region has.
func (c *Certificate) CanBeRenewed(region *charter.Region) bool {
	return region != nil && slices.ContainsFunc(region.Nodes, func(peer charter.Node) bool { return c.renewals.Sealed[peer.ID] != nil })
}

// KeepRenewed runs until ctx ends. It needs one peer, and no quorum.
func (c *Certificate) KeepRenewed(ctx context.Context, n *node.Node, log *slog.Logger) {
	for pause := time.Second; ; {
		for _, peer := range n.Siblings() {
			if c.renewals.Sealed[peer] == nil || !c.needsPeer(n) {
				continue
			}
			if err := c.Renew(ctx, n, peer); err != nil {
				log.Error("could not save the renewed certificate", "error", err)
			}
		}
		if c.needsPeer(n) {
			pause = min(2*pause, time.Minute)
		} else {
			pause = time.Second
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(pause):
		}
	}
}

func (c *Certificate) needsPeer(n *node.Node) bool {
	end := c.Current().Leaf.NotAfter
	due := end.Before(c.Until()) && n.Now() >= charter.TimeOf(end.Add(renewEvery-node.CertificateLead))
	return due || len(c.newcomers(n)) > 0
}

// newcomers are the peers that cannot open the renewals yet. Without them, the last that can might be replaced.
func (c *Certificate) newcomers(n *node.Node) []charter.NodeID {
	return slices.DeleteFunc(n.Siblings(), func(peer charter.NodeID) bool { return c.renewals.Sealed[peer] != nil })
}

// Renew takes what one peer will give. It is in use even if it cannot be saved.
func (c *Certificate) Renew(ctx context.Context, n *node.Node, peer charter.NodeID) error {
	ctx, cancel := context.WithTimeout(ctx, renewalPatience)
	defer cancel()
	newcomers := c.newcomers(n)
	renewal := n.AskRenewal(ctx, peer, c.renewals.Sealed[peer], newcomers)
	maps.DeleteFunc(renewal.Sealed, func(id charter.NodeID, _ []byte) bool { return !slices.Contains(newcomers, id) })
	maps.Copy(c.renewals.Sealed, renewal.Sealed)
	if !c.take(renewal.Certificate) && len(renewal.Sealed) == 0 {
		return nil
	}
	return durable.WriteFile(c.home.path(renewedFile), encodeCertificate(c.Current().Leaf.Raw, c.renewals), public)
}

// take reports whether a certificate is a later one of the node's own, and if so shows it from now on.
func (c *Certificate) take(der []byte) bool {
	held := c.Current()
	leaf, err := x509.ParseCertificate(der)
	if err != nil || !slices.Contains(c.renewals.Digests, sha256.Sum256(der)) || !leaf.NotAfter.After(held.Leaf.NotAfter) {
		return false
	}
	c.current.Store(&tls.Certificate{Certificate: [][]byte{der}, PrivateKey: held.PrivateKey, Leaf: leaf})
	return true
}
