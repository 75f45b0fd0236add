package cli

import (
	"fmt"

	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/courier/drive"
	"kestrelsound.coop/islandline/internal/office"
	"kestrelsound.coop/islandline/internal/office/describe"
	"kestrelsound.coop/islandline/internal/office/keyring"
)

// loadHealth comes before the cargo, which may fill the drive or need a quorum that the region lacks.
// It returns what to say once the cargo's fate is known.
func loadHealth(o *office.Office, onto *drive.Drive, officer *keyring.Actor) (tell func(cargoErr error)) {
	if onto.HoldsOlder() {
		return func(error) {}
	}
	loaded, err := onto.LoadHealth(o.Patience(), officer.Region.ID, officer.Client)
	return func(cargoErr error) {
		if loaded && cargoErr != nil {
			fmt.Fprintf(o.Stderr, "The drive has %s's alarms, for headquarters.\n", officer.Region.Name)
		} else if err != nil && cargoErr == nil {
			fmt.Fprintf(o.Stderr, "islandline: the drive lacks %s's alarms: %s\n", officer.Region.Name, describe.Harmless(err.Error()))
		}
	}
}

// unloadHealth follows the cargo, whatever became of that.
func unloadHealth(o *office.Office, from *drive.Drive, officer *keyring.Actor) client.HealthDelivery {
	delivery, err := from.UnloadHealth(o.Ctx, officer.Region.ID, officer.Client)
	if err != nil {
		fmt.Fprintf(o.Stderr, "islandline: some health reports were not taken: %s\n", describe.Harmless(err.Error()))
	}
	if delivery.Unbelieved > 0 {
		fmt.Fprintf(o.Stderr, "islandline: not believed, for a wrong signature or date: %s\n", describe.Count(uint64(delivery.Unbelieved), "health report"))
	}
	return delivery
}
