package api

import (
	"context"
	"net/http"
	"runtime"
	"strings"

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
)

// identify returns the pass that the request bears, if the route wants one.
// What its key may do is asked afresh each time, so revoking it is immediate.
func (s *Server) identify(ctx context.Context, header string, need access) (client.Pass, error) {
	if need == anyone || need == optional && header == "" {
		return client.Pass{}, nil
	}
	scheme, text, _ := strings.Cut(header, " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return client.Pass{}, refuse(client.CodeNoPass, "this needs a pass").
			hint("send Authorization: Bearer KEY.UNTIL.SIGNATURE")
	}
	pass, err := s.openPass(ctx, text)
	if err != nil {
		return client.Pass{}, err
	}
	if err := s.checkTime(pass); err != nil {
		return client.Pass{}, err
	}
	return pass, need.judge(s.region(), pass.Key)
}

// authorization returns a request's header of that name. A member's read may have its
// pass in the URL instead, which spares a page at another origin the CORS preflight.
// A URL is more often logged than a header is, so officers' routes do not allow it.
func authorization(r *http.Request, need access) string {
	header := r.Header.Get("Authorization")
	if header != "" || need > member || r.Method != http.MethodGet {
		return header
	}
	if pass := queryOf(r, "pass"); pass != "" {
		return "Bearer " + pass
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

// openPass makes a read with a new pass wait its turn as a stranger, before any
// work is spent on it. Otherwise a crowd of readers would fill the cores with
// checking passes for reads that then wait until nobody wants them.
func (s *Server) openPass(ctx context.Context, text string) (client.Pass, error) {
	pass, err := s.passes.read(text)
	if err != nil {
		return client.Pass{}, refuse(client.CodeBadPass, "%v", err)
	}
	if !pass.opened {
		err = s.openInTurn(ctx, pass)
	}
	if err != nil {
		return client.Pass{}, err
	}
	if !pass.genuine {
		return client.Pass{}, refuse(client.CodeBadPass, "%v", client.ErrPassUnsigned)
	}
	return pass.Pass, nil
}

// openInTurn lets the scans that came on one beat share a check. Other reads' passes are not
// offered, since a stranger could have payers spend their turns on any number of those.
func (s *Server) openInTurn(ctx context.Context, pass *shownPass) error {
	if callerOf(ctx).class != schedule.Payment {
		return s.work(ctx, func() error {
			s.passes.openAll([]*shownPass{pass})
			return nil
		})
	}
	s.passes.offer(pass)
	defer s.passes.withdraw(pass)
	runtime.Gosched()
	return s.work(ctx, func() error {
		s.passes.open(pass)
		return nil
	})
}

// A caller is whoever made a request. Only that request's goroutine may use it.
type caller struct {
	host fair.Host
	pass client.Pass // zero until a good one is found
	// office is what the region must confirm that the pass's key holds, or anyone.
	office access

	// class is that of its turns at a core, and core the one that it holds now.
	class     schedule.Class
	core      *schedule.Turn
	keepsCore bool

	// since is from before the request read anything, and hasRead is set while what it read awaits a second.
	since   node.Standing
	hasRead bool
}

type callerKey struct{}

func callerOf(ctx context.Context) *caller {
	if who, ok := ctx.Value(callerKey{}).(*caller); ok {
		return who
	}
	return &caller{class: schedule.Read}
}

// bearer returns the key that identify found, or the zero key.
func bearer(ctx context.Context) charter.Key { return callerOf(ctx).pass.Key }
