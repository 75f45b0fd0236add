package doctor

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"time"

	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/alarm"
)

// Storage is what the system says of where a node keeps its data.
type Storage struct {
	Dir                   string
	FreeBytes, FloorBytes uint64
	InMemory, Encrypted   bool
	// MarkDir is empty if there is no second device, and MarkErr is why the one that is named cannot be used.
	MarkDir string
	MarkErr error
	// MarkEndsAtBoot is set on a virtual machine that cannot tell a snapshot from a power cut.
	MarkEndsAtBoot bool
}

const (
	// roomToCatchUp is what the manual has an operator add to the size of a disk.
	roomToCatchUp = 20e9
	// slowSync is several times what an SSD takes. Every payment waits for a sync.
	slowSync  = 10 * time.Millisecond
	syncTries = 21
)

// Disk checks the data's disk, and times its syncs.
func Disk(s Storage) []Finding {
	if err := unmounted(s.Dir, mountPoints("/etc/fstab"), mountPoints("/proc/self/mounts")); err != nil {
		return []Finding{disk.is(Fault, "%v, so the data's disk was not checked", err).then("Mount it, or correct data_dir in config.json.")}
	}
	found := []Finding{room(s), syncs(disk, s.Dir)}
	switch {
	case s.InMemory:
		return append(found, disk.is(Fault, "%s is in memory, so a reboot would empty it", s.Dir).then("Put the home and data_dir on an SSD."))
	case !s.Encrypted:
		return append(found, disk.is(Warning, "%s is not on a disk that Linux encrypts, so a thief could read the whole history", s.Dir).
			then(`See "Encrypting the disks" in docs/install.md.`))
	}
	return append(found, disk.is(OK, "it is encrypted"))
}

func room(s Storage) Finding {
	const words = "%.1f GB is free in %s, and below %.1f GB it counts as full"
	found := disk.is(OK, words, float64(s.FreeBytes)/1e9, s.Dir, float64(s.FloorBytes)/1e9)
	if s.FreeBytes < s.FloorBytes {
		found.Verdict, found.Next = Fault, nextStep("disk_full")
	} else if s.FreeBytes < s.FloorBytes+roomToCatchUp {
		found.Verdict, found.Next = Warning, "Keep 20 GB free, for catching up and for cargo."
	}
	return found
}

func nextStep(code string) string { return alarm.Advise(client.Alarm{Code: code}).Next }

// Devices checks the second device.
func Devices(s Storage) []Finding {
	switch {
	case s.MarkErr != nil:
		return []Finding{devices.is(Fault, "%v", s.MarkErr).then(nextStep("mark_unusable"))}
	case s.MarkDir == "":
		return []Finding{devices.is(Warning, "there is no second device, so after a blackout the region waits for all five nodes, or an operator").then(nextStep("no_mark_device"))}
	case s.MarkEndsAtBoot:
		return []Finding{syncs(devices, s.MarkDir), devices.is(Warning, "this is a virtual machine with no generation id, so after a blackout the region waits for all five nodes, or an operator").
			then(`See "Copies and snapshots" in docs/operate.md.`)}
	}
	return []Finding{devices.is(OK, "%s is a second device", s.MarkDir), syncs(devices, s.MarkDir)}
}

func syncs(about subject, dir string) Finding {
	switch took, err := medianSync(dir); {
	case err != nil:
		return about.is(Fault, "a file could not be written and synced: %v", err).then("Give the directory to the node's user. If it has it, the disk is full or failing.")
	case took > slowSync:
		return about.is(Warning, "a sync in %s takes %v, and every payment waits for one", dir, took).then("Use an SSD, and see what else writes to it.")
	default:
		return about.is(OK, "a sync in %s takes %v", dir, took)
	}
}

// medianSync tries a directory, or if the node has yet to make that, the one that will hold it.
func medianSync(dir string) (_ time.Duration, err error) {
	probe, err := os.CreateTemp(dir, "probe-")
	if errors.Is(err, os.ErrNotExist) {
		probe, err = os.CreateTemp(filepath.Dir(dir), "probe-")
	}
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, probe.Close(), os.Remove(probe.Name())) }()
	var took []time.Duration
	for page := make([]byte, 4096); len(took) < syncTries; {
		began := time.Now()
		_, err := probe.Write(page)
		if err = errors.Join(err, probe.Sync()); err != nil {
			return 0, err
		}
		took = append(took, time.Since(began))
	}
	slices.Sort(took)
	return took[len(took)/2].Round(10 * time.Microsecond), nil
}
