package main

import (
	"log"
	"os"
	"path/filepath"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/lab/released"
	"kestrelsound.coop/islandline/internal/replica"
)

// secrets are all that the recorded tests made.
type secrets map[charter.Key]*charter.Secret

func readSecrets(recordings string) secrets {
	all, seen := secrets{}, map[[32]byte]bool{}
	for _, file := range must(filepath.Glob(filepath.Join(recordings, "*.seeds"))) {
		for seed := range slices.Chunk(must(os.ReadFile(file)), 32) {
			if !seen[[32]byte(seed)] {
				seen[[32]byte(seed)] = true
				secret := charter.SecretFromSeed([32]byte(seed))
				all[secret.Key()] = secret
			}
		}
	}
	return all
}

// fromSwitch returns what is left of an old story once its network is at level 3. One that ends earlier is made to switch.
func (known secrets) fromSwitch(story released.Log) (_ released.Log, ok bool) {
	rest, inForce, err := story.From(charter.Level3)
	if err == nil && rest == nil {
		last := story.Entries[len(story.Entries)-1]
		last.Outage, last.Restore = 0, false
		last.Proposal = replica.ProposeActivation(charter.Level3, replica.ProposeNotice(known.signSwitch(inForce)))
		story.Entries = append(slices.Clip(story.Entries), last)
		rest, _, err = story.From(charter.Level3)
	}
	if rest == nil {
		log.Printf("%s cannot be made to switch: %v", story.Name, err)
		return story, false
	}
	return *rest, true
}

func (known secrets) signSwitch(inForce *charter.Charter) []byte {
	change := charter.Amendment{Level: charter.Level3}
	for _, region := range inForce.Regions {
		node := region.Nodes[0]
		if secret := known[node.CheckpointKey]; secret != nil {
			change.Activations = append(change.Activations, must(inForce.SignActivation(region.ID, node.ID, change.Level, &charter.NodeKeys{Checkpoint: []*charter.Secret{secret}})))
		}
	}
	var trustees []*charter.Secret
	for _, key := range inForce.Trustees.Keys {
		if known[key] != nil {
			trustees = append(trustees, known[key])
		}
	}
	signed, _ := charter.Sign(inForce.Next(change).Draft(), trustees...) // The ledger refuses what could not be signed.
	return signed
}
