package charter

import (
	"crypto/x509"
	"encoding/pem"
	"slices"
)

// revivesAuthorityOf reports whether the last amendment trusts again what only an earlier charter did.
// Keys are compared, since there are many ways to write one, and a file may hold several.
func (c *Charter) revivesAuthorityOf(past *Charter) bool {
	trusted := authorityKeys(c.previous.Authority)
	former := authorityKeys(past.Authority)
	isRevived := func(key string) bool { return slices.Contains(former, key) && !slices.Contains(trusted, key) }
	return c.Authority == past.Authority || slices.ContainsFunc(authorityKeys(c.Authority), isRevived)
}

// authorityKeys passes over what is no certificate, as clients do.
func authorityKeys(authority string) (keys []string) {
	for block, rest := pem.Decode([]byte(authority)); block != nil; block, rest = pem.Decode(rest) {
		if block.Type != "CERTIFICATE" || len(block.Headers) > 0 {
			continue
		}
		if certificate, err := x509.ParseCertificate(block.Bytes); err == nil {
			keys = append(keys, string(certificate.RawSubjectPublicKeyInfo))
		}
	}
	return keys
}
