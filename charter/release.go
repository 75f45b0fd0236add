package charter

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

const releaseHeading = "islandline release v1\n"

// A Release lists the files of one version of the program. The trustees [Sign] its document:
// the heading, a line "version V", and then a line for each file, as sha256sum writes it.
type Release struct {
	Version string        `json:"version"`
	Files   []ReleaseFile `json:"files"`
}

// A ReleaseFile has a name with no directory in it.
type ReleaseFile struct {
	Name   string `json:"name"`
	SHA256 Hash   `json:"sha256"`
}

var (
	versionLine  = regexp.MustCompile(`^version ([\w.+~-]+)$`)
	checksumLine = regexp.MustCompile(`^([0-9a-f]{64})  (\w[\w.+~-]*)$`)
)

// IsRelease reports whether a text claims to be the document of a release.
func IsRelease(text []byte) bool { return hasHeading(text, strings.TrimSpace(releaseHeading)) }

// ReadRelease returns what a release's document says, signed or not.
func ReadRelease(document []byte) (Release, error) {
	body, ok := strings.CutPrefix(string(textOf(document)), releaseHeading)
	lines := strings.Split(strings.TrimSuffix(body, "\n"), "\n")
	version := versionLine.FindStringSubmatch(lines[0])
	if !ok || version == nil || len(lines) < 2 {
		return Release{}, errors.New("the document is not a release's heading, version and checksums")
	}
	release := Release{Version: version[1]}
	for i, line := range lines[1:] {
		var file ReleaseFile
		parts := checksumLine.FindStringSubmatch(line)
		if parts == nil || file.SHA256.UnmarshalText([]byte(parts[1])) != nil {
			return Release{}, fmt.Errorf("line %d is not a checksum and a file's name", i+3)
		}
		if file.Name = parts[2]; release.Lists(file.Name) {
			return Release{}, fmt.Errorf("%s is listed twice", file.Name)
		}
		release.Files = append(release.Files, file)
	}
	return release, nil
}

// Lists reports whether a release has a file of some name.
func (r Release) Lists(name string) bool {
	return slices.ContainsFunc(r.Files, func(file ReleaseFile) bool { return file.Name == name })
}

// OpenRelease verifies that a quorum of the trustees in office have signed a release.
func (c *Charter) OpenRelease(document []byte) (Release, error) {
	release, err := ReadRelease(document)
	if err != nil {
		return Release{}, err
	}
	if err := c.Trustees.checkSigned(document); err != nil {
		return Release{}, err
	}
	return release, nil
}
