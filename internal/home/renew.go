package home

import (
	"crypto/tls"
	"encoding/pem"
	"fmt"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/sys/durable"
)

// ReadCertificate returns the certificates in a file, and nothing else that it holds, such as a secret.
func ReadCertificate(path string) (certificates []byte, err error) {
	text, err := ReadDocument(path)
	for _, one := range splitCertificates(text) {
		certificates = append(certificates, one...)
	}
	if err == nil && certificates == nil {
		err = fmt.Errorf("%s is damaged, or is no certificate", path)
	}
	return certificates, err
}

func splitCertificates(text []byte) (certificates [][]byte) {
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		if block.Type == "CERTIFICATE" {
			certificates = append(certificates, pem.EncodeToMemory(block))
		}
	}
	return certificates
}

// Renew installs the one of some certificates that is this node's, and returns it with its secret.
// It refuses one that clients of that charter would, and one that lapses sooner than the node's present one.
func (h *Home) Renew(network *charter.Charter, certificates []byte) (renewed tls.Certificate, err error) {
	region, err := h.Region(network)
	if err != nil {
		return renewed, err
	}
	own, err := h.OwnCertificate(splitCertificates(certificates))
	if err == nil {
		err = h.checkCertificate(own, network.Authority, region.Hostname)
	}
	if err != nil {
		return renewed, err
	}
	key, err := durable.ReadFile(h.path(apiKeyFile))
	if err == nil {
		renewed, err = tls.X509KeyPair(own, key)
	}
	if err != nil {
		return renewed, err
	}
	if held, err := h.Certificate(); err == nil && renewed.Leaf.NotAfter.Before(held.Leaf.NotAfter) {
		return renewed, fmt.Errorf("that is an older certificate than the node has, which lasts until %s", held.Leaf.NotAfter.Format(time.DateOnly))
	}
	return renewed, durable.WriteFile(h.CertificateFile(), own, public)
}
