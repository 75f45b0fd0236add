package ussd_test

import (
	"strings"
	"testing"
	"unicode/utf16"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// octets is the size of a USSD message. Beyond ASCII it knows only those of GSM's letters that the tests use.
func octets(text string) int {
	septets := 0
	for _, letter := range text {
		if septets++; strings.ContainsRune(`^{}\[~]|€`, letter) {
			septets++
		} else if letter == '`' || letter > '~' && !strings.ContainsRune("éØ", letter) {
			return 2 * len(utf16.Encode([]rune(text)))
		}
	}
	return (7*septets + 7) / 8
}

func TestEveryScreenFitsOneMessageWhateverTheName(t *testing.T) {
	m := newMember(t)
	for name, want := range map[string]string{
		"Seán Ó Dúill": "Sean O Duill", "Øyé O’Łuk": "Øyé O'Luk", "Иван Ильич": `\?{4} \?{5}`,
		strings.Repeat("🐟", 20): `\?{20}`, strings.Repeat("{", 20): `\?{20}`,
	} {
		secret := charter.NewSecret()
		payee := m.register(order.Open{Members: []order.Member{{Key: secret.Key(), Name: name}}}).Opened
		m.dial("2580", "2", payee, "1", "1").sees("^END Paid")
		m.dial("2580").sees("^CON Last: Paid 1.00 KSD to " + want + " .*4 Change PIN\n5 Language$")
		m.dial("2580", "2", payee, "1").sees("JUST PAID.*2 Cancel$")
		for range 6 {
			must(m.region.Client().As(secret).Send(t.Context(), must(m.Charter.ParseAddress(payee))(t).Account, order.NewID(), order.Pay{To: m.own, Amount: 1}))(t)
		}
		m.dial("2580", "3").sees(want)
	}
}

func TestAShortScreenKeepsANameAsItIsWritten(t *testing.T) {
	m := newMember(t)
	payee := m.register(order.Open{Members: []order.Member{{Key: charter.NewSecret().Key(), Name: "Иван"}}}).Opened
	m.dial("2580", "2", payee, "1").sees("^CON Pay 1.00 KSD to Иван ")
}
