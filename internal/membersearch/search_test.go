package membersearch

import (
	"strings"
	"testing"
)

func TestAMemberIsFoundHoweverHerDetailsAreTyped(t *testing.T) {
	const name, number, phone = "Åse-Marie O’Brien Sørensen", "M-0042", "+44 7700 900123"
	for text, want := range map[string]Match{
		"sorensen obrien ase marie": Wholly, "ÅSE-MARIE O'BRIEN SØRENSEN": Wholly,
		"sør åse": Partly, "marie": Partly, "A\u030ase": Partly,
		"rensen": None, "ase jensen": None,
		"m42": Wholly, "M 042": Wholly, "42": None, "m420": None, "m4": None,
		"0044 7700 900123": Wholly, "+44 (0)7700 900123": Wholly, "07700 900123": Partly, "900-123": Partly, "0123": None, "7700 900124": None, "x900123": None,
	} {
		q, err := ParseQuery(text)
		if err != nil {
			t.Fatal(err)
		}
		if got := max(q.MatchName(name), q.MatchCard([]byte(number), []byte(phone))); got != want {
			t.Errorf("%q matches as %d, want %d", text, got, want)
		}
	}
	if q, _ := ParseQuery("小明"); q.MatchName("王小明") != Partly {
		t.Error("a given name is not found within an unspaced one")
	}
	if _, err := ParseQuery(" - "); err == nil {
		t.Error("a search for nothing would list everyone")
	}
}

func TestMemberNumbersAreAlikeOnlyInCaseZerosAndPunctuation(t *testing.T) {
	for number, want := range map[string]string{"007": "7", "000": "0", "100": "100", "A/01-020": "a1-20", "12-3": "12-3", "1.23": "1-23", "0-0": "0-0", "é 1": "e1"} {
		if got := NumberKey(number); got != want {
			t.Errorf("%q has the key %q, want %q", number, got, want)
		}
	}
}

func TestACardThatCouldNeverBeFoundIsRefused(t *testing.T) {
	for card, want := range map[[2]string]string{
		{"", "4.47701E+11"}: "rounded", {"1,2E+15", ""}: "rounded", {"--", ""}: "no letter", {"", "1234"}: "at least 6", {"", "555123 or 555124"}: "not one",
	} {
		if err := CheckCard(card[0], card[1]); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: %v", card, err)
		}
	}
	if err := CheckCard("17", "(01595) 555-123"); err != nil {
		t.Error(err)
	}
}

func TestAPhonesLastSixDigitsFindItThoughTheyBeginWithZeros(t *testing.T) {
	for _, last := range []string{"090123", "000 123", "000000"} {
		q, _ := ParseQuery(last)
		if q.MatchCard(nil, []byte("+44 7700 "+last)) != Partly || q.MatchCard(nil, []byte("+44 7700 1"+last[1:])) != None {
			t.Errorf("%q does not find just the phone that ends with it", last)
		}
	}
}

func TestAPhoneIsNoMemberNumber(t *testing.T) {
	if CheckCard("+44 7700 900456", "") == nil {
		t.Error("it was taken for one")
	}
}

func TestACardIsFoundFromAnyKeyboard(t *testing.T) {
	for _, c := range [][2]string{{"٤١", "41"}, {"41", "٠٤١"}, {"\u202a٩٠٠١٢٣\u202c", "7"}} {
		if q, _ := ParseQuery(c[0]); q.MatchCard([]byte(c[1]), []byte("07700900123")) == None {
			t.Errorf("%+q does not find the card of %+q", c[0], c[1])
		}
	}
}

// These are release 0.4's, which opened accounts under them.
func TestTheKeyOfANumberThatARollTookNeverChanges(t *testing.T) {
	for number, want := range map[string]string{"41.0": "41-0", "A1-٤١": "a1٤١", "1４": "14", "\u202a7\u202c": "7", "1–2": "1-2", "1²": "12", "\u1100\u1161 1": "\u1100\u11611"} {
		if got := NumberKey(number); got != want {
			t.Errorf("%+q has the key %+q, want %+q", number, got, want)
		}
	}
}
