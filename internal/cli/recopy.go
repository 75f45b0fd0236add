package cli

import (
	"fmt"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/office/keyring"
)

type recopyCommand struct {
	Node charter.NodeID `arg:"" help:"The number of the node whose ledger is wrong."`
	From charter.NodeID `placeholder:"NODE" help:"A node whose ledger is right. Default: the three that agree."`
	Yes  bool           `short:"y" help:"Do not ask."`
}

func (c recopyCommand) Run(s *session) error {
	by, err := s.keys.Officer(keyring.Operator)
	if err != nil {
		return err
	}
	alone, err := s.survey.ReachAlone(by, c.Node)
	if err != nil {
		return err
	}
	defer alone.Close()
	donors := "the nodes that agree"
	if c.From != 0 {
		donors = fmt.Sprint("node ", c.From)
	}
	question := fmt.Sprintf("Where the ledgers differ, what node %d has told members is overruled.\nIs the ledger of %s the right one?", c.Node, donors)
	if !c.Yes && !s.confirm(question) {
		return failure.Newf("nothing was changed").Hinting(`"Ledgers that differ" in docs/recover.md says how to tell which is right`)
	}
	if err := alone.As(by.Key.Secret).Recopy(s.Patience(), client.Recopying{Node: c.Node, From: c.From}); err != nil {
		return err
	}
	return s.report(fields{"recopying": c.Node},
		"Node %d of %s keeps its ledger as evidence, and copies that of %s.\nIt answers once three nodes agree; \"islandline status\" shows how far it is.", c.Node, by.Region.Name, donors)
}
