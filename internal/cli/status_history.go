package cli

import (
	"fmt"
	"strings"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/office/describe"
	"kestrelsound.coop/islandline/internal/office/survey"
	"kestrelsound.coop/islandline/internal/store/archive"
)

func describeCopying(progress client.Progress) string {
	words := "is copying the ledger"
	if progress.TotalBytes > 0 {
		words += fmt.Sprintf(": %s of about %s", describe.Size(progress.Bytes), describe.Size(progress.TotalBytes))
	}
	if progress.Trouble != "" {
		words += " (" + progress.Trouble + ")"
	}
	return words
}

// describeCopies says how many of the nodes that answered have each closed volume.
func describeCopies(p *describe.Page, volumes uint64, nodes []survey.NodeAnswer) {
	var runs []string
	var archived, short []uint64
	for first := uint64(1); first <= volumes; {
		if survey.IsArchived(first, nodes) {
			archived = append(archived, first)
			if survey.CopiesOf(first, nodes) < archive.Copies {
				short = append(short, first)
			}
			first++
			continue
		}
		copies, last := survey.CopiesOf(first, nodes), first
		for last < volumes && survey.CopiesOf(last+1, nodes) == copies && !survey.IsArchived(last+1, nodes) {
			last++
		}
		words := fmt.Sprintf("%d of volumes %d to %d", copies, first, last)
		if first == last {
			words = fmt.Sprintf("%d of volume %d", copies, first)
		}
		if copies <= charter.RegionSize/2 {
			words = "ONLY " + words
		}
		runs = append(runs, words)
		first = last + 1
	}
	if len(runs) > 0 {
		p.Line("  Sound copies of history: %s.", strings.Join(runs, ", "))
	}
	if len(archived) > 0 {
		p.Line("  In the archive: %s.", describe.Volumes(archived))
	}
	if len(short) > 0 {
		p.Line("  With FEWER than three copies read back and in reach: %s.", describe.Volumes(short))
	}
}
