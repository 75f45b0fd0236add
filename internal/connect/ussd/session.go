package ussd

import "slices"

// A session is one dialling. Callbacks bear no time, so only having seen a session tells its repeats from a new one.
type session struct {
	ID digest `json:"id"`
	// Tried is the step at which its PIN was judged. A repeat of that is no new try, even if the PIN has changed.
	Tried digest `json:"tried,omitempty"`
	// Spent is set once it has had its one offer, or its last screen.
	Spent bool `json:"spent,omitempty"`
}

// sessionsKept is months of a busy phone's use. No operator repeats a callback for so long.
const sessionsKept = 1000

func (c *call) alreadyAnswered() mistake {
	return mistake(c.t("This session has already been answered. Dial again and see Last payments."))
}

// join finds the callback's session. A new one withdraws the offer of any other, whatever she has typed, and is on the disk before it is answered.
func (c *call) join() error {
	if len(c.Sessions) == 0 && c.Last != nil { // The file is an earlier release's.
		c.Sessions = []*session{{ID: c.Last.Session, Spent: true}}
	}
	id := c.step(0)
	if at := slices.IndexFunc(c.Sessions, func(s *session) bool { return s.ID == id }); at >= 0 {
		c.dialled = c.Sessions[at]
		return nil
	}
	c.dialled, c.Offer = &session{ID: id}, nil
	c.Sessions = append(c.Sessions[max(len(c.Sessions)+1-sessionsKept, 0):], c.dialled)
	return c.save()
}

func (c *call) isNewest() bool { return c.dialled == c.Sessions[len(c.Sessions)-1] }

// hangUp comes before a session's last screen, so that no repeat of its callbacks finds or makes an offer.
func (c *call) hangUp() error {
	if c.Offer != nil && c.Offer.Session == c.dialled.ID {
		c.Offer = nil
	} else if c.dialled.Spent {
		return nil
	}
	c.dialled.Spent = true
	return c.save()
}
