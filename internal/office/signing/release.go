package signing

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/office/describe"
)

// readDraftRelease lets a trustee sign with none of the files at hand, but not beside one that differs.
func (r *Reader) readDraftRelease(path string, document []byte) (draft, error) {
	if err := r.ReadCharter(); err != nil {
		return draft{}, err
	}
	release, err := charter.ReadRelease(document)
	if err != nil {
		return draft{}, err
	}
	if _, err := CheckReleaseFiles(path, release); err != nil {
		return draft{}, err
	}
	var p describe.Page
	p.Line("It tells every island to trust these files as Islandline %s. Compare them with a build that you trust.", release.Version)
	for _, file := range release.Files {
		p.Line("  %s  %s", file.SHA256, file.Name)
	}
	return draft{
		Meaning:  strings.TrimSuffix(p.String(), "\n"),
		Entitled: r.Charter.Trustees.Keys,
		Sign:     func(secret *charter.Secret) ([]byte, error) { return charter.Sign(document, secret) },
	}, nil
}

// CheckReleaseFiles returns those of a release's files that lie beside its document. It fails if one
// differs, or if anything else there could be installed in its place.
func CheckReleaseFiles(document string, release charter.Release) (sound []string, err error) {
	dir := filepath.Dir(document)
	entries, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		if name := entry.Name(); looksInstallable(entry) && !release.Lists(name) {
			return nil, fmt.Errorf("%s is beside it, and is no part of this release: do not install that, and move it away", name)
		}
	}
	for _, file := range release.Files {
		switch sum, err := sha256Of(filepath.Join(dir, file.Name)); {
		case errors.Is(err, fs.ErrNotExist):
		case err != nil:
			return nil, err
		case sum != file.SHA256:
			return nil, fmt.Errorf("%s is damaged or forged, so do not install it: its SHA-256 is %s, and should be %s", file.Name, sum, file.SHA256)
		default:
			sound = append(sound, file.Name)
		}
	}
	return sound, nil
}

func looksInstallable(entry fs.DirEntry) bool {
	name := strings.ToLower(entry.Name())
	isProgram := !entry.IsDir() && (name == "islandline" || strings.HasPrefix(name, "islandline-"))
	isPackage := strings.HasSuffix(name, ".deb") || strings.HasSuffix(name, ".exe")
	return isProgram || strings.HasPrefix(name, "islandline_") || isPackage && !strings.HasPrefix(name, ".")
}

func sha256Of(path string) (charter.Hash, error) {
	file, err := os.Open(path)
	if err != nil {
		return charter.Hash{}, err
	}
	defer file.Close()
	hash := sha256.New()
	_, err = io.Copy(hash, file)
	return charter.Hash(hash.Sum(nil)), err
}
