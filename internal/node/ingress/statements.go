package ingress

import (
	"fmt"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/replica"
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

// ErrTooManyStatements means that a statement's author is over its rate limit, whether or
// not the statement is sound. It is not waited for, since whoever brought it may be an honest
// third region with cargo behind it.
var ErrTooManyStatements = fmt.Errorf("%w: that region has made too many statements lately", replica.ErrBusy)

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

// isOver reads only a notice's first bytes, and charges nobody. It reports whether allow
// would refuse the notice, so that it need not be parsed and verified first.
func (l *statementLimits) isOver(now time.Time, notice []byte) bool {
	by, isStatement := authorOf(notice)
	l.mu.Lock()
	defer l.mu.Unlock()
	return isStatement && l.byAuthor[by] != nil && l.byAuthor[by].TokensAt(now) < float64(costOf(notice))
}

// allow charges a statement's author. The notice must have been verified and
// found to be news, or anyone could spend that author's allowance.
func (l *statementLimits) allow(now time.Time, notice []byte) bool {
	by, isStatement := authorOf(notice)
	if !isStatement {
		return true
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.byAuthor == nil {
		l.byAuthor = make(map[author]*rate.Limiter)
	}
	if l.byAuthor[by] == nil {
		l.byAuthor[by] = rate.NewLimiter(statementBytesPerSecond, statementBurstBytes)
	}
	return l.byAuthor[by].AllowN(now, costOf(notice))
}

func authorOf(notice []byte) (by author, isStatement bool) {
	region, epoch, err := certificate.PeekNotice(notice)
	return author{region, epoch}, err == nil
}

func costOf(statement []byte) int { return max(len(statement), leastStatementBytes) }
