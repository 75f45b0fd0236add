package charter

import (
	"errors"
	"fmt"
	"hash/crc32"
	"strconv"
	"strings"

	"kestrelsound.coop/islandline/internal/plain"
)

// An AccountID numbers an account within its region. It is given in one of two ways.
//
// In order, it is the region's generation times MaxAccounts, plus the account's
// slot: how many accounts the books held before it. From FirstDrawn up, it was
// drawn at random from the generation's [DrawnRange].
//
// No two generations share a number. So a region that is restored from a backup
// never gives out an address that it has forgotten giving.
type AccountID uint32

const (
	// MaxAccounts is the most that a region can open, travel purses included.
	MaxAccounts = 10_000_000
	// FirstDrawn is the lowest number that is not given in order.
	FirstDrawn = 1_000_000_000
	// NumberedGenerations is how many of a region's generations can open accounts.
	NumberedGenerations = FirstDrawn / MaxAccounts
)

// DrawnRange returns the numbers that a generation draws from: first, and those after it
// up to but not including end. Few regions will see many generations, so the early ones get
// the most: 659 million for the first, 63 million for the eleventh, and a million for the last.
func DrawnRange(generation uint32) (first, end uint64) {
	start := func(g uint64) uint64 { return FirstDrawn + (1<<32-FirstDrawn)*g/(g+4) }
	return start(uint64(generation)), start(uint64(generation) + 1)
}

// Slot returns the slot that a number was given in order for. Only a region's books
// know that of a drawn number.
func (a AccountID) Slot() (slot int, inOrder bool) { return int(a % MaxAccounts), a < FirstDrawn }

// Generation returns that of the region when it opened the account.
func (a AccountID) Generation() int {
	if a < FirstDrawn {
		return int(a / MaxAccounts)
	}
	for generation := range NumberedGenerations {
		if _, end := DrawnRange(uint32(generation)); uint64(a) < end {
			return generation
		}
	}
	return NumberedGenerations
}

// Treasury is the account that receives a region's issued supply.
const Treasury AccountID = 0

// An Address names an account anywhere in the network.
//
// People write it as "skerry-1042-7kq2": the region, the account's number, and
// four check characters. Those are the low 20 bits of the CRC-32 (IEEE) of the
// network id followed by "skerry-1042", in Crockford's base 32.
type Address struct {
	Region  RegionID
	Account AccountID
}

// ErrAddress is wrapped by every failure of ParseAddress.
var ErrAddress = errors.New("bad address")

// ErrNoRegion is the ErrAddress that a later amendment may cure.
var ErrNoRegion = fmt.Errorf("%w: the charter has no region", ErrAddress)

// RegionName returns a region's name, or its number if the charter lacks it.
func (c *Charter) RegionName(id RegionID) string {
	if region := c.Region(id); region != nil {
		return region.Name
	}
	return "region" + strconv.Itoa(int(id))
}

// FormatAddress writes an address for people.
func (c *Charter) FormatAddress(address Address) string {
	return string(c.AppendAddress(make([]byte, 0, 32), address))
}

// AppendAddress appends what FormatAddress returns.
func (c *Charter) AppendAddress(to []byte, address Address) []byte {
	start := len(to)
	to = append(to, c.RegionName(address.Region)...)
	to = append(to, '-')
	to = strconv.AppendUint(to, uint64(address.Account), 10)
	check := c.checkCharacters(to[start:])
	to = append(to, '-')
	return append(to, check[:]...)
}

// ParseAddress reads an address, and catches a typo before money moves.
func (c *Charter) ParseAddress(text string) (Address, error) {
	written := plain.Words(text)
	name, rest, _ := strings.Cut(written, "-")
	number, check, complete := strings.Cut(rest, "-")
	account, err := strconv.ParseUint(number, 10, 32)
	tooLarge := errors.Is(err, strconv.ErrRange) // One digit too many does that to most numbers.
	if !complete || err != nil && !tooLarge {
		return Address{}, fmt.Errorf("%w: %.60q does not look like region-number-check", ErrAddress, text)
	}
	region := c.RegionNamed(name)
	if region == nil {
		return Address{}, fmt.Errorf("%w %.60q", ErrNoRegion, name)
	}
	right := c.checkCharacters([]byte(written[:len(name)+1+len(number)]))
	if tooLarge || lookalikes.Replace(check) != string(right[:]) {
		return Address{}, fmt.Errorf("%w: %.60q has a typo, or belongs to another network", ErrAddress, text)
	}
	return Address{region.ID, AccountID(account)}, nil
}

var lookalikes = strings.NewReplacer("o", "0", "i", "1", "l", "1")

func (c *Charter) checkCharacters(stem []byte) [4]byte {
	const alphabet = "0123456789abcdefghjkmnpqrstvwxyz"
	sum := crc32.Update(crc32.ChecksumIEEE(c.Network[:]), crc32.IEEETable, stem)
	return [4]byte{alphabet[sum>>15&31], alphabet[sum>>10&31], alphabet[sum>>5&31], alphabet[sum&31]}
}
