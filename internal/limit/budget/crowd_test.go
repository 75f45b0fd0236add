package budget

import (
	"testing"

	"kestrelsound.coop/islandline/charter"
)

const paymentBytes = 650

// crowdWrites has each of so many accounts write all that it may, up to its small spending.
func crowdWrites(m *Meter, disk *disk, accounts charter.AccountID, orderBytes uint64) {
	for writer := (Signer{Account: 100, Times: 1}); writer.Account < 100+accounts; writer.Account++ {
		for spent := uint64(0); spent < 1<<20 && m.Wait(writer, Accepted) == 0; spent += orderBytes {
			m.Charge(writer, Accepted, orderBytes)
			disk.written += orderBytes
		}
	}
}

func TestACrowdCannotBringADiskLowInThreeWeeksNorHoldUpAShopper(t *testing.T) {
	for _, accounts := range []charter.AccountID{5000, 20_000} {
		m, disk := NewMeter(DefaultShareBytes), disk{bytes: 256e9}
		shopper, stall, officer := Signer{Account: 1, Times: 1}, Signer{Account: 2, Times: 100}, Signer{Account: charter.Treasury, Times: 1}
		for minute := int64(0); minute < 21*minutesInADay; minute += 90 {
			m.SetRoom(disk.room())
			m.Advance(minute * 60_000)
			crowdWrites(m, &disk, accounts, 128<<10)
			if disk.room().Low {
				t.Fatalf("%d accounts bring the disk low on day %d", accounts, 1+minute/minutesInADay)
			}
			for signer, orders := range map[Signer]int{shopper: 3, stall: 200, officer: 200} {
				for range orders {
					if m.Wait(signer, Accepted) > 0 {
						t.Fatalf("among %d, account %d must wait on day %d", accounts, signer.Account, 1+minute/minutesInADay)
					}
					m.Charge(signer, Accepted, paymentBytes)
				}
			}
		}
		t.Logf("%d accounts leave %d MB", accounts, disk.room().SpareBytes/1e6)
	}
}

func TestACrowdIsRememberedAfterARestartAndLetGoWhenRoomIsMade(t *testing.T) {
	before, disk := NewMeter(DefaultShareBytes), disk{bytes: 10e9}
	crowdWrites(before, &disk, 5000, 1<<20)
	before.Advance(1000)
	m := NewMeter(DefaultShareBytes)
	before.Save(func(key, record []byte) {
		if err := m.Load(key, record); err != nil {
			t.Fatal(err)
		}
	})
	m.SetRoom(disk.room())
	m.Advance(2000)
	crowdWrites(m, &disk, 500, 128<<10)
	writer := Signer{Account: 100, Times: 1}
	if m.Wait(writer, Accepted) == 0 {
		t.Error("the crowd was forgotten")
	}
	if m.SetRoom(Room{SpareBytes: 1e12}); m.Wait(writer, Accepted) > 0 {
		t.Error("it waits though there is room")
	}
}
