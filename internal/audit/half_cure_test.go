package audit_test

import (
	"slices"
	"testing"

	"kestrelsound.coop/islandline/charter"
)

// Ada has drafted the restart that ends a fork, and her signers are told that it is no cure for stolen keys.
func TestAKeySlippedIntoARestartDoesNotMakeForgottenPaymentsForgeries(t *testing.T) {
	d := beforeDisaster(t)
	snapshot := d.skerry.Books.Clone()
	d.ada.Pay(d.cai, 30)
	d.Settle()
	d.skerry.Restart(snapshot)

	entry := *d.Charter.Region(d.skerry.ID)
	entry.Generation++
	entry.Nodes = slices.Clone(entry.Nodes)
	entry.Nodes[4].CheckpointKey = d.Secret("slipped in").Key()
	if _, err := d.Charter.Amend(d.Sign(d.Charter.Next(charter.Amendment{Region: &entry}).Draft())); err == nil {
		d.announce(d.Amend(entry))
	} else {
		d.announce(d.NewGeneration(d.skerry.ID))
	}
	d.correct(d.skerry)
	d.correct(d.holm)
	d.ends(70, 100, 130)
}
