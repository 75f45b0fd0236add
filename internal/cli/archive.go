package cli

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/internal/archive"
	"kestrelsound.coop/islandline/internal/office/failure"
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
	if err != nil {
		return failure.Newf("%s: %v", c.Path, err)
	}
	if len(damaged) > 0 {
		return failure.Newf("%s has %s damaged, and %s sound", c.Path, describeVolumes(damaged), describeVolumes(sound)).
			Hinting("replace the drive with an empty one, and a node fills that from the other copies")
	}
	if len(sound) == 0 {
		return failure.Newf("%s has no volume", c.Path)
	}
	var gaps []uint64
	for i := range len(sound) - 1 {
		for number := sound[i] + 1; number < sound[i+1] && len(gaps) < mostGaps; number++ {
			gaps = append(gaps, number)
		}
	}
	if len(gaps) > 0 {
		return failure.Newf("%s has %s with no damage, and lacks %s between them", c.Path, describeVolumes(sound), describeVolumes(gaps)).
			Hinting("connect it to a node, which adds any that have left it and have fewer than three copies")
	}
	return s.report(fields{"dir": c.Path, "volumes": sound}, "%s has %s, with no damage.", c.Path, describeVolumes(sound))
}
