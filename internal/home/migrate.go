package home

import (
	"errors"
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
// It deletes nothing, and if it is killed at any step it can be run again.
func (h *Home) Migrate(papers *Papers, m *node.Migration, absent ...charter.NodeID) error {
	config, err := h.Node(papers, nil)
	if err != nil {
		return err
	}
	// The charter changes last. From then on, any ledger here is the new one.
	if held, err := h.Papers(); err != nil || !held.SameFounding(papers) {
		if err := config.RetireLedger(); err != nil {
			return err
		}
		if err := h.retirePapers(); err != nil {
			return err
		}
		if err := papers.Write(h.CharterFile()); err != nil {
			return err
		}
	}
	if err := mayImport(papers, config); err != nil {
		return err
	}
	if _, err := h.EndFounding(); err != nil {
		return err
	}
	return node.FoundMigrated(config, m, absent...)
}

// mayImport lets a founding that still waits be begun again. Once a region has opened, its opening
// is out of date, and founding from it would let everything since be spent twice.
func mayImport(papers *Papers, config node.Config) error {
	switch pin, err := config.Pin(); {
	case err != nil:
		return err
	case isSuccessor(papers.Current, config.Region, config.ID):
		return ErrSuccessor
	case pin.ClusterID == 0:
		if !config.Dir().StartedEmpty() { // As after a power cut during an import.
			return nil
		}
	case !pin.Unsettled() || pin.Founding.Restored:
		return ErrFounded
	}
	if !config.Dir().HoldsLedger() {
		return nil
	}
	_, err := config.Quarantine()
	return err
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
