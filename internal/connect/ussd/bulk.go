package ussd

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"strconv"

	"kestrelsound.coop/islandline/charter"
)

// Linked says how a phone stands after [Gateway.LinkOnce].
type Linked struct {
	Key charter.Key
	// Awaits is [ErrNotGranted] or [ErrNoLimit], if the phone is not linked yet.
	Awaits error
	// Code is the starting code, until she has chosen a PIN.
	Code string
}

// CheckLink returns a number as the gateway spells it, or says why that phone cannot use an account. It changes nothing.
func (g *Gateway) CheckLink(ctx context.Context, number string, address charter.Address) (string, error) {
	p, err := g.peek(ctx, number)
	if err == nil {
		err = p.mayUse(g.Charter.FormatAddress(address))
	} else if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return punctuation.Replace(number), err
}

func (p *phone) mayUse(address string) error {
	if p.Account != "" && p.Account != address {
		return fmt.Errorf("that phone uses %s; remove it first, so that each account has a key of its own", p.Account)
	}
	return nil
}

// LinkOnce is [Gateway.Key] and then [Gateway.Link], for a file that is run again and again. It replaces no PIN.
// Its starting code follows from the phone's key, so a run that is cut short loses none.
func (g *Gateway) LinkOnce(ctx context.Context, number string, address charter.Address) (linked Linked, err error) {
	p, err := g.peek(ctx, number)
	if errors.Is(err, fs.ErrNotExist) { // No account can have taken a key that is only now made.
		linked.Key, err = g.Key(ctx, number)
		linked.Awaits = ErrNotGranted
		return linked, err
	} else if err != nil {
		return linked, err
	}
	linked.Key = p.Secret.Key()
	if p.Account == "" {
		p, _, err = g.link(ctx, number, address, func(p *phone) {
			if p.Account == "" {
				p.start(p.firstCode())
			}
		})
	} else {
		_, err = g.admit(ctx, p.Secret, address) // A restore may have forgotten the key, or the limit.
	}
	switch {
	case errors.Is(err, ErrNotGranted) || errors.Is(err, ErrNoLimit):
		linked.Awaits = err
	case err != nil:
		return linked, err
	case p.PIN.Starting && p.PIN.Digest == p.digestOf("pin", p.firstCode()):
		linked.Code = p.firstCode()
	}
	return linked, nil
}

func (p *phone) firstCode() string {
	drawn, _ := strconv.ParseUint(string(p.digestOf("first code"))[:16], 16, 64)
	return fmt.Sprintf("%08d", drawn%startingCodes)
}
