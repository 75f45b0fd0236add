package ledger

import (
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
)

// This file is home's side of a purse, before the switch.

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

func (p *purse) recall() certificate.SendHome {
	return certificate.SendHome{Home: p.account, Before: p.before, Number: p.number, Asked: p.asked, MayBeOld: p.mayBeOld}
}

// stampOfLevel1 returns the stamp that a request would have had after the switch. A home that was rolled back
// past the switch makes such requests, and the anchored purse that it has forgotten must obey them too.
func (l *Ledger) stampOfLevel1(p purse) uint64 {
	generation := certificate.HomeGenerationAt(l.charter, l.summary.Region, p.region, p.number)
	return certificate.FirstStamp(generation) + uint64(max(p.asked, 1))
}

// asksAgain leaves out a request that has been answered: a region that has forgotten so would honour
// it a second time. If it has forgotten nothing, and its keys were stolen, the answer may be a thief's.
func (v View) asksAgain(p purse, in *peer) bool {
	if p.mayBeOld {
		return in.vouching.forgotBelow <= p.number
	}
	mayBeForged := in.vouching.forgotBelow <= p.number && p.number < in.vouching.robbedBelow
	return p.recalled && (!v.isMet(p) || mayBeForged)
}

// isMet does not count an answer that rests on a homecoming which was never credited.
func (v View) isMet(p purse) bool {
	if p.behind == 0 {
		return p.answered
	}
	verdict, decided := v.Verdict(p.region, p.behind-1)
	return decided && !verdict.Refused()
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

// notePurseAtLevel1 gives a new purse the account's key history, since a thief may have opened it first.
func (l *Ledger) notePurseAtLevel1(account charter.AccountID, in *peer) {
	if l.home().FirstEpoch != 0 && !slices.Contains(l.view.Purses(account), in.Region) {
		l.tellKeyHistory(l.accounts.get(account), in)
	}
	last, _ := l.view.purse(account, in.Region)
	l.savePurse(purse{account: account, region: in.Region, level1Recall: level1Recall{asked: last.asked}})
}

func (l *Ledger) recallPurseAtLevel1(abroad purse, in *peer) {
	abroad.level1Recall = level1Recall{
		recalled: true, asked: max(l.now, abroad.asked+1), before: in.sizes[certificate.Exports], number: in.sizes[certificate.Controls],
	}
	l.savePurse(abroad)
	l.tell(in, abroad.recall())
}

func (l *Ledger) restatePurseAtLevel1(abroad purse, in *peer) {
	l.tellKeyHistory(l.accounts.get(abroad.account), in)
	l.tellPurse(l.accounts.get(abroad.account), in)
	l.restateStanding(abroad.account, in)
	if l.view.asksAgain(abroad, in) {
		l.tell(in, abroad.recall())
	}
}
