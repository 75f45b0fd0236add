package budget_test

import (
	"testing"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/limit/budget"
)

type records map[string][]byte

func (r records) put(key, record []byte) {
	if record == nil {
		delete(r, string(key))
	} else {
		r[string(key)] = record
	}
}

func (r records) loadInto(t *testing.T, load func(key, record []byte) error) {
	for key, record := range r {
		if err := load([]byte(key), record); err != nil {
			t.Fatal(err)
		}
	}
}

func TestAMeterThatIsLoadedLaterGivesTheSameWaitAsOneThatRanOn(t *testing.T) {
	const shareBytes, hour = 1 << 20, 3600_000
	heavy := budget.Signer{Account: 1, Key: charter.Key{1}, Times: 1}
	light := budget.Signer{Account: 1, Key: charter.Key{2}, Times: 1}
	ranOn, saved := budget.NewMeter(shareBytes), records{}
	ranOn.Advance(hour)
	ranOn.Charge(heavy, budget.Accepted, 3*shareBytes)
	ranOn.Charge(light, budget.Accepted, shareBytes/10)
	for now := int64(hour); now <= 2*hour; now += 1000 {
		ranOn.Advance(now)
		ranOn.Save(saved.put)
	}
	loaded := budget.NewMeter(shareBytes)
	saved.loadInto(t, loaded.Load)
	loaded.Advance(2 * hour)
	want, got := ranOn.Wait(heavy, budget.Accepted), loaded.Wait(heavy, budget.Accepted)
	if want == 0 || (got-want).Abs() > time.Millisecond {
		t.Errorf("the wait is %v, and should be %v", got, want)
	}
	loaded.Advance(10 * hour)
	loaded.Save(saved.put)
	delete(saved, "") // the two sums of all, which are always kept
	delete(saved, "c")
	if len(saved) > 0 {
		t.Error("a debt that has been refilled is still kept")
	}
}

func TestAPeersDebtIsLoadedAsItWasSaved(t *testing.T) {
	var ranOn, loaded budget.Peers
	peer, saved := budget.Peer{Region: 2, Epoch: 7}, records{}
	ranOn.Advance(5000)
	ranOn.Charge(peer, 9<<30)
	ranOn.Save(saved.put)
	saved.loadInto(t, loaded.Load)
	ranOn.Advance(65_000)
	loaded.Advance(65_000)
	if want, got := ranOn.Wait(peer), loaded.Wait(peer); want == 0 || got != want {
		t.Errorf("the wait is %v, and should be %v", got, want)
	}
}

func TestWhatWasWrittenLatelyStillTightensBudgetsAfterALoad(t *testing.T) {
	room := budget.Room{SpareBytes: 200 << 20}
	writer, peer := budget.Signer{Account: 1, Key: charter.Key{1}, Times: 1}, budget.Peer{Region: 2}

	meter, loadedMeter, saved := budget.NewMeter(budget.DefaultShareBytes), budget.NewMeter(budget.DefaultShareBytes), records{}
	meter.Charge(writer, budget.Accepted, 300<<20)
	meter.Save(saved.put)
	saved.loadInto(t, loadedMeter.Load)
	loadedMeter.SetRoom(room)
	if loadedMeter.Wait(writer, budget.Accepted) == 0 {
		t.Error("an account that wrote more than is left need not wait")
	}

	var peers, loadedPeers budget.Peers
	clear(saved)
	peers.Charge(peer, 300<<20)
	peers.Save(saved.put)
	saved.loadInto(t, loadedPeers.Load)
	loadedPeers.SetRoom(room)
	loadedPeers.Charge(peer, 20<<20)
	if !loadedPeers.MustWait(peer) {
		t.Error("a peer that wrote more than is left need not wait")
	}
}

func TestAccountsWithDrawnNumbersEachHaveTheirOwnSmallSpending(t *testing.T) {
	const shareBytes = 1 << 20
	const busy = charter.FirstDrawn + 1
	meter := budget.NewMeter(shareBytes)
	meter.Charge(budget.Signer{Account: busy, Times: 1}, budget.Accepted, shareBytes/1000)
	for _, account := range []charter.AccountID{busy, 1, busy + charter.MaxAccounts} {
		if light := meter.IsLight(account); light != (account != busy) {
			t.Errorf("that account %d is light is %t", account, light)
		}
	}
}
