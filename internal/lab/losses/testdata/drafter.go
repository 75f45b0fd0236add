// Drafter is built against the previous release. It drafts what that release's
// "islandline corrections --unproved --spent-loads" does, and asks no node for the time.
// It answers one request after another, until its input ends.
package main

import (
	"encoding/json"
	"log"
	"os"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/audit"
	"kestrelsound.coop/islandline/order"
)

type request struct {
	Founding, Confirmations []byte
	Amendments              [][]byte
	Region                  charter.RegionID
}

func main() {
	for requests := json.NewDecoder(os.Stdin); requests.More(); {
		var asked request
		check(requests.Decode(&asked))
		answer(asked)
	}
}

func answer(asked request) {
	known, err := charter.Open(asked.Founding, asked.Amendments...)
	check(err)
	var held audit.Confirmations
	check(held.Add(known, asked.Confirmations))

	plan := audit.Corrections(known, asked.Region, &held)
	corrections := audit.Orders(slices.Concat(plan.Corrections, plan.Unproved, plan.SpentLoads), "a loss")
	var bodies [][]byte
	for _, reconcile := range audit.WithStops(corrections, slices.Concat(plan.Stops, plan.UnprovedStops), "a loss") {
		bodies = append(bodies, order.AppendBody(nil, reconcile))
	}
	check(json.NewEncoder(os.Stdout).Encode(bodies))
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
