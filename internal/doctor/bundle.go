package doctor

import (
	"archive/zip"
	"bytes"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"time"

	"kestrelsound.coop/islandline/client"
)

// A Bundle is texts for support, by name. Only what is put here by name goes in it, and never a directory's content.
type Bundle map[string][]byte

var (
	// A secret is written as a long word of hexadecimal or base 64. Every line of a PEM block but its last is one too.
	longWord = regexp.MustCompile(`[A-Za-z0-9+/]{32,}`)
	// These begin the secrets of a certificate, of a backup, and of any node's or person's keys, and an invitation is one itself.
	anySecret     = regexp.MustCompile(`PRIVATE KEY-----|AGE-SECRET-KEY-|"(secret|locked)":|"checkpoint": \[|enrol\W+(invitation=)?\w+\.[0-9a-f]{64}`)
	memberAddress = regexp.MustCompile(`\b[a-z][a-z0-9]*-\d+-[a-z0-9]{4}\b`)
)

// Zip packs a bundle, with members' addresses taken out. It refuses one that holds a secret, or any word of some files of secrets.
func (b Bundle) Zip(secretFiles []string) ([]byte, error) {
	var secrets [][]byte
	for _, path := range secretFiles {
		text, _ := os.ReadFile(path) // What this user cannot read is not in the bundle.
		secrets = append(secrets, longWord.FindAll(text, -1)...)
	}
	var packed bytes.Buffer
	archive := zip.NewWriter(&packed)
	for _, name := range slices.Sorted(maps.Keys(b)) {
		text := b[name]
		if anySecret.Match(text) || slices.ContainsFunc(secrets, func(secret []byte) bool { return bytes.Contains(text, secret) }) {
			return nil, fmt.Errorf("its %s would hold a secret", name)
		}
		entry, err := archive.CreateHeader(&zip.FileHeader{Name: name, Method: zip.Deflate, Modified: time.Now()})
		if err == nil {
			_, err = entry.Write(memberAddress.ReplaceAll(text, []byte("ADDRESS")))
		}
		if err != nil {
			return nil, err
		}
	}
	err := archive.Close()
	return packed.Bytes(), err
}

// WithoutMembers returns a status that names no member, and gives no sum from which a lone payment could be told.
func WithoutMembers(status client.Status) client.Status {
	status.Writers, status.Issued, status.Balances = nil, 0, 0
	status.Alarms, status.Peers = slices.Clone(status.Alarms), slices.Clone(status.Peers)
	for i, raised := range status.Alarms {
		if raised.Code == "over_budget" || raised.Code == "cap_near" {
			status.Alarms[i].Detail = ""
		}
	}
	for i := range status.Peers {
		status.Peers[i].PendingAmount, status.Peers[i].Inflow = 0, 0
	}
	return status
}

// Listing gives the name, size and time of every file under some directories.
func Listing(dirs ...string) (text []byte) {
	seen := map[string]bool{}
	for _, dir := range dirs {
		filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error {
			if file, err := os.Lstat(path); err == nil && !seen[path] {
				text = fmt.Appendf(text, "%v %12d %s %q\n", file.Mode(), file.Size(), file.ModTime().UTC().Format(time.RFC3339), path)
			}
			seen[path] = true
			return nil
		})
	}
	return text
}
