package office

import (
	"errors"
	"io/fs"
	"os"

	"kestrelsound.coop/islandline/internal/home"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/sys/osfile"
)

// OpenHome opens a node's home directory, for a command that runs on its machine.
func OpenHome(dir string) (*home.Home, error) {
	if err := CheckOwner(dir); err != nil {
		return nil, err
	}
	h, err := home.Open(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, failure.Usagef("%s is not a node's home: %v", dir, err).Hinting(`"islandline init node" makes one`)
	}
	return h, err
}

// CheckOwner keeps root from leaving files that the node's own user cannot read.
func CheckOwner(dir string) error {
	if owner := ownerOf(dir); os.Geteuid() == 0 && owner != 0 {
		return failure.Usagef("%s belongs to user %d, who could not read what root wrote there", dir, owner).
			Hinting(`run this as that user, such as with "runuser -u islandline -- islandline …"`)
	}
	return nil
}

// ownerOf returns a file's user, or root if there is no such file.
func ownerOf(path string) uint32 {
	if info, err := os.Stat(path); err == nil {
		return osfile.Owner(info)
	}
	return 0
}
