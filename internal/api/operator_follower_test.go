package api_test

import (
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/backup"
)

func grantTo(t *testing.T, follower *charter.Secret) client.FollowerGrant {
	key := must(backup.ParseKey(must(backup.NewKey())(t)))(t)
	return client.FollowerGrant{Number: 1, Follower: follower.Key(), Recipients: key.Recipients().String()}
}

func TestAFollowersKeyCanOnlyFollowAndOnlyWhileAnOperatorAllowsIt(t *testing.T) {
	r, secret := start(t), charter.NewSecret()
	network, request := r.Any().Charter().Network, []byte("{}")
	operator, follower := r.operator.Pin(0), r.client.As(secret).Pin(0)
	grant := grantTo(t, secret)
	allow := func(grant client.FollowerGrant, by *charter.Secret, region charter.RegionID) (any, error) {
		return nil, operator.AllowFollower(r.ctx, grant.Sign(by, network, region))
	}

	refused(allow(grant, secret, r.ID))(t, client.CodeCannot)
	refused(allow(grant, r.officers.Operator, r.ID+1))(t, client.CodeCannot)
	refused(allow(client.FollowerGrant{Number: 1, Follower: secret.Key()}, r.officers.Operator, r.ID))(t, client.CodeCannot)
	refused(allow(grantTo(t, r.officers.Operator), r.officers.Operator, r.ID))(t, client.CodeCannot)
	refused(follower.FollowLog(r.ctx, request))(t, client.CodeForbidden)
	if answer := must(follower.Copied(r.ctx))(t); answer.Following || answer.Copied {
		t.Errorf("with no follower: %+v", answer)
	}

	must(allow(grant, r.officers.Operator, r.ID))(t)
	must(follower.FollowLog(r.ctx, request))(t)
	if answer := must(follower.Copied(r.ctx))(t); !answer.Following || answer.Copied {
		t.Errorf("with a follower that holds nothing: %+v", answer)
	}
	refused(follower.Backup(r.ctx))(t, client.CodeForbidden)
	refused(0, follower.NoteBackup(r.ctx))(t, client.CodeForbidden)
	refused(0, follower.AcceptContradiction(r.ctx))(t, client.CodeForbidden)
	if must(follower.Status(r.ctx))(t).Full {
		t.Error("the follower is shown the full status")
	}
	refused(r.as(alice).FollowLog(r.ctx, request))(t, client.CodeForbidden)
	refused(r.as(alice).FollowBase(r.ctx, request))(t, client.CodeForbidden)
	refused(0, r.as(alice).Contradict(r.ctx, request))(t, client.CodeForbidden)

	must(allow(client.FollowerGrant{Number: 2}, r.officers.Operator, r.ID))(t)
	refused(allow(grant, r.officers.Operator, r.ID))(t, client.CodeCannot)
	refused(follower.FollowLog(r.ctx, request))(t, client.CodeForbidden)
}
