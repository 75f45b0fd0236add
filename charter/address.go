package charter

import (
	"errors"
	"fmt"
	"hash/crc32"
	"strconv"
	"strings"
)

// An AccountID numbers an account within its region. It is the region's
// generation when the account was opened, times MaxAccounts, plus its slot.
//
// A region restored from a backup fills slots that it has forgotten filling, but
// in a new generation. So no address is ever given to two members.
type AccountID uint32

// MaxAccounts is the most that a region can open, travel purses included.
const MaxAccounts = 10_000_000

// Slot returns how many accounts the region's books held before this one.
func (a AccountID) Slot() int { return int(a % MaxAccounts) }

// Generation returns that of the region when it opened the account.
func (a AccountID) Generation() int { return int(a / MaxAccounts) }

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
	written := strings.ToLower(strings.TrimSpace(text))
	name, rest, _ := strings.Cut(written, "-")
	number, check, complete := strings.Cut(rest, "-")
	account, err := strconv.ParseUint(number, 10, 32)
	if !complete || err != nil {
		return Address{}, fmt.Errorf("%w: %.60q does not look like region-number-check", ErrAddress, text)
	}
	region := c.RegionNamed(name)
	if region == nil {
		return Address{}, fmt.Errorf("%w %.60q", ErrNoRegion, name)
	}
	right := c.checkCharacters([]byte(written[:len(name)+1+len(number)]))
	if lookalikes.Replace(check) != string(right[:]) {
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
