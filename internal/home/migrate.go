package home

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/durable"
	"kestrelsound.coop/islandline/internal/node"
	"kestrelsound.coop/islandline/internal/opening"
)

// Migrate moves a node of an earlier release to a new founding charter, and founds its region from an opening.
// It deletes nothing, and if it is killed at any step it can be run again. If it has moved a ledger
// out of the way it returns where to, even with an error. It never moves that of a region which has opened since.
func (h *Home) Migrate(papers *Papers, m *node.Migration, absent ...charter.NodeID) (aside string, err error) {
	config, err := h.Node(papers, nil)
	if err != nil {
		return "", err
	}
	if isSuccessor(papers.Current, config.Region, config.ID) {
		return "", ErrSuccessor
	}
	held, err := h.migratedPapers(papers, config)
	if err != nil {
		return "", fmt.Errorf("%w. Nothing was changed", err)
	}
	pin, _ := config.Pin() // One that cannot be read excuses no log.
	if held == nil && config.Dir().HoldsLogOf(config.Owner(), uint64(pin.ClusterID)) {
		return "", fmt.Errorf("this node's charter is from before the migration, but the ledger in %s is from after it. Put back a later copy of its home. Nothing was changed", config.Dir().Path)
	}
	if held != nil {
		aside, err = undoImport(config)
	} else if aside, err = config.RetireLedger(); err == nil {
		err = h.retirePapers()
	}
	if err != nil {
		return aside, err
	}
	// The charter changes last. From then on, any ledger here is the new one.
	if held == nil || !held.SameFounding(papers) {
		if err := papers.Write(h.CharterFile()); err != nil {
			return aside, err
		}
	}
	if _, err := h.EndFounding(); err != nil {
		return aside, err
	}
	return aside, node.FoundMigrated(config, m, absent...)
}

// firstCharterHeading begins the charters of the first release, which this one cannot read.
const firstCharterHeading = "islandline charter v1\n"

// migratedPapers returns those that an import has left, or nil if the home is still an earlier release's.
// It fails unless the one or the other is certain.
func (h *Home) migratedPapers(offered *Papers, config node.Config) (*Papers, error) {
	text, err := ReadDocument(h.CharterFile())
	wasCutShort := errors.Is(err, fs.ErrNotExist) && !config.Dir().HoldsLedger()
	if wasCutShort || bytes.HasPrefix(text, []byte(firstCharterHeading)) {
		return nil, nil
	}
	switch held, err := h.Papers(); {
	case err != nil:
		return nil, fmt.Errorf("this node's own charter must say whether it has migrated already, so put that back: %w", err)
	case held.Founding.Network != offered.Founding.Network:
		return nil, errors.New("this node belongs to another network")
	case len(held.Founding.Openings) > 0:
		return held, nil
	}
	return nil, nil
}

// undoImport lets a founding that still waits be begun again, and returns where its ledger went. Once a region
// has opened, every opening is out of date, and founding from one would let everything since be spent twice.
func undoImport(config node.Config) (aside string, err error) {
	switch pin, err := config.Pin(); {
	case err != nil:
		return "", err
	case pin.ClusterID != 0 && (!pin.Unsettled() || pin.Founding.Restored):
		return "", ErrFounded
	case !config.Dir().HoldsLedger():
		return "", nil
	case pin.ClusterID == 0 && !config.Dir().StartedEmpty(): // Only its pin is gone.
		return "", ErrFounded
	}
	return config.Quarantine()
}

func (h *Home) retirePapers() error {
	retired := h.path(opening.RetiredDir)
	if err := durable.MakeDir(durable.Local, retired, 0o700); err != nil {
		return err
	}
	for _, path := range []string{h.path(consensus.PinFile), h.CourierDir(), h.CharterFile()} {
		if _, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if err := durable.Rename(durable.Local, path, filepath.Join(retired, filepath.Base(path))); err != nil {
			return err
		}
	}
	return nil
}
