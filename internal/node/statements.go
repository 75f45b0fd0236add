package node

import (
	"fmt"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
)

// Every statement takes the payments' lane in every region that hears it, and a
// captured region can sign them without end. So each author has a rate limit.
const (
	// statementBytesPerSecond is 16 times what an honest region spends on its own.
	statementBytesPerSecond = 16 << 10
	statementBurstBytes     = 2 * certificate.MaxNoticeBytes
	// leastStatementBytes holds small ones to four a second.
	leastStatementBytes = statementBytesPerSecond / 4
)

// ErrTooManyStatements means that a statement was sound, but its author is over
// its rate limit. It is not waited for, since whoever brought it may be an honest
// third region with cargo behind it.
var ErrTooManyStatements = fmt.Errorf("%w: that region has made too many statements lately", ErrBusy)

// statementLimits has a limit for each epoch of a region's keys, so that what a
// thief signed does not hold up the keys that replace his.
type statementLimits struct {
	mu       sync.Mutex
	byAuthor map[author]*rate.Limiter
}

type author struct {
	region charter.RegionID
	epoch  uint32
}

// allow charges a statement's author. The notice must have been verified and
// found to be news, or anyone could spend that author's allowance.
func (l *statementLimits) allow(now time.Time, notice []byte) bool {
	note, _ := certificate.ReopenNotice(notice)
	statement, isStatement := note.(*certificate.Statement)
	if !isStatement {
		return true
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.byAuthor == nil {
		l.byAuthor = make(map[author]*rate.Limiter)
	}
	by := author{statement.Region, statement.Epoch}
	if l.byAuthor[by] == nil {
		l.byAuthor[by] = rate.NewLimiter(statementBytesPerSecond, statementBurstBytes)
	}
	return l.byAuthor[by].AllowN(now, max(len(notice), leastStatementBytes))
}
