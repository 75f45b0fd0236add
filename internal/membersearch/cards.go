package membersearch

import (
	"cmp"
	"fmt"
	"regexp"

	"kestrelsound.coop/islandline/internal/sheet"
	"kestrelsound.coop/islandline/order"
)

// CardsAtOnce fit in one order, however long their texts.
const CardsAtOnce = 768

// The columns of a card in a spreadsheet.
var (
	NumberColumn = sheet.Column{Name: "number", Words: []string{"no", "nr", "id"}}
	PhoneColumn  = sheet.Column{Name: "phone", Words: []string{"telephone", "tel", "mobile", "cell", "cellphone", "contact"}, Outranks: true}
)

var (
	phoneForm = regexp.MustCompile(`^\+?[\d \x{a0}()./-]+$`)
	// rounded is what a spreadsheet makes of a long number, having dropped its last digits.
	rounded = regexp.MustCompile(`^\d[.,]?\d*[eE]\+\d+$`)
)

// CheckCard says why a member could not be found by a number or a phone. Either may be empty.
func CheckCard(number, phone string) error {
	for _, text := range []string{number, phone} {
		if rounded.MatchString(text) {
			return fmt.Errorf("a spreadsheet has rounded a long number to %s: format that column as text, and save it again", text)
		}
	}
	if number != "" && NumberKey(number) == "" {
		return fmt.Errorf("the member number %q has no letter or digit", number)
	}
	if phoneForm.MatchString(number) && number[0] == '+' {
		return fmt.Errorf("%q is a phone number, in the place of the member number", number)
	}
	if phone != "" && (!phoneForm.MatchString(phone) || len(appendDigits(nil, phone)) < leastPhoneDigits) {
		return fmt.Errorf("%q is not one phone number of at least %d digits", phone, leastPhoneDigits)
	}
	return cmp.Or(order.CheckText("member number", number), order.CheckText("phone number", phone))
}
