package ledger

import (
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
)

// This file is what home keeps of a recall from before the switch to level 2.

// A level1Recall is a request to send a purse home, and what is known of its answer.
type level1Recall struct {
	// recalled is set while the account's last word was to send the purse home. The
	// request is kept, since a new generation must ask again.
	recalled bool
	// answered is set once the purse's region is known to have honoured that request.
	answered bool
	// mayBeOld is set once a correction has shown a load or an answer that seems to follow the request.
	// After a rollback it may have come first, and only the purse's region can tell.
	mayBeOld bool
	// asked is the date of the last request. It outlasts that, so that the next has a later one whatever the clock says.
	asked          charter.Time
	before, number uint64
	behind         uint64 // the answer's [certificate.NothingLeft.Behind]
}

// stampOfLevel1 returns the stamp that a request would have had after the switch. A home that was rolled back
// past the switch makes such requests, and the anchored purse that it has forgotten must obey them too.
func (l *Ledger) stampOfLevel1(p purse) uint64 {
	generation := certificate.HomeGenerationAt(l.charter, l.summary.Region, p.region, p.number)
	return certificate.FirstStamp(generation) + uint64(max(p.asked, 1))
}

// noteAnswer takes one more than the number of a request that a purse's region has honoured.
func (l *Ledger) noteAnswer(from *peer, account charter.AccountID, honoured, behind uint64) {
	abroad, _ := l.view.purse(account, from.Region)
	if abroad.recalled && abroad.number+1 == honoured && (!abroad.answered || abroad.behind != 0) {
		abroad.answered = true
		abroad.behind = behind
		l.savePurse(abroad)
	}
}

// correctAnswer is noteAnswer for a forgotten homecoming, which may be of another request with that number.
func (l *Ledger) correctAnswer(from *peer, account charter.AccountID, honoured uint64) {
	abroad, _ := l.view.purse(account, from.Region)
	if abroad.recalled && abroad.number+1 == honoured && !abroad.answered {
		abroad.mayBeOld = true
		l.savePurse(abroad)
	}
	l.noteAnswer(from, account, honoured, 0)
}
