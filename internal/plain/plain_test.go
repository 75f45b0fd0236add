package plain

import "testing"

func TestTextIsTheSameFromAnyKeyboardOrClipboard(t *testing.T) {
	for typed, want := range map[string]string{
		"ba\u030atplass":                     "båtplass",
		"ba\u200b\u030atplass":               "båtplass",
		"\u202a+44\u00a07700\u2011900\u202c": "+44 7700-900",
		" ٤١ \t ب\n":                         "41 ب",
		"Ｍ－４２":                               "M-42",
		"−3":                                 "-3",
		"1٠5":                                "1٠5",
		"12²":                                "12²",
		"\u202e00.1":                         "\u202e00.1",
	} {
		if got := Text(typed); got != want || Text(got) != got {
			t.Errorf("%+q gives %+q, want %+q", typed, got, want)
		}
	}
}

func TestVisibleKeepsWhatSpellsAWord(t *testing.T) {
	for _, word := range []string{"علی\u200cرضا", "👩\u200d🌾", "Ann  Berg–Lund ٣"} {
		if got := Visible("\u202b " + word + "\u202c"); got != word {
			t.Errorf("%+q gives %+q", word, got)
		}
	}
}
