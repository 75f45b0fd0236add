package cli

import (
	"fmt"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/internal/office/describe"
	"kestrelsound.coop/islandline/internal/office/failure"
)

type unloadCommand struct {
	Drive driveArgument `embed:""`
}

func (unloadCommand) Help() string {
	return "It exits 1 if it had to skip anything, or if nothing of this network is there, as at an empty mount point."
}

func (c unloadCommand) Run(s *session) error {
	officer, err := s.keys.OperatorOrOfficer()
	if err != nil {
		return err
	}
	opened, err := s.openDrive(c.Drive)
	if err != nil {
		return err
	}
	if opened.Blank() {
		return failure.Newf("%s", s.blank(opened, c.Drive))
	}
	progress, finish := s.Progress("Unloading")
	delivery, err := opened.Unload(s.Ctx, officer.Region.ID, patientHarbour{officer, s.Timeout}, progress)
	finish()
	reports := unloadHealth(s.Office, opened, officer)
	if err != nil {
		return interrupted("unloading", err)
	}
	s.letters.UnloadLetters(opened, officer)
	result := struct {
		cargo.Delivery
		OwnDisk bool `json:"own_disk"`
		Reports int  `json:"health_reports"`
	}{delivery, s.OnOwnDisk(c.Drive.Path), reports.Fresh}
	var preface string
	if result.OwnDisk {
		preface = notADrive(c.Drive.Path, "unload") + "\n"
	}
	if reports.Fresh > 0 {
		preface += fmt.Sprintf("The drive brought %s.\n", describe.Count(uint64(reports.Fresh), "new health report"))
	}
	if delivery.Bytes == 0 && delivery.Skipped() == 0 {
		return s.report(result, "%sThe drive holds no cargo for %s.", preface, officer.Region.Name)
	}
	s.report(result, "%sUnloaded %s at %s: %s", preface, describe.Size(delivery.Bytes), officer.Region.Name, describeDelivery(delivery))
	if delivery.Skipped() > 0 {
		return failure.Finding
	}
	return nil
}

func describeDelivery(d cargo.Delivery) string {
	var p describe.Page
	p.Line("%d credited, %d refused, %d already here.", d.Credited, d.Refused, d.Duplicates)
	if d.Duplicates > 0 {
		p.Line("If a node failed meanwhile, this unload may have brought some of those itself, in an attempt that got no answer.")
	}
	p.Line("With them came %s and %s.", describe.Count(d.Controls, "control record"), describe.Count(d.Notices, "notice"))
	if d.Relayed > 0 {
		p.Line("To be passed on to other regions: %s.", describe.Count(d.Relayed, "parcel"))
	}
	if d.Waiting > 0 {
		p.Line("Waiting until the trustees raise the cap on inflow: %s.", describe.Count(d.Waiting, "export"))
	}
	if d.Skipped() > 0 {
		p.Line("Skipped %s. No money is lost: each region sends its cargo until it has arrived.", describe.Count(d.Skipped(), "piece"))
	}
	for _, skipped := range []struct {
		pieces uint64
		why    string
	}{
		{d.Damaged, "damaged; if this keeps happening, replace the drive"},
		{d.Forged, "not signed by anyone in this region's charter; an amendment may be missing"},
		{d.Misaddressed, "of another network, or this region's own"},
		{d.Unopened, "sealed to keys that no running node holds"},
		{d.Halted, `of a halted stream, or this region is fenced; see "islandline status"`},
		{d.Unanswered, `taken but for a cancel whose payment lies in a volume out of reach; unload again after "islandline backup refill", and raise no cap before that`},
		{d.Uncopied, `waiting for this region's backup follower; start it, or see "islandline status", and unload again`},
		{d.Early - d.Unanswered - d.Uncopied, "waiting for an amendment, for a statement by its source's new keys, or for the cargo before it, which may hold its cancel; unload again after the next cargo from there"},
		{d.OverQuota, "more than this region's disks, or its quota as a relay, have room for; make room, and unload again"},
		{d.TooNew, "written by a newer version of islandline; upgrade, and unload again"},
		{d.TooOld, "in an older format, which this version does not read; left on the drive"},
	} {
		if skipped.pieces > 0 {
			p.Line("  %d\t%s", skipped.pieces, skipped.why)
		}
	}
	return p.String()
}
