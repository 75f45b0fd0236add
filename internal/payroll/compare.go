package payroll

import (
	"regexp"
	"slices"
	"strings"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/sheet"
	"kestrelsound.coop/islandline/order"
)

var (
	// unseen and punctuation match what a spreadsheet or a typist changes unawares: Ann's and Ann’s, 0123 and 123, 2031-05 and 2031/5.
	unseen      = regexp.MustCompile(`\p{Cf}`)
	punctuation = regexp.MustCompile(`([\pP ]+|^)(0*(\d))?`)
)

// sameRow returns what two rows share if they are one payment.
func sameRow(p payment) payment {
	p.memo = plainMemo(p.memo)
	return p
}

func plainMemo(memo string) string {
	words := sheet.PlainWords(unseen.ReplaceAllString(memo, ""))
	return strings.TrimSpace(punctuation.ReplaceAllString(words, " $3"))
}

// ShareARow reports whether two of an account's orders have a payment in common.
func ShareARow(a, b order.Body, here charter.RegionID) bool {
	rows := map[payment]bool{}
	for _, row := range paymentsOf(a, here) {
		rows[sameRow(row)] = true
	}
	return slices.ContainsFunc(paymentsOf(b, here), func(row payment) bool { return rows[sameRow(row)] })
}

func paymentsOf(body order.Body, here charter.RegionID) (payments []payment) {
	switch body := body.(type) {
	case order.Pay:
		payments = append(payments, payment{body.To, body.Amount, body.Memo})
	case order.PayMany:
		for _, share := range body.Shares {
			payments = append(payments, payment{charter.Address{Region: here, Account: share.To}, share.Amount, share.Memo})
		}
	}
	return payments
}

// A wording is a memo as it is compared. A payroll's rows often share one, and it is worked out once.
type wording struct {
	plain      string
	label      string // what withPeriod may have added
	unlabelled string
	periods    []period
}

type wordings map[string]*wording

func (known wordings) of(memo string) *wording {
	if known[memo] == nil {
		label := periodLabel.FindString(memo)
		rest := strings.TrimSuffix(memo, label)
		w := &wording{unlabelled: plainMemo(rest), periods: periodsIn(rest)}
		if w.plain = w.unlabelled; label != "" {
			w.plain, w.label, w.periods = plainMemo(memo), plainMemo(label), append(w.periods, periodsIn(label)...)
		}
		known[memo] = w
	}
	return known[memo]
}

// datingOf gives an earlier payroll a label only if all of its memos end in the same one.
func (known wordings) datingOf(run *earlierRun) dating {
	label := known.of(run.memos[0]).label
	memos := make([]*wording, len(run.memos))
	for i, memo := range run.memos {
		if memos[i] = known.of(memo); memos[i].label != label {
			label = ""
		}
	}
	return datingOf(label, memos)
}
