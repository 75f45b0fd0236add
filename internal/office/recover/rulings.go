package recover

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"kestrelsound.coop/islandline/internal/home"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/recovery"
	"kestrelsound.coop/islandline/order"
)

// Rulings are the trustees' answers to what a round asks. Its fields are the flags of those names.
type Rulings struct {
	Approve, Advance, Waive, Honour []string
	Unproved, Loads                 bool
}

// rulings answer questions by those flags.
type rulings struct {
	flags  Rulings
	named  map[string]recovery.Answer
	unused map[string]recovery.Answer
}

func (f Rulings) read() (*rulings, error) {
	named := map[string]recovery.Answer{}
	for answer, given := range map[recovery.Answer][]string{recovery.Approve: f.Approve, recovery.Advance: f.Advance, recovery.Waive: f.Waive, recovery.Honour: f.Honour} {
		names, err := expandNames(given)
		if err != nil {
			return nil, err
		}
		for _, name := range names {
			if other, twice := named[name]; twice && other != answer {
				return nil, failure.Usagef("%q is given to both --%s and --%s", name, min(answer, other), max(answer, other))
			}
			named[name] = answer
		}
	}
	return &rulings{f, named, maps.Clone(named)}, nil
}

// spelledOut returns each ruling as the flag that gives it.
func (r *rulings) spelledOut() (flags []string) {
	for _, name := range slices.Sorted(maps.Keys(r.named)) {
		flags = append(flags, spellOut(name, r.named[name]))
	}
	if r.flags.Unproved {
		flags = append(flags, "--unproved")
	}
	if r.flags.Loads {
		flags = append(flags, "--spent-loads")
	}
	return flags
}

func spellOut(name string, answer recovery.Answer) string {
	return fmt.Sprintf("--%s %s", answer, name)
}

func (r *rulings) countAsUsed(flags []string) {
	maps.DeleteFunc(r.unused, func(name string, answer recovery.Answer) bool { return slices.Contains(flags, spellOut(name, answer)) })
}

func expandNames(given []string) (names []string, err error) {
	for _, name := range given {
		path, isFile := strings.CutPrefix(name, "@")
		if !isFile {
			names = append(names, strings.ToLower(name))
			continue
		}
		listed, err := home.ReadDocument(path)
		if err != nil {
			return nil, failure.Usagef("%v", err)
		}
		names = append(names, strings.Fields(strings.ToLower(string(listed)))...)
	}
	return names, nil
}

func (r *rulings) decide(q recovery.Question) recovery.Answer {
	if answer := r.named[q.Name]; q.Takes(answer) {
		delete(r.unused, q.Name)
		return answer
	}
	if r.flags.Unproved && chargesNobody(q) || r.flags.Loads && q.Kind == recovery.PurseDebt {
		return recovery.Approve
	}
	return recovery.Undecided
}

func chargesNobody(q recovery.Question) bool {
	return q.Stop != nil || q.Correction != nil && q.Correction.Remedy == order.CreditPayee
}

// checkUsed keeps a mistyped waiver from passing unseen, while its charge is drafted.
func (r *rulings) checkUsed() error {
	if len(r.unused) == 0 {
		return nil
	}
	name := slices.Min(slices.Collect(maps.Keys(r.unused)))
	return failure.Usagef("this round has nothing named %q to %s, so nothing was drafted", name, r.unused[name]).
		Hinting("a name ends once it is booked, and changes with its amount: run this without that name to see what is left")
}
