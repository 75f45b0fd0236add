package ussd

import (
	"strings"
	"testing"
)

func TestTheLongestOutcomePushesNoChoiceOffTheMenu(t *testing.T) {
	const verdict, choices = "Last: Not paid: 90000000000000.00 KSD to ", "1 Balance\n2 Pay\n3 Last payments\n4 Change PIN"
	payee := strings.Repeat("n", 20) + " " + strings.Repeat("r", 24) + "-4294967295-7kq2"
	screen := string(ask(verdict+payee+". "+"Paying by phone needs a daily limit. Ask at the office.", choices).fitted())
	if len(screen) != len("CON ")+160 || !strings.HasPrefix(screen, "CON "+verdict+payee) || !strings.HasSuffix(screen, choices) {
		t.Errorf("the screen is %q", screen)
	}
}
