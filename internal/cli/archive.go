package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/office/describe"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/store/archive"
)

type archiveCommand struct {
	Init   initArchiveCommand   `cmd:"" help:"Prepare a mounted drive or share to hold a copy. Run it as the node's user."`
	Verify verifyArchiveCommand `cmd:"" help:"Check every byte of one copy, with no node."`
}

func (archiveCommand) Help() string {
	return `A node moves its old volumes by itself, once "archive" in its config.json names three such directories on separate devices.`
}

type initArchiveCommand struct {
	Path string      `arg:"" name:"directory"`
	Own  ownDiskFlag `embed:""`
}

func (c initArchiveCommand) Run(s *session) error {
	if err := c.Own.check(s, c.Path, "no archive was made"); err != nil {
		return err
	}
	if err := archive.Init(vfs.Default, c.Path); err != nil {
		return failure.Newf("no archive was made: %v", err).Hinting("mount the drive there, and give it to the node's user")
	}
	return s.report(fields{"dir": c.Path}, `%s is ready. Name it among the "dirs" of "archive" in config.json, and restart the node.`, c.Path)
}

// mostGaps is 16 TiB of volumes. A file with a wild number would otherwise take all memory.
const mostGaps = 1 << 17

type verifyArchiveCommand struct {
	Path string `arg:"" name:"directory"`
}

func (c verifyArchiveCommand) Run(s *session) error {
	sound, damaged, err := archive.Verify(s.Ctx, vfs.Default, c.Path)
	if unreadable, ok := errors.AsType[archive.Unreadable](err); ok {
		hint := "keep the drive, since those may be sound: see to its cable or its share, and run this again"
		if errors.Is(unreadable.Cause, fs.ErrPermission) {
			hint = "keep the drive, and give its files to the node's user with chown"
		}
		return failure.Newf("%s has %s damaged and %s sound, and %s could not be read: %v", c.Path,
			describeByRegion(damaged, "'s"), describeByRegion(sound, "'s"), describeByRegion(unreadable.Volumes, "'s"), err).Hinting("%s", hint)
	} else if err != nil {
		return failure.Newf("%s: %v", c.Path, err)
	}
	if len(damaged) > 0 {
		return failure.Newf("%s has %s damaged, and %s sound", c.Path, describeByRegion(damaged, "'s"), describeByRegion(sound, "'s")).
			Hinting("replace the drive with an empty one, and a node fills that from the other copies")
	}
	if len(sound) == 0 {
		return failure.Newf("%s has no volume", c.Path)
	}
	if gaps := gapsIn(sound); len(gaps) > 0 {
		return failure.Newf("%s has %s with no damage, but between them %s", c.Path, describeByRegion(sound, "'s"), describeByRegion(gaps, " lacks")).
			Hinting("connect it to a node, which adds any that have left it and have fewer than three copies")
	}
	return s.report(fields{"dir": c.Path, "volumes": sound}, "%s has %s, with no damage.", c.Path, describeByRegion(sound, "'s"))
}

type volumesByRegion = map[charter.RegionID][]uint64

func gapsIn(held volumesByRegion) volumesByRegion {
	gaps := volumesByRegion{}
	for region, numbers := range held {
		for i := range len(numbers) - 1 {
			for number := numbers[i] + 1; number < numbers[i+1] && len(gaps[region]) < mostGaps; number++ {
				gaps[region] = append(gaps[region], number)
			}
		}
	}
	return gaps
}

// describeByRegion gives regions by number, since a drive may be checked with no charter at hand.
func describeByRegion(volumes volumesByRegion, link string) string {
	var parts []string
	for _, region := range slices.Sorted(maps.Keys(volumes)) {
		parts = append(parts, fmt.Sprintf("region %d%s %s", region, link, describe.Volumes(volumes[region])))
	}
	return cmp.Or(strings.Join(parts, " and "), "none")
}
