package cli

import "kestrelsound.coop/islandline/internal/courier/drive"

type inspectCommand struct {
	Drive driveArgument `embed:""`
}

func (c inspectCommand) Run(s *session) error {
	opened, err := s.openDrive(c.Drive)
	if err != nil {
		return err
	}
	progress, finish := s.progressBar("Reading")
	contents := opened.Inspect(progress)
	finish()
	if opened.Blank() {
		return failf("%s", s.blank(opened, c.Drive))
	}
	s.charter = contents.Charter // The drive may know of regions that this office does not.

	result := struct {
		drive.Contents
		OwnDisk bool `json:"own_disk"`
	}{contents, s.onOwnDisk(c.Drive.Path)}
	var p page
	if result.OwnDisk {
		p.line("%s", notADrive(c.Drive.Path, "inspect"))
	}
	p.line("The drive holds %s of %s's cargo.", size(contents.Bytes), s.charter.Name)
	if len(contents.Streams) > 0 {
		p.line("\nFROM\tTO\tSTREAM\tRECORDS\tDELIVERED\tSIZE")
	}
	for _, of := range contents.Streams {
		p.line("%s\t%s\t%s\t%d\t%d\t%s", s.regionName(of.Stream.Source), s.regionName(of.Stream.Destination),
			of.Stream.Kind, of.Records, of.Arrived, size(of.Bytes))
	}
	if len(contents.Statements) > 0 {
		p.line("\nSTATEMENT OF\tMADE")
	}
	for _, made := range contents.Statements {
		p.line("%s\t%s", s.regionName(made.Region), when(made.Time))
	}
	p.line("\n%s.", count(contents.Amendments, "amendment"))
	if contents.TooNew > 0 {
		p.line("Written by a newer version of islandline, and not checked: %s.", count(contents.TooNew, "piece"))
	}
	if contents.TooOld > 0 {
		p.line("In an older format, which this version does not read: %s.", count(contents.TooOld, "piece"))
	}
	if contents.Damaged+contents.Forged+contents.TooNew+contents.TooOld == 0 {
		return s.report(result, "%sNothing is damaged.", p.String())
	}
	p.line("Damaged: %s. Not signed by anyone in the charter: %s.", count(contents.Damaged, "piece"), count(contents.Forged, "piece"))
	p.line("The rest can be unloaded as usual, and the next load supplies what was lost.")
	p.line("Until then, payments whose cancel may have been among it stay on the drive.")
	s.report(result, "%s", p.String())
	return errFinding
}
