package home

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"path/filepath"
	"time"

	"kestrelsound.coop/islandline/internal/sys/durable"
)

const (
	// AuthorityFile is the name of the authority's certificate, which is public.
	AuthorityFile    = "authority.crt"
	authorityKeyFile = "authority.key"

	day = 24 * time.Hour
	// Apple's devices reject a certificate that lasts over 825 days. A month of
	// that is spent in the past, for the sake of slow clocks.
	certificateLife = 825 * day
	backdating      = 30 * day
	authorityLife   = 50 * 365 * day
)

// An Authority certifies nodes' APIs to browsers and clients. It can certify
// nothing outside the cooperative's domain, so a member risks nothing else by
// installing it. Keys are P-256, since browsers accept no Ed25519 certificate.
type Authority struct {
	PEM  []byte
	pair tls.Certificate
}

// CreateAuthority makes an authority for names under domain, and for the other hosts, which only a rehearsal needs.
// It fails with [fs.ErrExist] if the safe has one.
func CreateAuthority(safe Safe, cooperative, domain string, hosts ...string) (*Authority, error) {
	if err := durable.MakeDir(durable.Local, safe.Dir, 0o700); err != nil {
		return nil, err
	}
	encoded, err := safe.keyForNew()
	if err != nil {
		return nil, err
	}
	key, err := parseCertificateKey(safe.keyFile(), encoded)
	if err != nil {
		return nil, err
	}
	template := lasting(authorityLife, cooperative)
	template.IsCA, template.MaxPathLenZero, template.KeyUsage = true, true, x509.KeyUsageCertSign
	names, addresses := splitHosts(hosts)
	template.PermittedDNSDomainsCritical, template.PermittedDNSDomains = true, append(names, domain)
	for _, address := range addresses {
		bits := 8 * len(address)
		template.PermittedIPRanges = append(template.PermittedIPRanges, &net.IPNet{IP: address, Mask: net.CIDRMask(bits, bits)})
	}
	if len(addresses) == 0 {
		template.ExcludedIPRanges = []*net.IPNet{
			{IP: net.IPv4zero.To4(), Mask: net.CIDRMask(0, 32)},
			{IP: net.IPv6zero, Mask: net.CIDRMask(0, 128)},
		}
	}
	certificate, err := sign(template, template, key.Public(), key)
	if err != nil {
		return nil, err
	}
	if err := durable.WriteFile(filepath.Join(safe.Dir, AuthorityFile), certificate, public); err != nil {
		return nil, err
	}
	return authorityOf(safe.Dir, certificate, encoded)
}

// keyForNew returns the secret for an authority that has no certificate yet. An earlier attempt may have been cut short.
func (s Safe) keyForNew() ([]byte, error) {
	switch {
	case !durable.Exists(s.keyFile()):
		return s.createKey()
	case durable.Exists(filepath.Join(s.Dir, AuthorityFile)):
		return nil, fmt.Errorf("%s: %w", s.keyFile(), fs.ErrExist)
	}
	if err := durable.Sync(durable.Local, s.keyFile()); err != nil {
		return nil, err
	}
	return s.readKey()
}

// OpenAuthority reads an authority and its secret.
func OpenAuthority(safe Safe) (*Authority, error) {
	certificate, err := ReadDocument(filepath.Join(safe.Dir, AuthorityFile))
	if err != nil {
		return nil, err
	}
	key, err := safe.readKey()
	if err != nil {
		return nil, err
	}
	return authorityOf(safe.Dir, certificate, key)
}

func authorityOf(dir string, certificate, key []byte) (*Authority, error) {
	pair, err := tls.X509KeyPair(certificate, key)
	if err != nil {
		return nil, fmt.Errorf("the authority in %s: %w", dir, err)
	}
	return &Authority{pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: pair.Leaf.Raw}), pair}, nil
}

// Hostname returns a region's name under the domain of an authority's certificate.
func Hostname(authority []byte, region string) (string, error) {
	block, _ := pem.Decode(authority)
	if block == nil {
		return "", errors.New("the authority's certificate is not PEM")
	}
	certificate, err := x509.ParseCertificate(block.Bytes)
	if err != nil {
		return "", err
	}
	domains := certificate.PermittedDNSDomains
	if len(domains) == 0 {
		return "", errors.New("the authority is not confined to a domain")
	}
	return region + "." + domains[len(domains)-1], nil
}

