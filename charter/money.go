package charter

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"

	"kestrelsound.coop/islandline/internal/plain"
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

// amountForms are the ways to write a number: its whole part, and its fraction. Thousands are
// set apart only in threes, and never by the mark that begins the fraction.
var amountForms = []*regexp.Regexp{
	regexp.MustCompile(`^(\d*)(?:[.,](\d*))?$`),
	regexp.MustCompile(`^([1-9]\d{0,2}(?:,\d{3})+)(?:\.(\d*))?$`),
	regexp.MustCompile(`^([1-9]\d{0,2}(?:\.\d{3})+)(?:,(\d*))?$`),
	regexp.MustCompile(`^([1-9]\d{0,2}(?:[\p{Zs}'’]\d{3})+)(?:[.,](\d*))?$`),
}

var (
	// thousandOrFraction matches 1,250 and 1.250, which differ a thousandfold between countries.
	thousandOrFraction = regexp.MustCompile(`^[1-9]\d{0,2}[.,]\d{3}$`)
	// Arabic's two separators look much alike, so they are trusted no more than a point and a comma.
	localSeparators = strings.NewReplacer("\u066b", ".", "\u066c", ",", "\u060c", ",", "．", ".", "，", ",")
)

// trim drops spaces, and the invisible marks around a sum that is copied from right-to-left text.
func trim(text string) string {
	return strings.TrimFunc(text, func(r rune) bool { return plain.Visible(string(r)) == "" })
}

// Parse reads an amount as people type it: "12.40", "12,4", ".50", "1,000.00", "1 000,00" or
// "12 ksd", in any script's digits. It never rounds, and refuses what can mean two things. The pages follow the
// same rule, and testdata/amounts.json holds both to it.
func (c Currency) Parse(text string) (Amount, error) {
	number, ok := plain.Digits(c.withoutCode(text))
	if !ok {
		return 0, fmt.Errorf("%q mixes two kinds of digits", text)
	}
	number = localSeparators.Replace(number)
	if strings.HasPrefix(number, "-") || strings.HasPrefix(number, "−") {
		return 0, fmt.Errorf("%q is below zero", text)
	}
	if thousandOrFraction.MatchString(number) {
		// Only the form in which this currency is shown can be taken as meant.
		switch comma := strings.Contains(number, ","); {
		case comma && c.Decimals == 0:
			number = digitsOf(number)
		case comma || c.Decimals < 3:
			return 0, fmt.Errorf("%q is ambiguous: write %s if it is thousands, or else a point and at most %d decimals", text, digitsOf(number), c.Decimals)
		}
	}
	whole, fraction, ok := splitNumber(number)
	if !ok {
		return 0, fmt.Errorf("%q is not an amount of %s: write it in digits, such as %s", text, c.Code, c.Number(123450))
	}
	if len(fraction) > c.Decimals {
		return 0, fmt.Errorf("%q has too many decimals: %s has %d", text, c.Code, c.Decimals)
	}
	units, err := strconv.ParseUint(whole+fraction+strings.Repeat("0", c.Decimals-len(fraction)), 10, 64)
	if err != nil || units > uint64(MaxAmount) {
		return 0, fmt.Errorf("%q is too large: the most is %s", text, c.Format(MaxAmount))
	}
	return Amount(units), nil
}

// withoutCode drops the spaces around an amount, and the currency's code from one end.
func (c Currency) withoutCode(text string) string {
	text, code := strings.ToUpper(trim(text)), strings.ToUpper(c.Code)
	number, found := strings.CutSuffix(text, code)
	if !found {
		number = strings.TrimPrefix(text, code)
	}
	return trim(number)
}

func splitNumber(number string) (whole, fraction string, ok bool) {
	for _, form := range amountForms {
		if parts := form.FindStringSubmatch(number); parts != nil {
			return digitsOf(parts[1]), parts[2], parts[1]+parts[2] != ""
		}
	}
	return "", "", false
}

func digitsOf(number string) string {
	return strings.Map(func(r rune) rune {
		if r < '0' || r > '9' {
			return -1
		}
		return r
	}, number)
}

// A Time is milliseconds since 1970, as some clock had it. Zero is "none".
type Time int64

// TimeOf converts a clock's reading.
func TimeOf(reading time.Time) Time { return Time(reading.UnixMilli()) }

// UTC converts back.
func (t Time) UTC() time.Time { return time.UnixMilli(int64(t)).UTC() }
