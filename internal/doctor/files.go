package doctor

import (
	"errors"
	"io/fs"
	"os"
	"slices"
	"strings"
	"time"

	"kestrelsound.coop/islandline/internal/home"
)

// Home checks a node's secrets, charter and certificate.
func Home(h *home.Home, now time.Time) (found []Finding) {
	for _, path := range h.SecretFiles() {
		if file, err := os.Stat(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			found = append(found, files.is(Fault, "a secret could not be checked: %v", err).then("Run this as the node's user."))
		} else if err == nil && file.Mode().Perm()&0o077 != 0 {
			found = append(found, files.is(Fault, "%s is a secret, and has the mode %v", path, file.Mode().Perm()).then("Run `chmod 600` on it. If others may have read it, rotate the node's keys."))
		}
	}
	return append(found, papers(h, now))
}

func papers(h *home.Home, now time.Time) Finding {
	papers, err := h.Papers()
	if errors.Is(err, fs.ErrNotExist) {
		return files.is(Warning, "the node has not joined, so its peers and names were not checked").then("Run this again after `islandline init start` or `init join`.")
	}
	if err == nil {
		_, err = h.Region(papers.Current)
	}
	if err != nil {
		return files.is(Fault, "%v", err).then("Install the network's charter with `islandline init join`.")
	}
	switch certificate, err := h.Certificate(); {
	case err != nil:
		return files.is(Fault, "the certificate cannot be used: %v", err).then(nextStep("certificate_expired"))
	case now.Before(certificate.Leaf.NotBefore):
		return clock.is(Fault, "it says %s, which is before this node's certificate was made", now.Format(time.DateOnly)).then("Set it.")
	case now.After(certificate.Leaf.NotAfter):
		return files.is(Fault, "the certificate lapsed on %s", certificate.Leaf.NotAfter.Format(time.DateOnly)).then(nextStep("certificate_expired"))
	case !slices.ContainsFunc(certificate.Leaf.DNSNames, func(name string) bool { return strings.HasPrefix(name, "*.node") }):
		return files.is(Warning, "the certificate has no wildcard, so members may wait for seconds when other nodes fail").
			then("Renew it with this release's `islandline init certificate`, then `init join` and a restart.")
	default:
		return files.is(OK, "the charter names this node, and its certificate lasts until %s", certificate.Leaf.NotAfter.Format(time.DateOnly))
	}
}
