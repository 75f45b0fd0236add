package members

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"unicode"

	"golang.org/x/sync/errgroup"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/connect/ussd"
	"kestrelsound.coop/islandline/internal/membersearch"
	"kestrelsound.coop/islandline/internal/office"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/office/tables"
	"kestrelsound.coop/islandline/internal/plain"
	"kestrelsound.coop/islandline/internal/sheet"
)

// phonesAtOnce overlap their waits for the disk and for the region.
const phonesAtOnce = 32

// phonesTable passes over the other columns that "members list" writes.
var phonesTable = sheet.Table{Required: 2, Names: func(cell string) bool { return strings.ContainsFunc(cell, unicode.IsDigit) }, Columns: []sheet.Column{
	membersearch.PhoneColumn, {Name: "address", Words: []string{"account"}, IsCode: true}, membersearch.NumberColumn, {Name: "name"}, {Name: "state"},
}}

// A Phone is one row of a file of plain phones.
type Phone struct {
	Number  string
	Address charter.Address
	ussd.Linked
}

// LinkPhones gives each phone in a file a key, and links those whose accounts have taken theirs. A faulty row stops all.
func LinkPhones(o *office.Office, gateway *ussd.Gateway, path string) ([]Phone, error) {
	phones, err := readPhones(o, gateway, path)
	if err != nil {
		return nil, err
	}
	advance, finish := o.Progress("Linking phones")
	defer finish()
	var done atomic.Uint64
	group, ctx := errgroup.WithContext(o.Ctx)
	group.SetLimit(phonesAtOnce)
	for i := 0; i < len(phones) && ctx.Err() == nil; i++ {
		group.Go(func() (err error) {
			ctx, cancel := context.WithTimeout(ctx, o.Timeout)
			defer cancel()
			phones[i].Linked, err = gateway.LinkOnce(ctx, phones[i].Number, phones[i].Address)
			advance(done.Add(1), uint64(len(phones)))
			return err
		})
	}
	if err := cmp.Or(group.Wait(), o.Ctx.Err()); err != nil {
		return nil, failure.Of(err).Hinting("run it again: it goes on, and gives the same starting codes")
	}
	return phones, nil
}

func readPhones(o *office.Office, gateway *ussd.Gateway, path string) (phones []Phone, err error) {
	content, err := tables.ReadFile(path)
	if err != nil {
		return nil, err
	}
	defer o.Working("Checking the rows")()
	var faults []error
	lineOf := map[string]int{}
	_, err = phonesTable.ReadHeaded(content, func(row sheet.Row, fault error) {
		var phone Phone
		if fault == nil {
			phone, fault = readPhone(o, gateway, row)
		}
		if earlier := lineOf[phone.Number]; fault == nil && earlier != 0 {
			fault = fmt.Errorf("line %d has the same phone", earlier)
		}
		if fault != nil {
			faults = append(faults, fmt.Errorf("  line %d: %w", row.Line, fault))
		}
		phones, lineOf[phone.Number] = append(phones, phone), row.Line
	})
	if err != nil {
		return nil, failure.Usagef("%s: %v. Nothing was changed.", path, err)
	} else if len(faults) > 0 {
		return nil, failure.Usagef("%s has faults in %d of its rows. Nothing was changed.\n%v", path, len(faults), errors.Join(faults[:min(len(faults), MostRemarks)]...))
	}
	return phones, nil
}

func readPhone(o *office.Office, gateway *ussd.Gateway, row sheet.Row) (phone Phone, err error) {
	if phone.Address, err = o.Charter.ParseAddress(row.Cells[1]); err != nil {
		return phone, err
	} else if phone.Address.Account == charter.Treasury {
		return phone, errors.New("a treasury takes no phone")
	}
	phone.Number, err = gateway.CheckLink(o.Ctx, plain.Text(row.Cells[0]), phone.Address)
	return phone, err
}
