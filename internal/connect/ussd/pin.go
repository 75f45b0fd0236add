package ussd

import (
	"regexp"
	"strconv"
	"strings"
)

// mostTries gives whoever has the phone one chance in 2,000 at four digits.
const mostTries = 5

type pin struct {
	Digest digest `json:"digest"`
	// Starting marks the office's code, which can only be exchanged for a PIN.
	Starting bool `json:"starting,omitempty"`
	Wrong    int  `json:"wrong,omitempty"`
	// Step is the last that changed any of these, and Reply its screen. A repeat of it must not count as a wrong try.
	Step  digest `json:"step,omitempty"`
	Reply Screen `json:"reply,omitempty"`
}

// enter checks the PIN, which is every session's first input. A wrong try is on the disk before it is told.
func (c *call) enter() (Screen, error) {
	locked := end(c.t("Too many wrong PINs. Ask at the cooperative's office for a new starting code."))
	switch {
	case c.PIN.Wrong >= mostTries:
		return locked, nil
	case c.PIN.Step == c.thisStep():
		return c.PIN.Reply, nil
	case len(c.inputs) == 0 && c.PIN.Starting:
		return ask(c.t("Enter the starting code from the office")), nil
	case len(c.inputs) == 0:
		return ask(c.t("Enter your PIN")), nil
	}
	isRight := c.digestOf("pin", c.inputs[0]) == c.PIN.Digest
	wrongTry := c.digestOf("wrong", string(c.thisStep()))
	switch isRepeat := c.dialled.Tried == c.step(1) || c.dialled.Tried == wrongTry; {
	case !isRight && isRepeat:
		return end(string(c.alreadyAnswered())), nil
	case !isRight:
		c.dialled.Tried = wrongTry
		if c.PIN.Wrong++; c.PIN.Wrong == mostTries {
			return c.savePIN(locked)
		}
		return c.savePIN(end(c.t("That is wrong. Tries left: {number}.", strconv.Itoa(mostTries-c.PIN.Wrong))))
	case !isRepeat:
		// A right PIN is saved too. Otherwise a full disk would tell it from a wrong one, and count neither.
		c.PIN.Wrong, c.dialled.Tried = 0, c.step(1)
		if err := c.save(); err != nil {
			return "", err
		}
	}
	if c.PIN.Starting {
		return c.choosePIN(c.inputs[1:])
	}
	return c.menu(c.inputs[1:])
}

func (c *call) savePIN(reply Screen) (Screen, error) {
	c.PIN.Step, c.PIN.Reply = c.thisStep(), reply
	return reply, c.save()
}

var pinShape = regexp.MustCompile(`^\d{4,12}$`)

func (c *call) choosePIN(inputs []string) (Screen, error) {
	switch {
	case len(inputs) == 0:
		return ask(c.t("Choose a PIN of 4 to 12 digits")), nil
	case !pinShape.MatchString(inputs[0]):
		return end(c.t("A PIN is 4 to 12 digits. Nothing has changed.")), nil
	case isObvious(inputs[0]), inputs[0] == c.inputs[0]:
		return end(c.t("A thief would try that PIN first. Nothing has changed.")), nil
	case len(inputs) == 1:
		return ask(c.t("Enter the new PIN again")), nil
	case inputs[1] != inputs[0]:
		return end(c.t("The two PINs differ. Nothing has changed.")), nil
	}
	c.PIN = pin{Digest: c.digestOf("pin", inputs[0])}
	return c.savePIN(end(c.t("Your PIN is set. Dial again to use it.")))
}

func isObvious(digits string) bool {
	return strings.Trim(digits, digits[:1]) == "" || strings.Contains("01234567890 09876543210", digits)
}
