package typescript_test

import (
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/charter/chartertest"
)

func TestTheClientTakesOnlyACharterThatTheTrusteesSigned(t *testing.T) {
	network := chartertest.New("typescript", 2)
	network.Charter.Regions[0].Hostname = "founded.example"
	founding := network.Sign(network.Charter.Draft())

	heirs := []*charter.Secret{network.Secret("heir", 0), network.Secret("heir", 1)}
	handOver := network.Sign(network.Charter.Next(charter.Amendment{Trustees: &charter.Trustees{Keys: []charter.Key{heirs[0].Key(), heirs[1].Key()}, Quorum: 2}}).Draft())
	moved := *network.Charter.Region(1)
	moved.Hostname = "moved.example"
	move := must(network.Charter.Amend(handOver))(t).Next(charter.Amendment{Region: &moved})
	signed := func(amendment charter.Amendment, signers ...*charter.Secret) []byte {
		return must(charter.Sign(amendment.Draft(), signers...))(t)
	}
	alone, foreign := signed(move, heirs[0]), move
	foreign.Network[0]++

	script := exec.Command("node", compile(t)+"/test/false-charter.js")
	script.Env = append(os.Environ(), "PAPERS="+string(must(json.Marshal(map[string]any{
		"charter": string(founding), "address": network.Charter.FormatAddress(charter.Address{Region: 1, Account: 7}),
		"handOver": string(handOver), "move": string(signed(move, heirs...)),
		"forged": map[string]string{
			"that nobody signed":             string(move.Draft()),
			"by former trustees":             string(signed(move, network.Trustees...)),
			"that one trustee signed twice":  string(alone) + string(alone[len(move.Draft())+1:]),
			"that was changed after signing": string(bytes.ReplaceAll(signed(move, heirs...), []byte("moved."), []byte("false."))),
			"of another network":             string(signed(foreign, heirs...)),
		},
	}))(t)))
	run(t, script)
}
