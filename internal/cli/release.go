package cli

import (
	"errors"
	"strings"

	"kestrelsound.coop/islandline/internal/office/signing"
	"kestrelsound.coop/islandline/internal/version"
)

func (s *session) verifyRelease(path string, document []byte) error {
	release, err := s.Charter.OpenRelease(document)
	if err != nil {
		return err
	}
	sound, err := signing.CheckReleaseFiles(path, release)
	if err != nil {
		return err
	} else if len(sound) == 0 {
		return errors.New("the trustees have signed it, but none of its files is beside it, so none was checked")
	}
	return s.report(fields{"version": release.Version, "files": sound},
		"The trustees have signed Islandline %s. This program is %s. These files are genuine:\n  %s", release.Version, version.Build(), strings.Join(sound, "\n  "))
}
