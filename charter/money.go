package charter

import (
	"fmt"
	"strconv"
	"strings"
	"time"
)

// An Amount counts the currency's minor units.
type Amount int64

// MaxAmount bounds one payment. JavaScript holds every amount up to it exactly.
const MaxAmount Amount = 1<<53 - 1

// Payable reports whether the amount can be paid: above zero, within MaxAmount.
func (a Amount) Payable() bool { return a > 0 && a <= MaxAmount }

// A Currency says how amounts are written for people.
type Currency struct {
	Code     string `json:"code"`
	Decimals int    `json:"decimals"`
}

// Format writes an amount as "12.40 KSD".
func (c Currency) Format(amount Amount) string { return c.Number(amount) + " " + c.Code }

// Number writes an amount as "12.40".
func (c Currency) Number(amount Amount) string {
	sign, size := "", uint64(amount)
	if amount < 0 {
		sign, size = "-", -size
	}
	digits := fmt.Sprintf("%0*d", c.Decimals+1, size)
	if c.Decimals == 0 {
		return sign + digits
	}
	point := len(digits) - c.Decimals
	return sign + digits[:point] + "." + digits[point:]
}

// Parse reads "12.40", "12.4" or "12 KSD". It never rounds.
func (c Currency) Parse(text string) (Amount, error) {
	whole, fraction, _ := strings.Cut(strings.TrimSpace(strings.TrimSuffix(text, c.Code)), ".")
	if whole == "" || len(fraction) > c.Decimals {
		return 0, fmt.Errorf("%q is not an amount with at most %d decimals", text, c.Decimals)
	}
	units, err := strconv.ParseUint(whole+fraction+strings.Repeat("0", c.Decimals-len(fraction)), 10, 64)
	if err != nil || units > uint64(MaxAmount) {
		return 0, fmt.Errorf("%q is not an amount between 0 and %s", text, c.Format(MaxAmount))
	}
	return Amount(units), nil
}

// A Time is milliseconds since 1970, as some clock had it. Zero is "none".
type Time int64

// TimeOf converts a clock's reading.
func TimeOf(reading time.Time) Time { return Time(reading.UnixMilli()) }

// UTC converts back.
func (t Time) UTC() time.Time { return time.UnixMilli(int64(t)).UTC() }
