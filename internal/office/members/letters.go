package members

import (
	"bytes"
	"errors"
	"fmt"
	"html/template"
	"path/filepath"
	"slices"

	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/sheet/roll"
	"kestrelsound.coop/islandline/internal/sys/durable"
	"kestrelsound.coop/islandline/order"
)

// lettersInAFile are a ream of paper.
const lettersInAFile = 500

var lettersPage = template.Must(template.New("").Parse(`<!doctype html>
<html lang="en"><meta charset="utf-8"><title>Letters to members</title>
<style>
article { break-after: page; max-width: 36em; margin: auto; padding: 3em 0; font: 12pt/1.5 Georgia, serif }
address { white-space: pre-line; font-style: normal; min-height: 7em }
th { text-align: left; font-weight: normal; padding: 0 2em 0 0 }
td { font-weight: bold }
</style>
{{range .Letters}}<article><address><bdi>{{.Name}}</bdi>
<bdi>{{.Post}}</bdi></address><h1>Your account is ready</h1>
<table><tr><th>Member number<td><bdi>{{.Number}}</bdi><tr><th>Opening balance<td>{{.Opening}}
{{with .Debt}}<tr><th>Still owed from the old books<td>{{.}}{{end}}
<tr><th>Account<td><code>{{.Address}}</code><tr><th>Secret<td><code>{{.Secret}}</code></table>
{{$.Text}}</article>
{{end}}`))

type printedLetter struct {
	client.RollLetter
	Opening, Debt, Secret string
}

// WriteLetters gives the ledger the plan's new letters, and writes them and the copies into a folder. It returns how many were new.
// A file is written only once the ledger has its letters, so none that is printed is void.
func (m *Mover) WriteLetters(dir string) (fresh int, err error) {
	all := m.Plan.Letters
	if fresh = slices.IndexFunc(all, func(letter client.RollLetter) bool { return letter.Key != nil }); fresh < 0 {
		fresh = len(all)
	}
	if err := durable.MakeDir(durable.Local, dir, 0o700); err != nil {
		return 0, err
	}
	if err := m.writeReams(filepath.Join(dir, "letters"), all[:fresh]); err != nil {
		return 0, err
	}
	return fresh, m.writeReams(filepath.Join(dir, "copies"), all[fresh:])
}

func (m *Mover) writeReams(prefix string, letters []client.RollLetter) error {
	reams := slices.Collect(slices.Chunk(letters, lettersInAFile))
	press := roll.NewPress(m.By.Key.Secret, m.Charter.Network, m.By.Region.ID)
	var text template.HTML
	for _, paragraph := range m.Plan.Letter {
		text += template.HTML("<p>" + template.HTMLEscapeString(paragraph) + "</p>")
	}
	return m.each("Writing "+filepath.Base(prefix), len(reams), func(i int) error {
		printed, err := m.give(press, reams[i])
		if err != nil {
			return err
		}
		var page bytes.Buffer
		if err := lettersPage.Execute(&page, map[string]any{"Letters": printed, "Text": text}); err != nil {
			return err
		}
		return durable.WriteFile(fmt.Sprintf("%s-%04d.html", prefix, i+1), page.Bytes(), 0o600)
	})
}

// give works out some letters' secrets, and tells the ledger of those that are new.
func (m *Mover) give(press roll.Press, letters []client.RollLetter) (printed []printedLetter, err error) {
	var given order.Letters
	for _, letter := range letters {
		address, err := m.Charter.ParseAddress(letter.Address)
		if err != nil {
			return nil, err
		}
		secret, key := press.Secret(address, letter.Generation, letter.Serial)
		if letter.Key == nil {
			given.Letters = append(given.Letters, order.Letter{Account: address.Account, Number: letter.Serial, Key: key.Key()})
		} else if *letter.Key != key.Key() {
			return nil, errors.New("the letter of " + letter.Address + " was made by another program, and can be replaced but not copied")
		}
		printed = append(printed, printedLetter{RollLetter: letter, Opening: m.Money(letter.Balance), Secret: secret})
		if letter.Owed > 0 {
			printed[len(printed)-1].Debt = m.Money(letter.Owed)
		}
	}
	if len(given.Letters) == 0 {
		return printed, nil
	}
	return printed, m.SendPart(m.By, given)
}
