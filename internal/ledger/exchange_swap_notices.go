package ledger

import (
	"errors"
	"hash/crc32"
	"slices"

	"kestrelsound.coop/islandline/charter"
)

// ErrSwapForgotten rejects a swap of this region's present nodes that they have signed, and its log has not decided.
var ErrSwapForgotten = errors.New("this region's nodes have signed a swap that its books do not know")

// CheckSwap returns the charter that a region would have with a signed swap.
func CheckSwap(held *charter.Charter, home charter.RegionID, raw []byte) (*charter.Charter, error) {
	swapped, err := held.Swap(raw)
	if err == nil && held.Region(home) != nil && swapped.Region(home).Epoch != held.Region(home).Epoch {
		return nil, ErrSwapForgotten
	}
	return swapped, err
}

// IsRivalSwap reports whether an error shows that a region has forked, or that three of its keys are stolen.
func IsRivalSwap(err error) bool {
	return errors.Is(err, charter.ErrRivalSwap) || errors.Is(err, ErrSwapForgotten)
}

func (l *Ledger) takeSwap(raw []byte) (fresh bool, err error) {
	swapped, err := CheckSwap(l.charter, l.summary.Region, raw)
	if errors.Is(err, charter.ErrAlreadySwapped) {
		return false, nil
	}
	swap, _ := charter.ReadSwap(raw) // It is used only if CheckSwap has read it.
	if IsRivalSwap(err) && l.view.LacksRivalSwap(l.charter, swap) {
		l.put(rivalSwapTable, key(uint64(swap.Region)), &swapRow{raw})
	}
	if err != nil {
		return false, err
	}
	notice := Notice{Kind: Swap, Region: swap.Region, Epoch: swap.Epoch, Digest: DigestOf(swap), Raw: raw}
	l.put(noticeTable, notice.key(), &notice)
	l.followSwap(swapped, swap.Region)
	return true, nil
}

// Recall gives books that are being restored the amendments that they lack, through amend, and their own region's
// signed swaps. Each swap is taken as early as it can be, so that the books know it for one of their own.
//
// What an amendment crossed is decided again only after the last. The lost log may also have had swaps that were never
// signed, and so have decided otherwise than these books would. What it signed then must come first.
func (l *Ledger) Recall(swaps, amendments [][]byte, amend func(*Ledger, []byte) error) error {
	l.exchange.recalling = true
	defer func() { l.exchange.recalling = false }()
	recallSwaps := func() {
		for _, swap := range swaps {
			_ = l.RecallSwap(swap) // It may be held, or wait for an amendment. The books' own word stands against a rival.
		}
	}
	recallSwaps()
	for _, amendment := range amendments {
		if err := amend(l, amendment); err != nil {
			return err
		}
		recallSwaps()
	}
	if was := l.home(); was != nil {
		l.decideCrossed()
		l.followEpoch(was)
	}
	return nil
}

// RecallSwap is ApplyNotice for books that are being restored, which take their nodes' word for a swap that they forgot.
func (l *Ledger) RecallSwap(raw []byte) error {
	if _, err := CheckSwap(l.charter, l.summary.Region, raw); errors.Is(err, ErrSwapForgotten) {
		swap, _ := charter.ReadSwap(raw) // CheckSwap has read it.
		if err := l.decideSwap(swap); err != nil {
			return err
		}
	}
	_, err := l.takeSwap(raw)
	return err
}

// RivalSwaps returns the signed swaps that contradict a charter, one for each region whose nodes the trustees have not named since.
func (v View) RivalSwaps(held *charter.Charter) (rivals []charter.Swap) {
	for row := range rows[swapRow](v, rivalSwapTable, nil, nil) {
		if swap := row.swap(); stands(held, swap) {
			rivals = append(rivals, swap)
		}
	}
	return rivals
}

// LacksRivalSwap reports whether a rival would add to [View.RivalSwaps].
func (v View) LacksRivalSwap(held *charter.Charter, rival charter.Swap) bool {
	return stands(held, rival) && !slices.ContainsFunc(v.RivalSwaps(held), func(s charter.Swap) bool { return s.Region == rival.Region })
}

func stands(held *charter.Charter, swap charter.Swap) bool {
	return swap.Epoch > held.Named().Region(swap.Region).Epoch
}

// Swaps returns all regions' signed swaps, in an order in which they apply.
func (v View) Swaps() []Notice {
	return slices.Collect(rows[Notice](v, noticeTable, key(uint64(Amendment), 1), key(uint64(Statement))))
}

// withSwaps adds the swaps that the books hold to the charter that their amendments make.
func (v View) withSwaps(c *charter.Charter) *charter.Charter {
	check := func(swapped *charter.Charter, err error) {
		if err != nil {
			broken("a swap held: %v", err)
		}
		c = swapped
	}
	for _, swap := range v.OwnSwaps() {
		check(c.AssumeSwap(swap))
	}
	for _, notice := range v.Swaps() {
		check(c.Swap(notice.Raw))
	}
	return c
}

// DigestOf returns the [Notice.Digest] of a swap, whoever has signed it.
func DigestOf(swap charter.Swap) uint32 { return crc32.ChecksumIEEE(swap.Draft()) }
