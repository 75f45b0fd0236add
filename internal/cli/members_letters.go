package cli

import (
	"bytes"
	"fmt"
	"html/template"
	"os"
	"path/filepath"
	"slices"

	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/durable"
)

type rollLettersCommand struct {
	Roll   rollFile `embed:""`
	Out    string   `short:"o" required:"" placeholder:"DIR" help:"A new folder for the letters, as pages to print from a browser."`
	Number string   `help:"Write only this member's, to replace one that was lost."`
}

// lettersInAFile are a ream of paper.
const lettersInAFile = 500

const lettersPage = `<!doctype html>
<html lang="en"><meta charset="utf-8"><title>Letters to members</title>
<style>
article { break-after: page; max-width: 36em; margin: auto; padding: 3em 0; font: 12pt/1.5 Georgia, serif }
address { white-space: pre-line; font-style: normal; min-height: 7em }
th { text-align: left; font-weight: normal; padding: 0 2em 0 0 }
td { font-weight: bold }
</style>
{{range .Letters}}<article><address><bdi>{{.Name}}</bdi>
<bdi>{{.Post}}</bdi></address><h1>Your account is ready</h1>
<table><tr><th>Member number<td><bdi>{{.Number}}</bdi><tr><th>Account<td>{{.Address}}<tr><th>Opening balance<td>{{$.Currency.Format .Balance}}</table>
{{range $.Paragraphs}}<p>{{.}}</p>{{end}}</article>
{{end}}`

func (c rollLettersCommand) Run(s *session) error {
	if held, _ := os.ReadDir(c.Out); len(held) > 0 {
		return usagef("%s is not empty, and old letters must not be mixed with new ones", c.Out).hinting("name a new folder")
	}
	r, err := c.Roll.begin(s, approver, client.RollLetters, c.Number)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(c.Out, 0o700); err != nil {
		return err
	}
	layout := template.Must(template.New("").Parse(lettersPage))
	files := 0
	for letters := range slices.Chunk(r.plan.Letters, lettersInAFile) {
		var text bytes.Buffer
		if err := layout.Execute(&text, fields{"Letters": letters, "Paragraphs": r.plan.Letter, "Currency": s.charter.Currency}); err != nil {
			return err
		}
		files++
		if err := durable.WriteFile(filepath.Join(c.Out, fmt.Sprintf("letters-%04d.html", files)), text.Bytes(), 0o600); err != nil {
			return err
		}
	}
	return s.report(fields{"letters": len(r.plan.Letters), "files": files}, "%sWrote %s to %s, in %s. Print each from a browser.",
		r.describe(mostRowsShown), count(len(r.plan.Letters), "letter"), c.Out, count(files, "file"))
}
