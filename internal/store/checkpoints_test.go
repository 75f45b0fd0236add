package store

import (
	"slices"
	"strings"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

func TestARestartFindsEveryChainWheneverItsCheckpointWasSaved(t *testing.T) {
	t.Parallel()
	u := newUpgrade(t, 1, 3*checkpointAccounts)
	u.datedPercent = 100
	u.run(u.imports(200), closeVolume, u.imports(200))
	u.activate()
	for range 300 {
		switch u.IntN(6) {
		case 0:
			number := u.IntN(4)
			for _, s := range []*Store{u.shaken, u.steady} {
				run(s, func(*ledger.Ledger) string { s.books.saveCheckpoint(number); return "" })
			}
		case 1: // A refusal changes a chain, and adds no line.
			payer := u.member()
			u.run(u.entry(u.sign(payer, keyOf(payer, 0), order.Pay{To: charter.Address{Region: home, Account: 1}, Amount: charter.MaxAmount})))
		default:
			u.step()
		}
		shaken, steady := u.shaken.books, u.steady.books
		if !slices.Equal(shaken.chains, steady.chains) {
			t.Fatal("the chains differ")
		}
		for _, account := range []charter.AccountID{u.member(), u.payee(), u.payee()} {
			for seq := range u.books.Posted(account) + 1 {
				_, _, want := u.books.RecentPosting(account, seq)
				if closed := 0 < seq && seq <= shaken.closed[account]; closed != want || shaken.closed[account] != steady.closed[account] {
					t.Fatalf("line %d of account %d lies in a closed volume: %t", seq, account, closed)
				}
			}
		}
	}
}

func TestAFullVolumesCloseSavesOnlyWhatItsLastPagesChanged(t *testing.T) {
	u := newUpgrade(t, 1, 8*checkpointAccounts)
	u.activate()
	b := u.steady.books
	run(u.steady, func(l *ledger.Ledger) string {
		for page := range uint64(VolumeBytes / pageBytes) {
			b.sweepBalances(b.firstAllowed + page)
		}
		u.entry(u.payment(home, ""))(l)
		before := b.batch.Len()
		if b.saveBalances(); b.batch.Len()-before > 200 {
			t.Errorf("it wrote %d bytes for one payment", b.batch.Len()-before)
		}
		return ""
	})
}

func TestNoVolumeClosesWhileAnyBalanceDiffersFromItsHistory(t *testing.T) {
	t.Parallel()
	const checkpoints = 3
	for number := range checkpoints {
		u := newUpgrade(t, 1, checkpoints*checkpointAccounts-1)
		u.activate()
		s, slot := u.steady, number*checkpointAccounts+1
		volumes := len(s.Volumes())
		err := s.Apply(Position{Index: s.Applied().Index + 1}, func(l *ledger.Ledger) {
			l.Balances()[slot]-- // The sum stays right, so no statement would tell.
			l.Balances()[slot+1]++
			closeVolume(l)
		})
		if err == nil || !strings.Contains(err.Error(), "its history ends at") {
			t.Errorf("volume %d was closed over a wrong balance in slot %d: %v", volumes+1, slot, err)
		}
	}
}
