package budget

import (
	"testing"

	"kestrelsound.coop/islandline/internal/knownbug"
)

// A disk of 256 GB is low, and takes no more imports, when 3 GiB are left. At 2 GiB it is
// full, and takes no more payments.
const (
	lowAt  = 256e9 - 3<<30
	fullAt = 256e9 - 2<<30

	minutesInADay = 24 * 60
)

func TestTenAccountsCannotFillADiskInAWeek(t *testing.T) {
	if knownbug.StillFails(t, "a-few-accounts-fill-a-disk", `the disk is full on day \d`) {
		return
	}
	m := NewMeter(DefaultShareBytes)
	var written uint64
	for minute := range int64(7 * minutesInADay) {
		m.Advance(minute * 60_000)
		for writer := owner; writer.Account <= 10; writer.Account++ {
			m.SetTight(written > lowAt)
			written += spend(m, writer, Accepted) + spend(m, writer, Refused)
		}
		if written > fullAt {
			t.Fatalf("the disk is full on day %d", 1+minute/minutesInADay)
		}
	}
}

func TestOneRegionsCargoAndPursesCannotBringADiskLowInAWeek(t *testing.T) {
	if knownbug.StillFails(t, "a-captured-region-brings-disks-low", `the disk is low on day \d`) {
		return
	}
	const step = 1 << 20
	captured := Peer{Region: 2}
	var cargo, purses Peers
	var written uint64
	for minute := range int64(7 * minutesInADay) {
		for _, meter := range []*Peers{&cargo, &purses} {
			meter.Advance(minute * 60_000)
			for ; !meter.MustWait(captured); written += step {
				meter.Charge(captured, step)
			}
		}
		if written > lowAt {
			t.Fatalf("the disk is low on day %d", 1+minute/minutesInADay)
		}
	}
}
