package api

import (
	"context"
	"net/http"
	"strings"

	"github.com/danielgtaylor/huma/v2/queryparam"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/limit/fair"
	"kestrelsound.coop/islandline/internal/limit/schedule"
	"kestrelsound.coop/islandline/internal/node"
)

// An access says who may use a route.
type access int

const (
	anyone    access = iota // a pass is ignored
	optional                // a pass, if there is one, must be good
	member                  // any good pass: the route asks the ledger what its key may read
	overseer                // the pass of one of the region's operators or treasurers
	operator                // the pass of one of the region's operators
	treasurer               // the pass of one of the region's treasurers
	approver                // the pass of one of the region's treasurers or registrars
	officer                 // the pass of any of the region's officers
)

// identify returns the pass that the request bears, if the route wants one.
// What its key may do is asked afresh each time, so revoking it is immediate.
func (s *Server) identify(ctx context.Context, header string, need access) (client.Pass, error) {
	shown, err := s.readPass(header, need)
	if err == nil {
		err = s.openInTurn(ctx, shown)
	}
	if err != nil {
		return client.Pass{}, err
	}
	return s.judgePass(shown, need)
}

// readPass returns nil if the request may do without one, and does.
func (s *Server) readPass(header string, need access) (*shownPass, error) {
	if need == anyone || need == optional && header == "" {
		return nil, nil
	}
	scheme, text, _ := strings.Cut(header, " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return nil, refuse(client.CodeNoPass, "this needs a pass").
			hint("send Authorization: Bearer KEY.UNTIL.SIGNATURE")
	}
	shown, err := s.passes.read(text)
	if err != nil {
		return nil, refuse(client.CodeBadPass, "%v", err)
	}
	return shown, nil
}

// judgePass comes once what readPass returned has been opened.
func (s *Server) judgePass(shown *shownPass, need access) (client.Pass, error) {
	if shown == nil {
		return client.Pass{}, nil
	}
	if !shown.genuine {
		return client.Pass{}, refuse(client.CodeBadPass, "%v", client.ErrPassUnsigned)
	}
	if err := s.checkTime(shown.Pass); err != nil {
		return client.Pass{}, err
	}
	return shown.Pass, s.judgeOffice(need, s.region(), shown.Key)
}

// authorization returns a request's header of that name. A member's read may have its
// pass in the URL instead, which spares a page at another origin the CORS preflight.
// A URL is more often logged than a header is, so officers' routes do not allow it.
func authorization(r *http.Request, need access) string {
	header := r.Header.Get("Authorization")
	if need > member || r.Method != http.MethodGet {
		return header
	}
	return orPassIn(r.URL.RawQuery, header)
}

// orPassIn returns an Authorization header, or for want of one what a query puts in its place.
func orPassIn(query, header string) string {
	if header != "" {
		return header
	}
	if pass := queryparam.Get(query, "pass"); pass != "" {
		return passPrefix + pass
	}
	return ""
}

// checkTime calls a pass expired if it ends too late as well, since the remedy is
// the same: the region's time may be earlier than its signer thought.
func (s *Server) checkTime(pass client.Pass) error {
	now := s.node.Now()
	var untimely *problem
	switch {
	case pass.Until < now:
		untimely = refuse(client.CodePassExpired, "by the region's time the pass has expired")
	case pass.Until-now > charter.Time(client.MaxPassLife.Milliseconds()):
		untimely = refuse(client.CodePassExpired, "by the region's time the pass would last for more than a day")
	default:
		return nil
	}
	untimely.Time = now
	return untimely.hint("sign another that ends within a day after the time given here")
}

// openInTurn makes a read with a new pass wait its turn as a stranger, before any
// work is spent on it. Otherwise a crowd of readers would fill the cores with
// checking passes for reads that then wait until nobody wants them.
func (s *Server) openInTurn(ctx context.Context, pass *shownPass) error {
	if !pass.isUnopened() {
		return nil
	}
	return s.work(ctx, func() error {
		s.passes.open(pass)
		return nil
	})
}

// A caller is whoever made a request. Only one goroutine at a time may use it.
type caller struct {
	host fair.Host
	pass client.Pass // zero until a good one is found
	// office is what the region must confirm that the pass's key holds, or anyone.
	office access
	// isStaff is set once its pass is an officer's, and until then if its connection knocked.
	isStaff bool

	// class is that of its turns at a core, and core the one that it holds now.
	class     schedule.Class
	core      *schedule.Turn
	keepsCore bool
	// inCompany is set while it shares a goroutine with others. That holds its turn for it, and must
	// not be kept waiting: see errWouldWait.
	inCompany bool
	// lent is the turn that its company holds for it alone, and from which it may stand aside.
	lent *schedule.Turn

	// since is from before the request read anything, and hasRead is set while what it read awaits a second.
	since   node.Standing
	hasRead bool
}

type callerKey struct{}

// An asker is a context that names a caller, and shares its deadline with others.
type asker struct {
	context.Context
	caller
}

func (a *asker) Value(key any) any {
	if key == (callerKey{}) {
		return &a.caller
	}
	return a.Context.Value(key)
}

func callerOf(ctx context.Context) *caller {
	if who, ok := ctx.Value(callerKey{}).(*caller); ok {
		return who
	}
	return &caller{class: schedule.Read}
}

// bearer returns the key that identify found, or the zero key.
func bearer(ctx context.Context) charter.Key { return callerOf(ctx).pass.Key }
