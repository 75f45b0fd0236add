package budget

import (
	"testing"

	"kestrelsound.coop/islandline/charter"
)

const minutesInADay = 24 * 60

// A disk is low, and takes no more imports, when 3 GiB are left. At 2 GiB it is full, and
// takes no more payments.
type disk struct{ bytes, written uint64 }

func (d *disk) room() Room {
	left := int64(d.bytes - d.written)
	return Room{Low: left < 3<<30, SpareBytes: uint64(max(left-2<<30, 1))}
}

func TestHeavyWritersTogetherCannotBringADiskLow(t *testing.T) {
	for _, story := range []struct {
		writers charter.AccountID
		days    int64
		bytes   uint64
	}{{10, 60, 256e9}, {10, 7, 20e9}, {200, 7, 256e9}} {
		m, disk := NewMeter(DefaultShareBytes), disk{bytes: story.bytes}
		shopper := Signer{Account: story.writers + 1, Times: 1}
		for minute := int64(0); minute < story.days*minutesInADay; minute += 30 {
			m.Advance(minute * 60_000)
			for writer := owner; writer.Account <= story.writers; writer.Account++ {
				m.SetRoom(disk.room())
				disk.written += spend(m, writer, Accepted) + spend(m, writer, Refused)
			}
			if disk.room().Low {
				t.Fatalf("%+v: the disk is low on day %d", story, 1+minute/minutesInADay)
			}
			m.Charge(shopper, Accepted, 100<<10)
			if m.Wait(shopper, Accepted) > 0 {
				t.Fatalf("%+v: a shopper must wait", story)
			}
		}
	}
}

func TestOneRegionsCargoAndPursesCannotBringADiskLowInTwoMonths(t *testing.T) {
	const step = 1 << 20
	for _, bytes := range []uint64{256e9, 64e9} {
		captured, honest := Peer{Region: 2}, Peer{Region: 3}
		var cargo, purses Peers
		disk := disk{bytes: bytes}
		for minute := range int64(60 * minutesInADay) {
			for _, meter := range []*Peers{&cargo, &purses} {
				meter.Advance(minute * 60_000)
				for meter.SetRoom(disk.room()); !meter.MustWait(captured); meter.SetRoom(disk.room()) {
					meter.Charge(captured, step)
					disk.written += step
				}
			}
			if disk.room().Low {
				t.Fatalf("a disk of %d bytes is low on day %d", bytes, 1+minute/minutesInADay)
			}
		}
		cargo.Charge(honest, 1<<30)
		cargo.Charge(honest, 100<<20)
		if cargo.MustWait(honest) {
			t.Error("another region's backlog must wait")
		}
	}
}

// Five nodes share a disk with 5 GB free, as in a test. Each writer takes half of what would fit.
func TestHonestLoadIsNotHeldUpOnASmallDisk(t *testing.T) {
	const nodes, total, step = 5, 280e6, 1 << 20
	firm, island := owner, Peer{Region: 2}
	m, disk := NewMeter(DefaultShareBytes), disk{bytes: 5e9}
	var peers Peers
	for written := 0; written < total; written += step {
		m.Charge(firm, Accepted, step)
		peers.Charge(island, step)
		disk.written += nodes * step
		m.SetRoom(disk.room())
		peers.SetRoom(disk.room())
		if m.Wait(firm, Accepted) > 0 || peers.MustWait(island) || m.NearLimit(firm.Account) {
			t.Fatalf("it is held up after %d bytes", written)
		}
	}
}

func TestFiveThousandAccountsCannotFillADiskInAWeek(t *testing.T) {
	const each = 1 << 20
	m, disk := NewMeter(DefaultShareBytes), disk{bytes: 256e9}
	for minute := int64(0); minute < 7*minutesInADay; minute += 90 {
		m.Advance(minute * 60_000)
		m.SetRoom(disk.room())
		for writer := owner; writer.Account <= 5000; writer.Account++ {
			if m.Wait(writer, Accepted) == 0 {
				m.Charge(writer, Accepted, each)
				disk.written += each
			}
		}
		if disk.room().Low {
			t.Fatalf("the disk is low on day %d", 1+minute/minutesInADay)
		}
	}
}
