package archive

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/internal/store/volume"
	"kestrelsound.coop/islandline/internal/sys/durable"
)

// A note is this heading, and then a line for each drive on which the node has read the volume back.
// One of release 0.4 is empty, and stands for the drives that have the volume when the node first starts with it.
const noteHeading = "read back on:"

// partialNote is the name of a note while it is written.
const partialNote = "partial"

// CopiesOf counts a volume's copies that this node has read back, that are in reach, and that share no device.
// All that is said of a volume's safety goes by it.
func (a *Archive) CopiesOf(label volume.Label) int {
	read := a.readHolders(label)
	return max(spreadOver(read).copies, min(len(read), 1)) // One beside the node's data is still a copy.
}

// IsShort reports whether a volume could do with a copy that can be made or read back now, or cannot have enough.
func (a *Archive) IsShort(label volume.Label) bool {
	held := spreadOver(a.readHolders(label))
	mayAdd := len(a.holders(label)) > 0 && slices.ContainsFunc(a.dirs, func(dir *directory) bool { return held.obstacle(dir) == nil })
	return held.copies < Copies && (mayAdd || held.copies+a.awayWith(label) < Copies)
}

// awayWith counts the directories out of reach that may have a volume. Where the node knows of three that were
// given it, no other is taken to. That is a reason for an alarm, and never for calling the volume lost.
func (a *Archive) awayWith(label volume.Label) (count int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	given, drives := 0, a.everOn[a.nameOf(label)]
	for _, dir := range a.dirs {
		if slices.ContainsFunc(drives, dir.hasMounted) {
			if given++; dir.seen().err != nil {
				count++
			}
		}
	}
	if given < Copies {
		return a.away()
	}
	return count
}

// readHolders returns the holders whose copies this node has read back.
func (a *Archive) readHolders(label volume.Label) []*directory {
	name, holders := a.nameOf(label), a.holders(label)
	a.mu.Lock()
	defer a.mu.Unlock()
	return slices.DeleteFunc(holders, func(dir *directory) bool { return !slices.Contains(a.readOn[name], dir.seen().drive) })
}

// setRead records what came of reading a copy back.
func (a *Archive) setRead(label volume.Label, drive string, sound bool) {
	name := a.nameOf(label)
	a.mu.Lock()
	defer a.mu.Unlock()
	a.readOn[name] = slices.DeleteFunc(a.readOn[name], func(other string) bool { return other == drive })
	if sound {
		a.readOn[name] = append(a.readOn[name], drive)
		if !slices.Contains(a.everOn[name], drive) {
			a.everOn[name] = append(a.everOn[name], drive)
		}
	}
}

// forgetAbsent sees that a file which comes in the place of a deleted copy is read before it counts.
func (a *Archive) forgetAbsent(seen *sight) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for name, drives := range a.readOn {
		if !seen.names[name] {
			a.readOn[name] = slices.DeleteFunc(drives, func(drive string) bool { return drive == seen.drive })
		}
	}
}

// readNotes follows the first look.
func (a *Archive) readNotes() error {
	disk := a.config.FS
	names, err := disk.List(a.config.NotesDir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("reading which volumes are archived: %w", err)
	}
	for _, name := range names {
		if name == partialNote {
			continue
		}
		a.secured[name] = true
		text, err := readNote(disk, disk.PathJoin(a.config.NotesDir, name))
		if err != nil {
			continue // Its copies are read back again.
		} else if text == "" {
			a.fillNote(name)
		} else {
			a.readOn[name] = strings.Split(strings.TrimSpace(text), "\n")[1:]
		}
		a.everOn[name] = slices.Clone(a.readOn[name])
	}
	return nil
}

// fillNote has an empty note name the drives that are there now, so that it never stands for any that come later.
func (a *Archive) fillNote(name string) {
	for _, dir := range a.dirs {
		if seen := dir.seen(); seen.names[name] {
			a.readOn[name] = append(a.readOn[name], seen.drive)
		}
	}
	if a.writeNote(name) != nil {
		delete(a.readOn, name) // Its copies are read back again.
	}
}

func readNote(disk vfs.FS, path string) (string, error) {
	file, err := disk.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	text, err := io.ReadAll(file)
	return string(text), err
}

// note records durably that a volume is secured, and where this node has read it.
func (a *Archive) note(label volume.Label) error {
	if err := a.writeNote(a.nameOf(label)); err != nil {
		return err
	}
	a.mark(a.secured, label, true)
	return nil
}

func (a *Archive) writeNote(name string) error {
	a.noting.Lock()
	defer a.noting.Unlock()
	disk := a.config.FS
	a.mu.Lock()
	text := strings.Join(slices.Concat([]string{noteHeading}, a.readOn[name]), "\n") + "\n"
	a.mu.Unlock()
	if err := disk.MkdirAll(a.config.NotesDir, 0o700); err != nil {
		return err
	}
	partial := disk.PathJoin(a.config.NotesDir, partialNote)
	file, err := disk.Create(partial, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write([]byte(text))
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return durable.Rename(disk, partial, disk.PathJoin(a.config.NotesDir, name))
}
