package budget

import (
	"testing"
	"time"

	"kestrelsound.coop/islandline/charter"
)

var (
	owner = Signer{Account: 1, Key: charter.Key{1}, Times: 1}
	thief = Signer{Account: 1, Key: charter.Key{2}, Times: 1}
)

// spend charges a share until its signer must wait, and returns how much that took.
func spend(m *Meter, signer Signer, share Share) (bytes uint64) {
	const step = 1 << 20
	for ; m.Wait(signer, share) == 0; bytes += step {
		m.Charge(signer, share, step)
	}
	return bytes
}

func TestOneAccountCannotWrite256GBInAWeekWhateverItDoesWithKeys(t *testing.T) {
	m := NewMeter(DefaultShareBytes)
	var written uint64
	keys := make([]Signer, 16)
	for minute := range int64(7 * 24 * 60) {
		m.Advance(minute * 60_000)
		mayAdd := m.WaitForKey(owner) == 0
		for i := range keys {
			if mayAdd || minute == 0 {
				keys[i] = Signer{Account: 1, Key: charter.Key{byte(i), byte(minute), byte(minute >> 8)}, Times: 1}
			}
			written += spend(m, keys[i], Accepted) + spend(m, keys[i], Refused)
		}
		if written > 160e9 {
			t.Fatalf("%d GB after %d minutes", written/1e9, minute)
		}
	}
	t.Logf("%d GB in a week", written/1e9)
}

func TestKeysSharesAndOfficersDoNotDrawOnEachOther(t *testing.T) {
	m := NewMeter(DefaultShareBytes)
	spend(m, thief, Accepted)
	spend(m, thief, Refused)
	spend(m, Signer{Key: thief.Key, Times: 1}, Accepted)
	for name, spent := range map[string]uint64{
		"the owner's refusals": spend(m, owner, Refused),
		"the owner's payments": spend(m, owner, Accepted),
		"another account":      spend(m, Signer{Account: 2, Key: thief.Key, Times: 1}, Accepted),
		"another officer":      spend(m, Signer{Key: owner.Key, Times: 1}, Accepted),
	} {
		if spent < DefaultShareBytes {
			t.Errorf("%s: only %d bytes", name, spent)
		}
	}
}

func TestTheWaitThatIsGivenIsEnoughAndNoMore(t *testing.T) {
	m := NewMeter(DefaultShareBytes)
	m.Charge(owner, Accepted, DefaultShareBytes+10<<20)
	m.Charge(thief, Accepted, DefaultShareBytes)
	wait := m.Wait(owner, Accepted)
	m.Advance((wait - time.Second).Milliseconds())
	if m.Wait(owner, Accepted) == 0 {
		t.Errorf("it was less than %v", wait)
	}
	m.Advance(wait.Milliseconds() + 1)
	if left := m.Wait(owner, Accepted); left != 0 {
		t.Errorf("after %v, %v is left", wait, left)
	}
	m.Advance(3 * refillMS)
	if len(m.debtors) > 0 {
		t.Error("the account is remembered after it has been refilled")
	}
}

func TestRefusalsThatKeepSlippingInUseUpTheOtherShare(t *testing.T) {
	m := NewMeter(DefaultShareBytes)
	for range 5 {
		m.Charge(owner, Refused, DefaultShareBytes)
	}
	if m.Wait(owner, Accepted) == 0 {
		t.Error("they could go on for ever")
	}
}

func TestAnAccountIsNearItsLimitWellBeforeItMustWait(t *testing.T) {
	officer := Signer{Account: charter.Treasury, Key: owner.Key, Times: 1}
	for _, signer := range []Signer{owner, officer} {
		m := NewMeter(DefaultShareBytes)
		m.Charge(signer, Accepted, DefaultShareBytes-130<<20)
		if m.NearLimit(signer.Account) {
			t.Errorf("account %d is near its limit with 130 MiB left", signer.Account)
		}
		m.Charge(signer, Accepted, 4<<20)
		if !m.NearLimit(signer.Account) || m.Wait(signer, Accepted) > 0 {
			t.Errorf("account %d is not near its limit with 126 MiB left, or waits", signer.Account)
		}
	}
}

func TestABudgetThatASecondCanSpendIsAlwaysNearItsLimit(t *testing.T) {
	tight := NewMeter(DefaultShareBytes)
	tight.SetRoom(Room{Low: true})
	for name, m := range map[string]*Meter{"small": NewMeter(1 << 20), "tight": tight} {
		if !m.NearLimit(owner.Account) {
			t.Errorf("a node that was paused for a moment would judge a %s budget by what it has applied", name)
		}
	}
}
