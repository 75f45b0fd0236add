package cli

import (
	"kestrelsound.coop/islandline/internal/courier/drive"
	"kestrelsound.coop/islandline/internal/office/describe"
	"kestrelsound.coop/islandline/internal/office/failure"
)

type inspectCommand struct {
	Drive driveArgument `embed:""`
}

func (c inspectCommand) Run(s *session) error {
	opened, err := s.openDrive(c.Drive)
	if err != nil {
		return err
	}
	progress, finish := s.Progress("Reading")
	contents := opened.Inspect(progress)
	finish()
	if opened.Blank() {
		return failure.Newf("%s", s.blank(opened, c.Drive))
	}
	s.Charter = contents.Charter // The drive may know of regions that this office does not.

	result := struct {
		drive.Contents
		OwnDisk bool `json:"own_disk"`
	}{contents, s.OnOwnDisk(c.Drive.Path)}
	var p describe.Page
	if result.OwnDisk {
		p.Line("%s", notADrive(c.Drive.Path, "inspect"))
	}
	p.Line("The drive holds %s of %s's cargo.", describe.Size(contents.Bytes), s.Charter.Name)
	if len(contents.Streams) > 0 {
		p.Line("\nFROM\tTO\tSTREAM\tRECORDS\tDELIVERED\tSIZE")
	}
	for _, of := range contents.Streams {
		p.Line("%s\t%s\t%s\t%d\t%d\t%s", s.RegionName(of.Stream.Source), s.RegionName(of.Stream.Destination),
			of.Stream.Kind, of.Records, of.Arrived, describe.Size(of.Bytes))
	}
	if len(contents.Statements) > 0 {
		p.Line("\nSTATEMENT OF\tMADE")
	}
	for _, made := range contents.Statements {
		p.Line("%s\t%s", s.RegionName(made.Region), describe.When(made.Time))
	}
	p.Line("\n%s.", describe.Count(contents.Amendments, "amendment"))
	if contents.TooNew > 0 {
		p.Line("Written by a newer version of islandline, and not checked: %s.", describe.Count(contents.TooNew, "piece"))
	}
	if contents.TooOld > 0 {
		p.Line("In an older format, which this version does not read: %s.", describe.Count(contents.TooOld, "piece"))
	}
	if contents.Damaged+contents.Forged+contents.TooNew+contents.TooOld == 0 {
		return s.report(result, "%sNothing is damaged.", p.String())
	}
	p.Line("Damaged: %s. Not signed by anyone in the charter: %s.", describe.Count(contents.Damaged, "piece"), describe.Count(contents.Forged, "piece"))
	p.Line("The rest can be unloaded as usual, and the next load supplies what was lost.")
	p.Line("Until then, payments whose cancel may have been among it stay on the drive.")
	s.report(result, "%s", p.String())
	return failure.Finding
}
