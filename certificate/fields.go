package certificate

import (
	"encoding/binary"
	"fmt"
	"math"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/wire"
)

// Whatever travels begins with a letter for what it is, and its format's version.
const (
	version = 5
	// A slice has this one if any of its exports has an id's hash.
	idHashesVersion = 6
	// And this one if any of its cancel requests needs the slice.
	secondRequestsVersion = 7
	// And this one if any of its records marks a confined key, or is a purse's report or the answer to one.
	reportsVersion = 8
	// And this one if such a report says what its purse had heard.
	rankedReportsVersion = 9
	statementVersion     = 5
	// A region at level 2 writes this one, and cuts lines from it. Both are read.
	divisibleVersion    = 6
	confirmationVersion = 7
	// A region at level 2 writes this one. Both are read.
	switchedConfirmationVersion = 8
	// A page has this one if any of its entries has a field of level 4.
	idHashesConfirmationVersion = 9
	// And this one if any of its purses has the rank of a freeze.
	freezeRanksConfirmationVersion = 10

	sliceTag        = 'S'
	statementTag    = 'T'
	lineTag         = 'L'
	confirmationTag = 'C'
	volumeTag       = 'V'
)

// readTagged returns a reader over what follows the tag and the version.
func readTagged(raw []byte, tag byte, limit int) (*wire.Reader, error) {
	current := byte(version)
	switch tag {
	case sliceTag:
		if len(raw) > 1 && idHashesVersion <= raw[1] && raw[1] <= rankedReportsVersion {
			current = raw[1]
		}
	case statementTag:
		current = statementVersion
		if len(raw) > 1 && raw[1] == divisibleVersion {
			current = raw[1]
		}
	case lineTag:
		current = divisibleVersion
	case confirmationTag:
		current = confirmationVersion
		if len(raw) > 1 && switchedConfirmationVersion <= raw[1] && raw[1] <= freezeRanksConfirmationVersion {
			current = raw[1]
		}
	}
	switch {
	case len(raw) < 2 || raw[0] != tag || raw[1] == 0:
		return nil, fmt.Errorf("%w: it does not begin %c %d", ErrMalformed, tag, current)
	case raw[1] < current:
		return nil, ErrOlderFormat
	case raw[1] > current:
		return nil, ErrNewerFormat
	case len(raw) > limit:
		return nil, fmt.Errorf("%w: %d bytes where the limit is %d", ErrMalformed, len(raw), limit)
	}
	return wire.NewReader(raw[2:]), nil
}

func appendNumbers(b []byte, numbers ...uint64) []byte {
	for _, number := range numbers {
		b = binary.AppendUvarint(b, number)
	}
	return b
}

func readAtMost(r *wire.Reader, limit uint64, what string) uint64 {
	number := r.Uvarint()
	if number > limit {
		r.Fail("%s of %d is too large", what, number)
		return 0
	}
	return number
}

func readIndex(r *wire.Reader) uint64 { return readAtMost(r, maxSize, "an index") }

func readTime(r *wire.Reader) charter.Time {
	return charter.Time(readAtMost(r, math.MaxInt64, "a time"))
}

func readEpoch(r *wire.Reader) uint32 { return uint32(readAtMost(r, math.MaxUint32, "an epoch")) }

func readRegion(r *wire.Reader) charter.RegionID {
	return charter.RegionID(readAtMost(r, math.MaxUint16, "a region"))
}

func readAccount(r *wire.Reader) charter.AccountID {
	return charter.AccountID(readAtMost(r, math.MaxUint32, "an account"))
}

func readAmount(r *wire.Reader) charter.Amount {
	return charter.Amount(readAtMost(r, math.MaxInt64, "an amount"))
}

func appendKeys(b []byte, keys []charter.Key) []byte {
	b = appendNumbers(b, uint64(len(keys)))
	for _, key := range keys {
		b = append(b, key[:]...)
	}
	return b
}

func readKeys(r *wire.Reader) []charter.Key { return readKeysUpTo(r, MaxKeys) }

func readKeysUpTo(r *wire.Reader, most int) (keys []charter.Key) {
	for range r.Count(most) {
		keys = append(keys, charter.Key(readHash(r)))
	}
	return keys
}

func appendKeyHashes(b []byte, hashes []charter.KeyHash) []byte {
	b = appendNumbers(b, uint64(len(hashes)))
	for _, hash := range hashes {
		b = binary.BigEndian.AppendUint64(b, uint64(hash))
	}
	return b
}

func readKeyHashes(r *wire.Reader, most int) (hashes []charter.KeyHash) {
	for range r.Count(most) {
		hashes = append(hashes, charter.KeyHash(r.Uint64()))
	}
	return hashes
}

// appendRevoked leaves an empty list out.
func appendRevoked(b []byte, revoked []charter.KeyHash) []byte {
	if len(revoked) == 0 {
		return b
	}
	return appendKeyHashes(b, revoked)
}

func readRevoked(r *wire.Reader) []charter.KeyHash {
	revoked := readKeyHashes(r, MaxKeysEver)
	if len(revoked) == 0 {
		r.Fail("an empty list of revoked keys")
	}
	return revoked
}

func appendAddress(b []byte, address charter.Address) []byte {
	return appendNumbers(b, uint64(address.Region), uint64(address.Account))
}

func readAddress(r *wire.Reader) charter.Address {
	return charter.Address{Region: readRegion(r), Account: readAccount(r)}
}
