// Package officers lists a region's officers, and suspends one whose key may be stolen.
package officers

import (
	"slices"
	"strings"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/office"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/office/keyring"
	"kestrelsound.coop/islandline/internal/office/outbox"
	"kestrelsound.coop/islandline/order"
)

// leastDigits of a key name it. That is few enough to read out, and too many for a slip to name another officer.
const leastDigits = 8

// Find returns the officer that a text names: an office that has one holder, the start of a key, or whatever else names a public key.
func Find(keys *keyring.Keyring, region *charter.Region, text string) (charter.Key, error) {
	named := slices.DeleteFunc(region.Officers(), func(key charter.Key) bool {
		begins := len(text) >= leastDigits && strings.HasPrefix(key.String(), strings.ToLower(text))
		return !begins && !slices.Contains(region.OfficesOf(key), text)
	})
	if len(named) == 1 {
		return named[0], nil
	}
	const hint = `"islandline officer list" shows their keys: give the first 8 digits of one`
	if len(named) > 1 {
		return charter.Key{}, failure.Usagef("%q names %d of %s's officers. Nothing was done.", text, len(named), region.Name).Hinting(hint)
	}
	key, err := keys.ParsePublicKey(text)
	if err != nil || !region.HasOfficer(key) {
		return key, failure.Usagef("%q names none of %s's officers. Nothing was done.", text, region.Name).Hinting(hint)
	}
	return key, nil
}

// Roster returns the officers as the region has them, and its entry with just those, since this machine's charter may be older.
func Roster(o *office.Office, by *keyring.Actor) ([]client.Officer, *charter.Region, error) {
	listed, err := by.Officers(o.Patience())
	region := &charter.Region{ID: by.Region.ID, Name: by.Region.Name}
	offices := map[string]*[]charter.Key{"registrar": &region.Registrars, "treasurer": &region.Treasurers, "operator": &region.Operators}
	for _, officer := range listed.Officers {
		for _, name := range officer.Offices {
			if holders := offices[name]; holders != nil {
				*holders = append(*holders, officer.Key)
			}
		}
	}
	return listed.Officers, region, err
}

// Lookup returns how the officer that a text names stands. See [Find].
func Lookup(o *office.Office, keys *keyring.Keyring, by *keyring.Actor, text string) (client.Officer, error) {
	all, region, err := Roster(o, by)
	if err != nil {
		return client.Officer{}, err
	}
	key, err := Find(keys, region, text)
	if err != nil {
		return client.Officer{}, err
	}
	return all[slices.IndexFunc(all, func(officer client.Officer) bool { return officer.Key == key })], nil
}

// Suspend gives one officer's word, and returns how the other stands after it.
func Suspend(box *outbox.Outbox, by *keyring.Actor, officer client.Officer) (client.Officer, error) {
	if officer.SuspendedAt != 0 {
		return officer, box.ConfirmCopied(by, "that key is suspended")
	}
	receipt, err := box.Send(by, outbox.Flags{}, order.Suspend{Officer: officer.Key, After: officer.Suspensions})
	if err != nil {
		return officer, err
	}
	if signer := by.Key.Public(); !slices.Contains(officer.By, signer) {
		officer.By = append(officer.By, signer)
	}
	if receipt.Suspension != 0 {
		officer.SuspendedAt, officer.Suspensions = receipt.Time, receipt.Suspension
	}
	return officer, nil
}
