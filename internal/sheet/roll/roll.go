// Package roll brings a region's existing members in from a spreadsheet.
//
//  1. A registrar opens each account under a key that is made from the member number, and that nobody holds.
//  2. A treasurer proposes the opening balances, and a second officer approves those that agree with her own copy.
//  3. An officer prints a letter for each member, with a secret.
//  4. The member signs for her own key with that secret, and another registrar accepts the claim.
//
// It keeps nothing: each step reads the whole file and the ledger again. See journal/roll.md and journal/claims.md.
package roll

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/currency"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/membersearch"
	"kestrelsound.coop/islandline/internal/plain"
	"kestrelsound.coop/islandline/internal/sheet"
	"kestrelsound.coop/islandline/order"
)

// Placeholder returns the first key of a member's account. An account's first key stays on its record, so this also finds it for ever.
// The ledger opens no second account under it while the first is open.
func Placeholder(number string) charter.Key {
	hash := sha256.Sum256([]byte("islandline member number v1\n" + membersearch.NumberKey(number)))
	return order.MemberHash(hash[:]).Placeholder()
}

// IsPlaceholder reports whether a key has the form of one.
func IsPlaceholder(key charter.Key) bool {
	_, is := order.ParsePlaceholder(key)
	return is
}

// A Roll is a file's members.
type Roll struct {
	network *charter.Charter
	region  *charter.Region
	titles  []sheet.Row
	// hasPhones is set if the file has that column. One that has not leaves the cards' phones alone.
	hasPhones bool
	rows      []*row
	rowOf     map[charter.Key]*row
	total     charter.Amount // of the balances above zero
	owed      charter.Amount // and of those below

	hadAccount map[charter.AccountID]*row // by the column "forgotten"
}

type row struct {
	line                      int
	number, name, phone, post string
	key                       charter.Key
	balance, owed             charter.Amount
	answers                   []string
	fault                     error

	account   *Account   // nil until one is opened
	withdrawn []*Account // her earlier ones, which were closed before they were funded
}

func hasDigit(cell string) bool { return strings.ContainsFunc(cell, unicode.IsDigit) }

// table believes few headings of the balances, since "Loan balance" is another sum.
func (r *Roll) table() sheet.Table {
	var aliases []string
	code := strings.ToLower(r.network.Currency.Code)
	for _, heading := range []string{"balance", "opening balance", "closing balance", "current balance", "account balance", "amount"} {
		aliases = append(aliases, heading, heading+" "+code, heading+" ("+code+")")
	}
	return sheet.Table{Required: 3, Names: hasDigit, StandsAlone: r.isPhoneOrStreet, Columns: []sheet.Column{
		membersearch.NumberColumn,
		{Name: "name", Words: []string{"member"}},
		{Name: "balance", Aliases: aliases, IsAmount: true},
		membersearch.PhoneColumn,
		{Name: "address", Words: []string{"post", "postal"}, Outranks: true},
		{Name: "forgotten", Headed: true, Outranks: true},
		{Name: "answer", Headed: true, Outranks: true},
	}}
}

// maxLines bounds the memory that a file of very short lines takes.
const maxLines = 1_000_000

// Read fails only if the file is no roll at all. A plan gives the faults of its rows.
func Read(content []byte, network *charter.Charter, region *charter.Region) (r *Roll, err error) {
	if max(bytes.Count(content, []byte("\n")), bytes.Count(content, []byte("\r"))) > maxLines {
		return nil, fmt.Errorf("it has more than %d lines", maxLines)
	}
	r = &Roll{network: network, region: region, rowOf: map[charter.Key]*row{}, hadAccount: map[charter.AccountID]*row{}}
	r.titles, err = r.table().ReadHeaded(content, r.add)
	r.hasPhones = r.table().Heads(r.titles, membersearch.PhoneColumn.Name)
	r.findNamesakes()
	// These come last, since a plan may drop them and must not thereby hide another fault.
	r.findTotals()
	for _, member := range r.rows {
		if err := membersearch.CheckNewNumber(member.number); err != nil && member.fault == nil {
			member.fault = newNumberError{err}
		}
	}
	return r, err
}

