package officers

import (
	"fmt"
	"strings"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/office/describe"
)

// Name gives an officer's offices and key.
func Name(officer client.Officer) string {
	return strings.Join(officer.Offices, " and ") + " " + officer.Key.String()
}

// Standing says whether an officer serves.
func Standing(officer client.Officer) string {
	switch {
	case officer.SuspendedAt != 0:
		return fmt.Sprintf("SUSPENDED since %s by %s (suspension %d)", describe.When(officer.SuspendedAt), briefly(officer.By), officer.Suspensions)
	case len(officer.By) > 0:
		return fmt.Sprintf("serves, but %s has asked for a suspension", briefly(officer.By))
	}
	return "serves"
}

// Outcome tells whoever has asked for a suspension what comes next.
func Outcome(officer client.Officer) string {
	if officer.SuspendedAt != 0 {
		return fmt.Sprintf("The %s is suspended, until the trustees replace or reinstate it. Tell them.", Name(officer))
	}
	return fmt.Sprintf("The %s is NOT suspended yet. Within a day, another registrar or treasurer must run:\n  islandline officer suspend %s",
		Name(officer), briefly([]charter.Key{officer.Key}))
}

func briefly(keys []charter.Key) string {
	var starts []string
	for _, key := range keys {
		starts = append(starts, key.String()[:leastDigits])
	}
	return strings.Join(starts, " and ")
}
