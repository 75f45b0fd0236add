// Planner is built against the previous release. It prints that release's plan for one region.
package main

import (
	"encoding/json"
	"log"
	"os"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/audit"
)

func main() {
	var asked struct {
		Founding          []byte
		Amendments, Files [][]byte
		Region            charter.RegionID
	}
	check(json.NewDecoder(os.Stdin).Decode(&asked))
	known, err := charter.Open(asked.Founding, asked.Amendments...)
	check(err)
	var held audit.Confirmations
	for _, file := range asked.Files {
		if len(file) > 0 {
			check(held.Add(known, file))
		}
	}
	check(json.NewEncoder(os.Stdout).Encode(audit.Corrections(known, asked.Region, &held)))
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
