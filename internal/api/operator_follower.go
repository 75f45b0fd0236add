package api

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"

	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/backup"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/httpd"
	"kestrelsound.coop/islandline/internal/replica"
)

// maxBaseRequest has room to describe 4 TiB of volumes.
const maxBaseRequest = 16 << 20

// maxGrant has room for 30 backup keys, of 2 KB each.
const maxGrant = 64 << 10

func (s *operatorAPI) addFollowerRoutes() {
	serve(s.Server, route{pattern: "GET /v1/copied", name: "copied", summary: "Ask whether all that was acknowledged has reached the backup follower"},
		func(ctx context.Context, _ *struct{}) (client.Copied, error) { return s.node.AwaitCopied(ctx) })
	allowing := s.operating("POST /v1/backup/follower", "allowFollower", "Say which key follows the log and to whom that is encrypted, or give the follower up")
	allowing.maxBody = maxGrant
	serve(s.Server, allowing, s.allowFollower)
	serve(s.Server, s.operating("POST /v1/backup/made", "noteBackup", "Say that a backup has just been made"),
		func(ctx context.Context, _ *struct{}) (done, error) { return done{}, s.node.NoteBackup(ctx) })
	serve(s.Server, s.operating("POST /v1/backup/accept", "acceptContradiction", "Certify again, without what only the follower holds"), s.acceptContradiction)

	s.handle(route{pattern: "POST /v1/follower/grant", name: "exchangeGrant", summary: "Show the follower's sealed grant, and fetch the newest",
		access: member, takes: binaryType, gives: binaryType}, s.exchangeGrant)
	s.handle(route{pattern: "POST /v1/follower/log", name: "followLog", summary: "Fetch the follower's next entries, encrypted",
		access: member, takes: binaryType, gives: binaryType}, forFollower(s, smallBody, s.feedLog))
	s.handle(route{pattern: "POST /v1/follower/base", name: "followBase", summary: "Stream the follower a new base, encrypted",
		access: member, streams: true, takes: binaryType, gives: binaryType}, forFollower(s, maxBaseRequest, s.feedBase))
	s.handle(route{pattern: "POST /v1/follower/contradiction", name: "contradict", summary: "Report that the region has denied an entry which the follower holds",
		access: member, takes: binaryType, gives: done{}}, forFollower(s, smallBody, s.contradict))
}

// forFollower admits only the key that may follow the log, and reads its request.
func forFollower[Request any](s *operatorAPI, maxBytes int64, answer func(context.Context, http.ResponseWriter, Request) error) handler {
	return func(ctx context.Context, w http.ResponseWriter, r *http.Request) error {
		if !s.node.IsFollower(bearer(ctx)) {
			return s.refuseStranger(ctx, w, r)
		}
		httpd.Exempt(ctx)
		body, err := s.readBody(w, r, maxBytes)
		if err != nil {
			return err
		}
		var request Request
		if err := json.Unmarshal(body, &request); err != nil {
			return refuse(client.CodeMalformed, "that is not a follower's request: %v", err)
		}
		return answer(ctx, w, request)
	}
}

// refuseStranger first lets it show that the region has gone back, as to before it was the follower.
func (s *operatorAPI) refuseStranger(ctx context.Context, w http.ResponseWriter, r *http.Request) error {
	var asked backup.Request
	if body, err := s.readBody(w, r, smallBody); err == nil && json.Unmarshal(body, &asked) == nil {
		if err := s.node.HeedStranger(ctx, asked); err != nil {
			return err
		}
	}
	return s.notFollower()
}

func (s *operatorAPI) notFollower() error {
	return refuse(client.CodeForbidden, "this key is not the backup follower of %s, or the nodes have no backup key to encrypt its copy to", s.region().Name).
		hint(`an operator runs "islandline backup allow"`)
}

// exchangeGrant checks the key last, since the grant may be what allows it.
func (s *operatorAPI) exchangeGrant(ctx context.Context, w http.ResponseWriter, r *http.Request) error {
	kept, err := s.readBody(w, r, maxGrant+smallBody)
	if err != nil {
		return err
	}
	newest, err := s.node.ExchangeGrant(ctx, bearer(ctx), kept)
	if err != nil {
		return err
	} else if !s.node.IsFollower(bearer(ctx)) {
		return s.notFollower()
	}
	w.Header()["Content-Type"] = binaryHeader
	_, _ = w.Write(newest) // The follower asks again.
	return nil
}

func (s *operatorAPI) feedLog(ctx context.Context, w http.ResponseWriter, asked backup.Request) error {
	w.Header()["Content-Type"] = binaryHeader
	return s.node.FeedLog(ctx, w, asked)
}

func (s *operatorAPI) feedBase(ctx context.Context, w http.ResponseWriter, asked backup.Request) error {
	s.log.Info("the backup follower is taking a base", "files_held", len(asked.Held))
	return s.stream(ctx, w, func(out io.Writer) error { return s.node.FeedBase(ctx, out, asked) })
}

func (s *operatorAPI) contradict(ctx context.Context, w http.ResponseWriter, entry consensus.Cursor) error {
	if err := s.node.Contradict(ctx, entry); err != nil {
		return err
	}
	return writeJSON(w, done{})
}

func (s *operatorAPI) allowFollower(ctx context.Context, in *struct{ Body client.FollowerGrant }) (done, error) {
	if err := s.node.AllowFollower(ctx, in.Body); errors.Is(err, replica.ErrBusy) || errors.Is(err, replica.ErrUnknown) {
		return done{}, err
	} else if err != nil {
		return done{}, refuse(client.CodeCannot, "%v", err)
	}
	s.log.Warn("an operator named the backup follower", "follower", in.Body.Follower, "key", bearer(ctx))
	return done{}, nil
}

func (s *operatorAPI) acceptContradiction(ctx context.Context, _ *struct{}) (done, error) {
	if err := s.node.AcceptContradiction(ctx); err != nil {
		return done{}, refuse(client.CodeCannot, "%v", err)
	}
	s.log.Warn("an operator accepted the loss of what only the backup follower holds", "key", bearer(ctx))
	return done{}, nil
}
