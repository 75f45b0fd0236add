package certificate

import (
	"slices"
	"sort"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/wire"
)

// MaxJudged bounds the exports that one outcome decides. The source settles them in
// one step, while its payments wait, and to settle an export is ten times the work
// of importing it.
const MaxJudged = 512

// MaxRuns lets each of those have a verdict of its own.
const MaxRuns = MaxJudged

// An Outcome is the destination's decision on some exports of the reverse
// stream. Each index appears in exactly one outcome record, ever.
type Outcome struct {
	// Judged is the export stream as the destination saw it. A source that
	// never had that root has forked, and must not act on the runs.
	Judged Head
	// Runs are ascending, disjoint, and below Judged.Size.
	Runs []Run
	// Purses are those of the payees that are travel purses. A restore may make the
	// destination forget their numbers, and it must still know whom to credit.
	Purses []PurseNumber
}

// A PurseNumber says whose travel purse an account is.
type PurseNumber struct {
	Account charter.AccountID
	Home    charter.Address
	Anchor  charter.Anchor
}

func (o Outcome) anchored() bool {
	return slices.ContainsFunc(o.Purses, func(p PurseNumber) bool { return !p.Anchor.IsZero() })
}

// A Run is consecutive exports that had the same verdict.
type Run struct {
	First, Count uint64
	Verdict      Verdict
}

// A Verdict is Imported, or the reason for a refusal.
type Verdict uint8

const (
	// Imported means that the export was credited.
	Imported Verdict = iota
	// Cancelled means that the payer's cancel request arrived first.
	Cancelled
	// UnknownPayee means that the destination has no such account.
	UnknownPayee
	// ClosedPayee means that the account was closed.
	ClosedPayee
	// TooLate means that the export arrived after its deliver-by time.
	TooLate
	// Overflow means that the destination could not hold the amount, or had no room for
	// another purse, or for the export to wait, or lost the export while it waited.
	Overflow
	// Recalled means that the purse it was to load had been sent home.
	Recalled
	// Stranded means that its generation was closed before it was decided.
	Stranded
	// NoKey means that the purse it was to load had revoked every key that could spend it.
	NoKey
	// AlreadyPaid means that the same member had paid its sale from another account.
	AlreadyPaid
	// AlreadyRefunded means that with earlier refunds it would have exceeded its payment, or that the payment had gone back.
	AlreadyRefunded
)

// Refused reports whether the verdict entitles the payer to a refund.
func (v Verdict) Refused() bool { return v != Imported }

// String returns the verdict's stable code.
func (v Verdict) String() string {
	if v > AlreadyRefunded {
		return "unknown"
	}
	return [...]string{"imported", "cancelled", "unknown_payee", "closed_payee", "too_late", "overflow", "recalled", "stranded", "no_key", "already_paid", "already_refunded"}[v]
}

// Add records the verdict on an index above all those added before.
func (o *Outcome) Add(index uint64, verdict Verdict) {
	if len(o.Runs) > 0 {
		if last := &o.Runs[len(o.Runs)-1]; last.Verdict == verdict && last.First+last.Count == index {
			last.Count++
			return
		}
	}
	o.Runs = append(o.Runs, Run{index, 1, verdict})
}

// VerdictOn returns the verdict on an index, if this outcome gives one.
func (o Outcome) VerdictOn(index uint64) (Verdict, bool) {
	i := sort.Search(len(o.Runs), func(i int) bool { return index < o.Runs[i].First+o.Runs[i].Count })
	if i == len(o.Runs) || index < o.Runs[i].First {
		return 0, false
	}
	return o.Runs[i].Verdict, true
}

// AppendLeaf implements [Control]. Each run is placed by its gap from the one
// before, so overlapping runs cannot be written down.
func (o Outcome) AppendLeaf(b []byte) []byte {
	tag := byte(outcomeTag)
	if o.anchored() {
		tag = outcomeWithAnchorsTag
	} else if len(o.Purses) > 0 {
		tag = outcomeWithPursesTag
	}
	b = appendNumbers(o.Judged.append(append(b, tag)), uint64(len(o.Runs)))
	var end uint64
	for _, run := range o.Runs {
		b = appendNumbers(b, run.First-end, run.Count, uint64(run.Verdict))
		end = run.First + run.Count
	}
	if len(o.Purses) > 0 {
		b = appendNumbers(b, uint64(len(o.Purses)))
	}
	for _, purse := range o.Purses {
		b = appendAddress(appendNumbers(b, uint64(purse.Account)), purse.Home)
		if tag == outcomeWithAnchorsTag {
			b = append(b, purse.Anchor[:]...)
		}
	}
	return b
}

func readOutcomeWithPurses(r *wire.Reader, anchored bool) Outcome {
	o := readOutcome(r)
	for range r.Count(MaxJudged) {
		purse := PurseNumber{Account: readAccount(r), Home: readAddress(r)}
		if anchored {
			purse.Anchor = readAnchor(r)
		}
		o.Purses = append(o.Purses, purse)
	}
	if len(o.Purses) == 0 || anchored != o.anchored() {
		r.Fail("an empty list of purses or of anchors")
	}
	return o
}

func readOutcome(r *wire.Reader) Outcome {
	o := Outcome{Judged: readHead(r), Runs: make([]Run, r.Count(MaxRuns))}
	if len(o.Runs) == 0 {
		r.Fail("an outcome of nothing")
	}
	var end, judged uint64
	for i := range o.Runs {
		run := Run{end + readIndex(r), readIndex(r), Verdict(readAtMost(r, uint64(AlreadyRefunded), "a verdict"))}
		o.Runs[i], end = run, run.First+run.Count
		if run.Count == 0 || end > o.Judged.Size {
			r.Fail("a run that is empty, or beyond the stream judged")
			break
		}
		judged += run.Count
		if judged > MaxJudged {
			r.Fail("an outcome of more than %d exports", MaxJudged)
			break
		}
	}
	return o
}
