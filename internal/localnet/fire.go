package localnet

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"kestrelsound.coop/islandline/internal/home"
	"kestrelsound.coop/islandline/internal/sys/durable"
)

// KillAll ends every node of the region at the same moment.
func (r *Region) KillAll() error { return each(r.Nodes, (*Node).Kill) }

// Burn destroys a stopped node's data and marks. Its home stays, and stands for the copy that an operator would put back.
func (n *Node) Burn() error {
	err := errors.Join(os.RemoveAll(n.DataDir()), os.RemoveAll(n.RunDir()))
	if marks := n.home.MarkDir(); marks != "" {
		err = errors.Join(err, os.RemoveAll(marks), durable.MakeDir(durable.Local, marks, 0o700))
	}
	return err
}

// Spare moves the data of some stopped nodes to machines of their own, as if those had come through a fire unnoticed.
// These reach each other and the other regions, and nobody calls them unasked. Their marks must be in their homes.
func (r *Region) Spare(nodes ...*Node) (survivors []*Node, err error) {
	port, claim, err := ClaimPorts()
	if err != nil {
		return nil, err
	}
	r.network.closers = append(r.network.closers, claim)
	via, moved := map[string]string{}, map[*Node]home.Addresses{}
	for _, node := range r.Nodes {
		via[node.home.Config.Public.Peer] = nowhere
	}
	for i, node := range nodes {
		moved[node] = addresses("127.0.0.1", port+i*portsPerNode)
		via[node.home.Config.Public.Peer] = moved[node].Peer
	}
	for _, node := range nodes {
		h, err := node.moveOut(fmt.Sprint(node.Home, "-survivor"))
		if err != nil {
			return nil, err
		}
		h.Config.Public, h.Config.Listen, h.Config.Via = moved[node], moved[node], via
		if err := h.Save(); err != nil {
			return nil, err
		}
		survivors = append(survivors, &Node{ID: node.ID, Region: r, Home: h.Dir, Keys: h.Keys, Env: node.Env, home: h})
	}
	return survivors, nil
}

// moveOut copies a home, but moves its data.
func (n *Node) moveOut(to string) (*home.Home, error) {
	if n.home.Config.MarkDir != stickDir {
		return nil, fmt.Errorf("%s keeps its mark outside its home", n)
	}
	data := to + "-data"
	if err := durable.Rename(durable.Local, n.DataDir(), data); err != nil {
		return nil, err
	}
	if err := errors.Join(os.CopyFS(to, os.DirFS(n.Home)), durable.Rename(durable.Local, data, filepath.Join(to, "data"))); err != nil {
		return nil, err
	}
	return home.Open(to)
}

// Address returns where members reach the node.
func (n *Node) Address() string { return n.home.Config.Public.API }