func (r *Roll) add(record sheet.Row, fault error) {
	member := &row{line: record.Line, number: record.Cells[0], key: Placeholder(record.Cells[0]), fault: fault}
	r.rows = append(r.rows, member)
	if fault == nil {
		member.name, member.phone, member.post = strings.Join(strings.Fields(record.Cells[1]), " "), membersearch.PlainPhone(record.Cells[3]), record.Cells[4]
		member.fault = cmp.Or(r.addBalance(member, plain.Text(record.Cells[2])), membersearch.CheckCard(member.number, member.phone), order.CheckText("name", member.name))
		r.addForgotten(member, record.Cells[5])
		member.addAnswers(record.Cells[6])
	}
	if !hasDigit(member.number) {
		member.blame("%q is no member number, since it has no digit. If it is a line of totals, delete it", member.number)
	} else if earlier := r.rowOf[member.key]; earlier != nil {
		member.blame("line %d has the same member number, %q", earlier.line, earlier.number)
	} else {
		r.rowOf[member.key] = member
	}
}

// belowZero matches how books write a debt: -3.00, 3.00-, (3.00) and 3.00 DR. The dash of 300,- stands for its decimals.
var belowZero = regexp.MustCompile(`^(?:(\pL* ?)-(.*\d.*)|(.*\d(?: ?\pL+)??) ?(?:-|(?i:dr))|\((.*\d.*)\))$`)

// addBalance opens an overdrawn account with nothing, since no balance in the ledger is below zero.
func (r *Roll) addBalance(member *row, cell string) error {
	if cell == "-" { // A spreadsheet's accounting format shows zero so, and people an unknown sum.
		return errors.New("a dash is no balance. If it means nothing, write 0, or save the column as plain numbers")
	}
	amount, sum := &member.balance, &r.total
	balance, err := r.network.Currency.Parse(cell)
	if err != nil {
		debt := belowZero.FindStringSubmatch(cell)
		if debt == nil {
			return err
		}
		if balance, err = r.network.Currency.Parse(strings.Join(debt[1:], "")); err != nil {
			return err
		}
		amount, sum = &member.owed, &r.owed
	}
	if balance > charter.MaxAmount-*sum {
		return errors.New("with it the total is more than a region can hold")
	}
	*amount = balance
	*sum += balance
	return nil
}

var (
	phoneStart  = regexp.MustCompile(`^(\d[ ()-]*){6}`)
	streetStart = regexp.MustCompile(`^\d+\pL? \pL\S* \pL`) // One word alone could be a currency.
	boxNumber   = regexp.MustCompile(`^(\pL{1,3})\.? ?\d+$`)
	// shortCurrencies are how books shorten a currency's name, where that is no ISO code.
	shortCurrencies = strings.Fields("kr dkr ikr nkr skr fr sfr k n r rs rp rm sh shs ksh tsh ush tk zł kč ft")
)

// isBoxNumber tells "Box 12" and "Apt 4" from "KSD 12" and "kr 4", which may be the thousands of a balance.
func (r *Roll) isBoxNumber(cell string) bool {
	parts := boxNumber.FindStringSubmatch(cell)
	if parts == nil {
		return false
	}
	_, notISO := currency.ParseISO(parts[1])
	return notISO != nil && !strings.EqualFold(parts[1], r.network.Currency.Code) && !slices.Contains(shortCurrencies, strings.ToLower(parts[1]))
}

// isPhoneOrStreet lets those stand beside a whole balance, which a spreadsheet saves with no decimals.
func (r *Roll) isPhoneOrStreet(cell string) bool {
	if cell = plain.Text(cell); cell == "" || !unicode.IsDigit(rune(cell[0])) {
		return r.isBoxNumber(cell)
	}
	return phoneStart.MatchString(cell) && len(membersearch.PhoneKey(cell)) > r.network.Currency.Decimals || streetStart.MatchString(cell)
}

// findNamesakes catches a member who is listed under two numbers.
func (r *Roll) findNamesakes() {
	lineOf := map[[2]string]int{}
	for _, member := range r.rows {
		if member.phone == "" {
			continue
		}
		person := [2]string{plain.Words(member.name), membersearch.PhoneKey(member.phone)}
		if earlier, found := lineOf[person]; found {
			member.blame("line %d has the same name and phone. If they are two people, leave one's phone out", earlier)
		}
		lineOf[person] = member.line
	}
}

// blame keeps a row's first fault.
func (r *row) blame(format string, args ...any) {
	if r.fault == nil {
		r.fault = fmt.Errorf(format, args...)
	}
}
