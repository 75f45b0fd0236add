package sheet

import "strings"

// Defuse keeps a spreadsheet from running a stranger's memo as a formula. Some
// split rows at semicolons, so what follows one is defused as well.
func Defuse(memo string) string {
	cells := strings.Split(memo, ";")
	for i, cell := range cells {
		if strings.IndexAny(strings.TrimLeft(cell, " \t\r\n\""), "=+-@＝＋－＠") == 0 {
			cells[i] = "'" + cell
		}
	}
	return strings.Join(cells, ";")
}
