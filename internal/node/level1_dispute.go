package node

import (
	"errors"
	"io/fs"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/internal/durable"
)

// A node that differs during an upgrade is likely to be put back on the program of level 1. That knows of no
// verdict, and would answer from the disputed ledger. But it sets aside a store that is condemned, and catches
// up afresh. So a disputed store is condemned in words that only this program reads, and passes over.
const condemnedForLevel1 = "disputed\n"

func (c Config) isCondemned() bool {
	words, _ := os.ReadFile(c.path(condemnedFile))
	_, err := os.Stat(c.path(condemnedFile))
	return err == nil && string(words) != condemnedForLevel1
}

func (c Config) condemnForLevel1() error {
	if c.isCondemned() {
		return nil
	}
	return durable.WriteFile(c.path(condemnedFile), []byte(condemnedForLevel1), 0o600)
}

func (c Config) pardonForLevel1() error {
	if c.isCondemned() {
		return nil
	}
	if err := durable.Remove(vfs.Default, c.path(condemnedFile)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
