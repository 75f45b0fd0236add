package membersearch

import (
	"cmp"
	"fmt"
	"regexp"
	"strings"

	"kestrelsound.coop/islandline/internal/plain"
	"kestrelsound.coop/islandline/internal/sheet"
	"kestrelsound.coop/islandline/order"
)

// CardsAtOnce fit in one order, however long their texts.
const CardsAtOnce = 768

// The columns of a card in a spreadsheet.
var (
	NumberColumn = sheet.Column{Name: "number", Words: []string{"no", "nr", "id"}, IsCode: true}
	PhoneColumn  = sheet.Column{Name: "phone", Words: []string{"telephone", "tel", "mobile", "cell", "cellphone", "contact"}, IsCode: true, Outranks: true}
)

var (
	phoneForm = regexp.MustCompile(`^\+?[\d ()./-]+$`)
	// rounded is what a spreadsheet makes of a long number, having dropped its last digits.
	rounded = regexp.MustCompile(`^\d[.,]?\d*[eE]\+\d+$`)
	// fraction is what a program makes of a whole number that it holds as a float.
	fraction = regexp.MustCompile(`^(\d+)[.,]00?$`)
)

// PlainPhone returns a typed phone as a card has it.
func PlainPhone(typed string) string {
	phone := plain.Text(typed)
	if whole, found := strings.CutSuffix(strings.Replace(phone, ",", ".", 1), ".0"); found && fraction.MatchString(phone) {
		return whole
	}
	return phone
}

// CheckNewNumber refuses a member number that may have gained decimals. It cannot be mended unasked, since 41.0 may stand beside 41.1.
func CheckNewNumber(number string) error {
	if !strings.ContainsAny(number, ".,") {
		return nil
	}
	if parts := fraction.FindStringSubmatch(plain.Text(number)); parts != nil {
		return fmt.Errorf("the member number %q seems to have gained decimals. Write %s, or if they are a part of it, %[2]s-0", number, parts[1])
	}
	return nil
}

// CheckCard says why a member could not be found by a number or a phone. Either may be empty. The phone is a [PlainPhone].
func CheckCard(number, phone string) error {
	for _, text := range []string{number, phone} {
		if strings.Contains(text, "+") && rounded.MatchString(text) {
			return fmt.Errorf("a spreadsheet has rounded a long number to %s: format that column as text, and save it again", text)
		}
	}
	if number != "" && NumberKey(number) == "" {
		return fmt.Errorf("the member number %q has no letter or digit", number)
	}
	if strings.HasPrefix(number, "+") && phoneForm.MatchString(plain.Text(number)) {
		return fmt.Errorf("%q is a phone number, in the place of the member number", number)
	}
	if phone != "" && (!phoneForm.MatchString(phone) || len(appendDigits(nil, phone)) < leastPhoneDigits) {
		return fmt.Errorf("%q is not one phone number of at least %d digits", phone, leastPhoneDigits)
	}
	return cmp.Or(order.CheckText("member number", number), order.CheckText("phone number", phone))
}
