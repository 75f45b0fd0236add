package cli

import (
	"fmt"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
)

type recopyCommand struct {
	Node charter.NodeID `arg:"" help:"The number of the node whose ledger is wrong."`
	From charter.NodeID `placeholder:"NODE" help:"A node whose ledger is right. Default: the three that agree."`
	Yes  bool           `short:"y" help:"Do not ask."`
}

func (c recopyCommand) Run(s *session) error {
	by, err := s.officer(operator)
	if err != nil {
		return err
	}
	alone, err := s.reachAlone(by, c.Node)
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
		return failf("nothing was changed").hinting(`"Ledgers that differ" in docs/recover.md says how to tell which is right`)
	}
	if err := alone.As(by.key.Secret).Recopy(s.patience(), client.Recopying{Node: c.Node, From: c.From}); err != nil {
		return err
	}
	return s.report(fields{"recopying": c.Node},
		"Node %d of %s keeps its ledger as evidence, and copies that of %s.\nIt answers once three nodes agree; \"islandline status\" shows how far it is.", c.Node, by.region.Name, donors)
}

// reachAlone returns a client of one node, which must be closed. The node may be one that is being replaced, and still votes.
func (s *session) reachAlone(by *actor, id charter.NodeID) (*client.Client, error) {
	node := s.charter.LastEntry(by.region.ID, id)
	if node == nil {
		return nil, usagef("%s has no node %d", by.region.Name, id)
	}
	return client.New(client.Config{Charter: s.charter, Region: by.region.ID, Nodes: []string{node.API}})
}
