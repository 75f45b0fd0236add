package cli

import (
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/office/keyring"
	"kestrelsound.coop/islandline/internal/office/survey"
)

type allowFollowerCommand struct {
	Follower string        `arg:"" optional:"" name:"key" help:"The follower's public key, or its .pub file. Default: the one that the charter names."`
	None     bool          `help:"Give the follower up, and wait for none. The charter's is awaited again once it has caught up."`
	Key      backupKeyFlag `embed:""`
}

func (c allowFollowerCommand) Run(s *session) error {
	if c.None && c.Follower != "" {
		return failure.Usagef("name the follower's key, or else say --none")
	}
	by, err := s.keys.Officer(keyring.Operator)
	if err != nil {
		return err
	}
	grant, err := c.grant(s, by.Region)
	if err != nil {
		return err
	}
	if err := s.allowFollower(by, grant); err != nil {
		return err
	}
	if c.None {
		return s.report(fields{"region": by.Region.Name},
			"Nothing in %s waits for a follower, until one has caught up. A fire or a rollback can now undo exports and revocations.", by.Region.Name)
	}
	return s.report(fields{"region": by.Region.Name, "follower": grant.Follower},
		"The key %s may follow the log of %s, in place of any other. Start \"islandline backup follow\" on its machine.", grant.Follower, by.Region.Name)
}

// allowFollower numbers a grant, signs it and gives it to the operator's region.
func (s *session) allowFollower(by *keyring.Actor, grant client.FollowerGrant) error {
	if err := by.Ready(s.Patience()); err != nil {
		return err
	}
	grant.Number = 1
	for _, node := range survey.AskNodes(s.Ctx, by.Client) {
		if node.Backups != nil {
			grant.Number = max(grant.Number, node.Backups.GrantNumber+1)
		} else if node.Full {
			return failure.Newf("node %d runs a release that cannot feed a follower, so none was allowed", node.Node).Hinting("upgrade every node first")
		}
	}
	return by.AllowFollower(s.Patience(), grant.Sign(by.Key.Secret, s.Charter.Network, by.Region.ID))
}

func (c allowFollowerCommand) grant(s *session, region *charter.Region) (grant client.FollowerGrant, err error) {
	switch {
	case c.None:
		return grant, nil
	case c.Follower != "":
		if grant.Follower, err = s.keys.ParsePublicKey(c.Follower); err != nil {
			return grant, err
		}
	case region.Follower == charter.Key{}:
		return grant, failure.Usagef("the charter names no follower of %s: name the follower's key, or else say --none", region.Name)
	default:
		grant.Follower = region.Follower
	}
	to, err := c.Key.opener(s).ForWriting("")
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
	by, err := s.keys.Officer(keyring.Operator)
	if err != nil {
		return err
	}
	if !c.Yes && !s.confirm("The payments, revocations and freezes that only the follower holds will stay forgotten, and streams to other regions may fork.\nHave the trustees chosen that over a restore from its copy?") {
		return failure.Newf("%s still certifies nothing", by.Region.Name).Hinting(`see "A contradicted backup" in docs/recover.md`)
	}
	if err := by.AcceptContradiction(s.Patience()); err != nil {
		return err
	}
	return s.report(fields{"accepted": by.Region.Name}, "%s certifies again. Keep the follower's older history: it is the only record of what was forgotten.", by.Region.Name)
}
