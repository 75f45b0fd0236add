package home

import (
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/node"
	"kestrelsound.coop/islandline/internal/sys/device"
	"kestrelsound.coop/islandline/internal/sys/durable"
)

var (
	// ErrFounded means that a node has already taken part in a founding.
	ErrFounded = errors.New("this node has already helped to found its region")
	// ErrSuccessor means that a node came to its region later, so the region may have a past.
	ErrSuccessor = errors.New("this node replaces another, so it cannot found its region")
	// ErrRestoring means that a node waits to begin its region again from a backup.
	ErrRestoring = errors.New("this node's region is being restored, and founding it would leave it empty")
)

// Node returns what the node that lives here is opened with.
func (h *Home) Node(papers *Papers, log *slog.Logger) (node.Config, error) {
	region, err := h.Region(papers.Current)
	if err != nil {
		return node.Config{}, err
	}
	var departed []charter.NodeID
	if err := readJSON(h.path(departedFile), &departed); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return node.Config{}, err
	}
	if h.Config.ClockSkewMs != 0 && !h.Config.Rehearsal {
		return node.Config{}, errors.New("clock_skew_ms is only for a rehearsal")
	}
	return node.Config{
		Departed: departed,
		Charter:  papers.Founding, Amendments: papers.Amendments, Swaps: papers.Current.SignedSwaps(),
		Region: region.ID, ID: h.Config.Node, Keys: h.Keys,
		HomeDir: h.Dir, DataDir: h.DataDir(), RunDir: h.RunDir(papers.Current.Network), WitnessDir: h.MarkDir(),
		GenerationFile: h.generationFile(device.IsVirtual()),
		Listen:         h.Listen().Peer, Via: h.Config.Via, Small: h.Config.Small, Log: log,
		Archive: h.archive(), ArchiveAnywhere: h.Config.Rehearsal,
		FloorBytes:  h.Config.DiskFloorMiB << 20,
		BudgetBytes: h.Config.BudgetMiB << 20,
		VolumeBytes: int64(h.Config.VolumeKiB) << 10,
		LogBytes:    int64(h.Config.LogKiB) << 10,
		ClockSkew:   time.Duration(h.Config.ClockSkewMs) * time.Millisecond,
	}, nil
}

// KeepDeparted saves what node.Node.Departed returned. It is kept apart from the
// data, so that an old copy of that cannot let a replaced node back in.
func (h *Home) KeepDeparted(departed []charter.NodeID) error {
	return durable.WriteFile(h.path(departedFile), marshal(departed), public)
}

// Found makes the node one of its region's founders. It works once in a home's
// life: were a node with an emptied disk to found again, it could help to elect
// a leader that knows nothing of the payments made since.
// But a founding that still waits may be begun again without the node it waits for,
// or with the amendments that the other founders have.
func (h *Home) Found(absent ...charter.NodeID) error {
	papers, err := h.Papers()
	if err != nil {
		return err
	}
	config, err := h.Node(papers, nil)
	if err != nil {
		return err
	}
	pin, err := config.Pin()
	if err != nil {
		return err
	}
	switch {
	case pin.Unsettled() && pin.Founding.Restored:
		return ErrRestoring
	case isSuccessor(papers.Current, config.Region, config.ID):
		return ErrSuccessor
	case pin.Unsettled() && (len(absent) > 0 || len(papers.Amendments) > 0):
		return node.Found(config, absent...)
	case pin.Unsettled() && len(pin.Founding.Absent) == 0 && durable.Exists(h.path(foundedFile)) && durable.Exists(filepath.Join(h.DataDir(), "log")):
		return nil // The same founding is asked for again, and nothing is written.
	}
	// A pin that is still unsettled, in a home with no such mark, is of a founding that was cut short.
	if _, err := os.Lstat(h.path(foundedFile)); err == nil || pin.ClusterID != 0 && !pin.Unsettled() {
		return ErrFounded
	}
	if err := node.Found(config, absent...); err != nil {
		return err
	}
	_, err = h.EndFounding()
	return err
}

// isSuccessor reports whether the charter first had the region without the node.
func isSuccessor(c *charter.Charter, region charter.RegionID, id charter.NodeID) (successor bool) {
	for past := range c.History() {
		if entry := past.Region(region); entry != nil {
			successor = entry.Node(id) == nil
		}
	}
	return successor
}

// EndFounding rules out any later Found, and reports whether this was the first
// call. A node that has ever taken part in its region must never found it.
func (h *Home) EndFounding() (first bool, err error) {
	err = durable.CreateFile(h.path(foundedFile), []byte("This node must never found its region again.\n"), public)
	if errors.Is(err, fs.ErrExist) {
		return false, nil
	}
	return err == nil, err
}
