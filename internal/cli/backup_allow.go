package cli

import (
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
)

type allowFollowerCommand struct {
	Follower string        `arg:"" optional:"" name:"key" help:"The follower's public key, or its .pub file. Default: the one that the charter names."`
	None     bool          `help:"Give the follower up, and wait for none. The charter's is awaited again once it has caught up."`
	Key      backupKeyFlag `embed:""`
}

func (c allowFollowerCommand) Run(s *session) error {
	if c.None && c.Follower != "" {
		return usagef("name the follower's key, or else say --none")
	}
	by, err := s.officer(operator)
	if err != nil {
		return err
	}
	grant, err := c.grant(s, by.region)
	if err != nil {
		return err
	}
	if err := s.allowFollower(by, grant); err != nil {
		return err
	}
	if c.None {
		return s.report(fields{"region": by.region.Name},
			"Nothing in %s waits for a follower, until one has caught up. A fire or a rollback can now undo exports and revocations.", by.region.Name)
	}
	return s.report(fields{"region": by.region.Name, "follower": grant.Follower},
		"The key %s may follow the log of %s, in place of any other. Start \"islandline backup follow\" on its machine.", grant.Follower, by.region.Name)
}

// allowFollower numbers a grant, signs it and gives it to the operator's region.
func (s *session) allowFollower(by *actor, grant client.FollowerGrant) error {
	if err := by.Ready(s.patience()); err != nil {
		return err
	}
	grant.Number = 1
	for _, node := range askNodes(s.ctx, by.Client) {
		if node.Backups != nil {
			grant.Number = max(grant.Number, node.Backups.GrantNumber+1)
		} else if node.Full {
			return failf("node %d runs a release that cannot feed a follower, so none was allowed", node.Node).hinting("upgrade every node first")
		}
	}
	return by.AllowFollower(s.patience(), grant.Sign(by.key.Secret, s.charter.Network, by.region.ID))
}

func (c allowFollowerCommand) grant(s *session, region *charter.Region) (grant client.FollowerGrant, err error) {
	switch {
	case c.None:
		return grant, nil
	case c.Follower != "":
		if grant.Follower, err = s.parsePublicKey(c.Follower); err != nil {
			return grant, err
		}
	case region.Follower == charter.Key{}:
		return grant, usagef("the charter names no follower of %s: name the follower's key, or else say --none", region.Name)
	default:
		grant.Follower = region.Follower
	}
	to, err := c.Key.forWriting(s, "")
	if err == nil && to.Recipients == nil {
		err = s.noRecipients()
	}
	grant.Recipients = to.Recipients.String()
	return grant, err
}

type acceptLossCommand struct {
	Yes bool `short:"y" help:"Do not ask."`
}

func (c acceptLossCommand) Run(s *session) error {
	by, err := s.officer(operator)
	if err != nil {
		return err
	}
	if !c.Yes && !s.confirm("The payments, revocations and freezes that only the follower holds will stay forgotten, and streams to other regions may fork.\nHave the trustees chosen that over a restore from its copy?") {
		return failf("%s still certifies nothing", by.region.Name).hinting(`see "A contradicted backup" in docs/recover.md`)
	}
	if err := by.AcceptContradiction(s.patience()); err != nil {
		return err
	}
	return s.report(fields{"accepted": by.region.Name}, "%s certifies again. Keep the follower's older history: it is the only record of what was forgotten.", by.region.Name)
}
