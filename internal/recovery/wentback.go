package recovery

import (
	"cmp"
	"maps"
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
)

// An export that the restored books lack, and whose source has had no outcome, goes back to its payer. Most never arrived.
// But the lost history may have credited one, and no books say so any more: only its payee knows, so she must be asked.

// WentBack is what a loss of history has sent back, or will, of the payments and refunds to one account.
type WentBack struct {
	Payee  charter.AccountID `json:"payee"`
	Count  int               `json:"count"`
	Amount charter.Amount    `json:"amount"`
	// First are the oldest few from each region in turn, since those are the likeliest to have arrived.
	First []Payment `json:"first"`
}

// A Payment is one that went back. Its payer is a purse's home, if it was a purse.
type Payment struct {
	Payer  charter.Address `json:"payer"`
	Amount charter.Amount  `json:"amount"`
}

// paymentsShown keeps the list small after a split of weeks.
const paymentsShown = 5

// A returns gathers them, as a peer's exports go by.
type returns struct {
	byPayee map[charter.AccountID]*WentBack
	// stranded are the exports that the outcomes with one page have refused as such since the loss.
	page     *page
	stranded certificate.Intervals
}

// note is for an export that a peer's page lists, and the region's own books have not credited.
func (r *returns) note(in *page, sent *certificate.Entry, forgotBelow uint64) {
	isOwnMoney := isLoad(sent.Purpose) || sent.Purpose == certificate.Homecoming
	if isOwnMoney || sent.Index >= forgotBelow || sent.State == certificate.Paid {
		return
	}
	if sent.State == certificate.Returned {
		if in != r.page {
			r.page, r.stranded = in, in.strandedSince(forgotBelow)
		}
		if !r.stranded.Contains(sent.Index) {
			return
		}
	}
	total := r.byPayee[sent.Payee]
	if total == nil {
		total = &WentBack{Payee: sent.Payee}
		r.byPayee[sent.Payee] = total
	}
	total.Count++
	total.Amount = min(total.Amount+sent.Amount, charter.MaxAmount)
	if len(total.First) < paymentsShown {
		payer := cmp.Or(sent.Home, charter.Address{Region: in.Region, Account: sent.Payer})
		total.First = append(total.First, Payment{payer, sent.Amount})
	}
}

// strandedSince checks no signature, since nothing is booked on its word.
func (p *page) strandedSince(control uint64) (stranded certificate.Intervals) {
	var slice certificate.Slice
	for _, raw := range p.slices {
		header, _ := certificate.Peek(raw)
		if header.Checkpoint.Stream.Kind != certificate.Controls || header.Records.First < control || certificate.Reopen(raw, &slice) != nil {
			continue
		}
		for _, record := range slice.Controls() {
			outcome, _ := record.(certificate.Outcome)
			for _, run := range outcome.Runs {
				if run.Verdict == certificate.Stranded {
					stranded.Add(certificate.Interval{First: run.First, End: run.First + run.Count})
				}
			}
		}
	}
	return stranded
}

// list puts the largest first.
func (r *returns) list() (all []WentBack) {
	for total := range maps.Values(r.byPayee) {
		all = append(all, *total)
	}
	slices.SortFunc(all, func(a, b WentBack) int { return cmp.Or(cmp.Compare(b.Amount, a.Amount), cmp.Compare(a.Payee, b.Payee)) })
	return all
}
