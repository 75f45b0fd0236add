package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/store/chunked"
	"kestrelsound.coop/islandline/internal/store/volume"
)

// Unreadable is Verify's error for the copies of which it can say nothing.
type Unreadable struct {
	Volumes map[charter.RegionID][]uint64
	// Cause is that of the first.
	Cause error
}

func (e Unreadable) Error() string { return e.Cause.Error() }

// Verify reads each volume in a directory against its checksum. It needs no node, and no secret.
// A copy is damaged only if it was read and is wrong.
func Verify(ctx context.Context, disk vfs.FS, dir string) (sound, damaged map[charter.RegionID][]uint64, err error) {
	sound, damaged = map[charter.RegionID][]uint64{}, map[charter.RegionID][]uint64{}
	unreadable := Unreadable{Volumes: map[charter.RegionID][]uint64{}}
	d := newDirectory(disk, dir)
	names, err := ask(d.checking, func() ([]string, error) { return disk.List(d.path("")) })
	if errors.Is(err, fs.ErrNotExist) {
		err = errUnprepared
	}
	slices.Sort(names)
	for _, name := range names {
		var number uint64
		var root []byte
		var region charter.RegionID
		if _, err := fmt.Sscanf(name, nameForm, &number, &root, &region); err != nil || len(root) != len(volume.Hash{}) || name != fmt.Sprintf(nameForm, number, root, region) {
			continue
		}
		switch err := d.checkFile(ctx, name, name, unpaced); {
		case err == nil:
			sound[region] = append(sound[region], number)
		case errors.Is(err, chunked.ErrDamaged):
			damaged[region] = append(damaged[region], number)
		default:
			unreadable.Volumes[region] = append(unreadable.Volumes[region], number)
			unreadable.Cause = cmp.Or(unreadable.Cause, err)
		}
	}
	if err = cmp.Or(err, ctx.Err()); err == nil && unreadable.Cause != nil {
		err = unreadable
	}
	return sound, damaged, err
}
