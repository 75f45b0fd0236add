package cli

import (
	"os"

	"kestrelsound.coop/islandline/internal/sys/osfile"
)

// ownerOf returns a file's user, or root if there is no such file.
func ownerOf(path string) uint32 {
	if info, err := os.Stat(path); err == nil {
		return osfile.Owner(info)
	}
	return 0
}
