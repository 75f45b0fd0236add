package cli

import (
	"errors"
	"fmt"

	"kestrelsound.coop/islandline/internal/courier/drive"
	"kestrelsound.coop/islandline/internal/office/failure"
)

type courierCommand struct {
	Load    loadCommand    `cmd:"" help:"Put this region's cargo on a drive. Safe to interrupt, and to repeat."`
	Unload  unloadCommand  `cmd:"" help:"Take in what a drive holds for this region. Safe to interrupt, and to repeat."`
	Inspect inspectCommand `cmd:"" help:"Say what a drive holds, and whether it is damaged. Needs no key and no node."`
}

type driveArgument struct {
	Path string `arg:"" name:"drive" help:"Where the drive is mounted, or any directory."`
}

func (s *session) openDrive(where driveArgument) (*drive.Drive, error) {
	if err := s.ReadCharter(); err != nil {
		return nil, err
	}
	opened, err := drive.Open(where.Path, s.Charter)
	if errors.Is(err, drive.ErrLink) {
		return nil, failure.Newf("%v", err).Hinting("someone has tampered with the drive: use another")
	}
	if err != nil {
		return nil, failure.Usagef("%v", err).Hinting("is the drive plugged in and mounted? The directory must exist")
	}
	return opened, nil
}

// olderDrive says why the cargo at a path is of no use.
const olderDrive = "%s holds cargo in an older format, which this version does not read. It is left as it is."

// blank says what a drive with none of this network's cargo on it may mean.
func (s *session) blank(opened *drive.Drive, where driveArgument) string {
	if opened.HoldsOlder() {
		return fmt.Sprintf(olderDrive, where.Path)
	}
	return fmt.Sprintf("%s holds nothing of %s's. Unless it is a new drive, see that it is mounted there.", where.Path, s.Charter.Name)
}

// notADrive is said of a path that [office.Office.OnOwnDisk] has found out.
func notADrive(path, command string) string {
	return fmt.Sprintf("%s is on this computer's own disk or in its memory. If you meant a drive, mount it and %s again.", path, command)
}

// interrupted explains a load or an unload that did not finish.
func interrupted(what string, err error) *failure.Error {
	f := failure.Of(err)
	f.Message = fmt.Sprintf("%s did not finish: %s Nothing is lost.", what, failure.Sentence(failure.Cause(err)))
	return f.Hinting("run the same command again; it carries on, and nothing is ever counted twice")
}