// Hosts returns those beside its domain that the authority was made for. Only a rehearsal's has any.
func (a *Authority) Hosts() (hosts []string) {
	own := a.pair.Leaf
	hosts = append(hosts, own.PermittedDNSDomains[:max(len(own.PermittedDNSDomains), 1)-1]...)
	for _, addresses := range own.PermittedIPRanges {
		hosts = append(hosts, addresses.IP.String())
	}
	return hosts
}

// Certify returns a node's API certificate for its region's hostname, for a
// name beneath that by which a page can ask for this very node, for the names
// beneath that by which it says whom else it has tried, and for any other hosts.
func (a *Authority) Certify(card Card, hosts ...string) ([]byte, error) {
	key, err := x509.ParsePKIXPublicKey(card.APIKey)
	if err != nil {
		return nil, fmt.Errorf("the card's API key: %w", err)
	}
	hostname, err := Hostname(a.PEM, card.Region)
	if err != nil {
		return nil, err
	}
	own := fmt.Sprintf("node%d.%s", card.Node.ID, hostname)
	template := lasting(certificateLife, hostname)
	template.KeyUsage = x509.KeyUsageDigitalSignature
	template.DNSNames, template.IPAddresses = splitHosts(append([]string{hostname, own, "*." + own}, hosts...))
	return sign(template, a.pair.Leaf, key, a.pair.PrivateKey)
}

// OwnCertificate picks the one of some certificates that is for this node's key.
func (h *Home) OwnCertificate(certificates [][]byte) ([]byte, error) {
	key, err := durable.ReadFile(h.path(apiKeyFile))
	if err != nil {
		return nil, err
	}
	for _, certificate := range certificates {
		if _, err := tls.X509KeyPair(certificate, key); err == nil {
			return certificate, nil
		}
	}
	return nil, fmt.Errorf("none of its certificates is for the key in %s, so it was drafted from another card than this node's", h.Dir)
}

// A CertificateError is a fault that another certificate would mend.
type CertificateError struct{ Err error }

func (e CertificateError) Error() string { return e.Err.Error() }
func (e CertificateError) Unwrap() error { return e.Err }

// checkCertificate makes sure that clients will accept this node with it.
func (h *Home) checkCertificate(certificate []byte, authority, hostname string) error {
	key, err := durable.ReadFile(h.path(apiKeyFile))
	if err != nil {
		return err
	}
	pair, err := tls.X509KeyPair(certificate, key)
	if err != nil {
		return CertificateError{fmt.Errorf("the certificate is not this node's: %w", err)}
	}
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM([]byte(authority))
	if _, err := pair.Leaf.Verify(x509.VerifyOptions{Roots: roots, DNSName: hostname}); err != nil {
		return CertificateError{fmt.Errorf("clients would reject the certificate: %w", err)}
	}
	return nil
}

func lasting(life time.Duration, name string) *x509.Certificate {
	start := time.Now().Add(-backdating)
	return &x509.Certificate{
		Subject:               pkix.Name{CommonName: name},
		NotBefore:             start,
		NotAfter:              start.Add(life - time.Second), // Both ends count.
		ExtKeyUsage:           []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
		BasicConstraintsValid: true,
	}
}

func sign(template, issuer *x509.Certificate, key, issuerSecret any) ([]byte, error) {
	encoded, err := x509.CreateCertificate(rand.Reader, template, issuer, key, issuerSecret)
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded}), err
}

func splitHosts(hosts []string) (names []string, addresses []net.IP) {
	for _, host := range hosts {
		switch address := net.ParseIP(host); {
		case address == nil:
			names = append(names, host)
		case address.To4() != nil:
			addresses = append(addresses, address.To4())
		default:
			addresses = append(addresses, address)
		}
	}
	return names, addresses
}

// newCertificateKey returns a secret as PEM.
func newCertificateKey() ([]byte, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	encoded, err := x509.MarshalECPrivateKey(key)
	return pem.EncodeToMemory(&pem.Block{Type: "EC PRIVATE KEY", Bytes: encoded}), err
}

func createCertificateKey(path string) (*ecdsa.PrivateKey, error) {
	text, err := newCertificateKey()
	if err == nil {
		err = durable.CreateFile(path, text, secret)
	}
	if err != nil {
		return nil, err
	}
	return parseCertificateKey(path, text)
}

func readCertificateKey(path string) (*ecdsa.PrivateKey, error) {
	text, err := durable.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return parseCertificateKey(path, text)
}

func parseCertificateKey(path string, text []byte) (*ecdsa.PrivateKey, error) {
	block, _ := pem.Decode(text)
	if block == nil {
		return nil, fmt.Errorf("%s holds no key", path)
	}
	return x509.ParseECPrivateKey(block.Bytes)
}
