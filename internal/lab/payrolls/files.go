package payrolls

import (
	"fmt"
	"slices"
	"strings"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

var payeeNames = []string{"ann", "bo", "cy", "dag", "eli", "fay"}

const closedPayee = 5

// A row is what a line of a file says.
type row struct {
	payee  int
	amount charter.Amount
	memo   string
}

func (r row) String() string {
	return fmt.Sprintf("%s,%d.%02d,%s", payeeNames[r.payee], r.amount/100, r.amount%100, r.memo)
}

// A wage is what a line means. It keeps its number however it is corrected.
type wage struct {
	row
	number int
}

type file []wage

func (f file) has(r row) bool {
	return slices.ContainsFunc(f, func(line wage) bool { return line.row == r })
}

func (f file) gives(payee int) (sum charter.Amount) {
	for _, line := range f {
		if line.payee == payee {
			sum += line.amount
		}
	}
	return sum
}

func (f file) csv() []byte {
	text := []byte("address,amount,memo\n")
	for _, line := range f {
		text = fmt.Appendln(text, line.row)
	}
	return text
}

// A period is one payroll as its clerks mean it, whatever they call it.
type period struct {
	number  int
	files   []file // every version, since some machine may still have it
	wages   int
	isBegun bool
}

// name is what the office calls the run, and otherName what a clerk calls it by mistake.
func (p *period) name() string      { return fmt.Sprint("wages 2031 ", p.number) }
func (p *period) otherName() string { return fmt.Sprint("week ", p.number) }

// nearName is the run's name as a clerk types it who leaves out a space.
func (p *period) nearName() string { return fmt.Sprint("wages2031 ", p.number) }

// areNear reports whether two names differ at most in their spaces.
func areNear(a, b string) bool {
	return strings.ReplaceAll(a, " ", "") == strings.ReplaceAll(b, " ", "")
}

// respell changes only case and punctuation, which do not count.
func (w *world) respell(name string) string {
	return pick(w, []string{name, strings.ToUpper(name), strings.ReplaceAll(name, " ", "-"), name + "."})
}

// Few amounts and memos make rows alike by chance.
func (w *world) anyRow() row {
	return row{w.random.IntN(len(payeeNames)), charter.Amount(1+w.random.IntN(6)) * 5_00, pick(w, []string{"wages", "wages", "wages May", "bonus", "nets", ""})}
}

func (w *world) addRow(p *period, f file) file {
	r := w.anyRow()
	if f.has(r) {
		return f
	}
	p.wages++
	return slices.Insert(f, w.random.IntN(len(f)+1), wage{r, p.wages})
}

// newPeriod often begins with the very file of the last.
func (w *world) newPeriod() {
	p := &period{number: len(w.periods) + 1}
	var first file
	if len(w.periods) > 0 && !w.oneIn(3) {
		last := w.periods[len(w.periods)-1]
		first, p.wages = last.files[len(last.files)-1], last.wages
	} else {
		for rows := 2 + w.random.IntN(4); len(first) < rows; {
			first = w.addRow(p, first)
		}
	}
	if len(w.periods) == 0 && w.oneIn(50) { // It takes several orders.
		for among := 1 + w.random.IntN(3); len(first) < order.MaxList+10; {
			p.wages++
			first = append(first, wage{row{p.wages % among, 1, fmt.Sprint("piece ", p.wages)}, p.wages})
		}
	}
	p.files = []file{first}
	w.periods = append(w.periods, p)
	w.tell("period %d has the file %v", p.number, first)
}

// correctAll gives every wage of a payroll a new sum and memo, and a clerk pays that file at once under a new name.
func (w *world) correctAll() {
	p := pickRecent(w, w.periods)
	if len(p.files[0]) > order.MaxList {
		return
	}
	f := slices.Clone(pickRecent(w, p.files))
	for at := range f {
		f[at].amount += charter.Amount(1 + at + len(p.files)*len(f))
		f[at].memo = fmt.Sprint("correction ", len(p.files), " of line ", at) // No two rows may become one.
	}
	p.files, p.isBegun = append(p.files, f), true
	c := w.newCommand(p, f, pick(w, []string{p.name() + " corrected", p.nearName()}))
	w.tell("clerk %d corrects all of period %d as %q: %v", c.clerk, p.number, c.name, c.file)
	w.seen["a payroll corrected under a new name"]++
	c.start(c.payroll)
}

func (w *world) edit() {
	p := pickRecent(w, w.periods)
	f := slices.Clone(pickRecent(w, p.files))
	at, other := w.random.IntN(min(len(f), 8)), w.anyRow()
	corrected := f[at].row
	switch w.random.IntN(8) {
	case 0:
		corrected.payee = other.payee
	case 1:
		corrected.amount = other.amount
	case 2:
		corrected.memo = other.memo
	case 3:
		corrected.amount, corrected.memo = other.amount, other.memo
	case 4:
		w.random.Shuffle(len(f), func(i, j int) { f[i], f[j] = f[j], f[i] })
	case 5:
		if len(f) > 2 {
			p.files = append(p.files, slices.Delete(f, at, at+1))
			return
		}
	default:
		f = w.addRow(p, f)
	}
	if !f.has(corrected) {
		f[at].row = corrected
	}
	p.files = append(p.files, f)
}
