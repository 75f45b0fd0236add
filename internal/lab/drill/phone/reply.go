package phone

import (
	"errors"
	"net/http"
	"strconv"
	"time"

	"kestrelsound.coop/islandline/client"
)

// A reply is how one copy of a request ended.
type reply struct {
	name
	// node is the place of the one that was reached, from 0.
	node int
	// response is nil unless a node was heard. Its body is closed if there is an error.
	response *http.Response
	// absent are the nodes that it called so.
	absent doorSet
	err    error
	wait   time.Duration
}

// fromRegion reports whether any other node would say the same.
func (r reply) fromRegion() bool {
	code := client.CodeOf(r.err)
	return r.err == nil || client.Declined(r.err) || code == client.CodeOverBudget || code == client.CodeDiskFull
}

// speaksForAll reports whether a reply to an order is true of all its copies.
func (r reply) speaksForAll() bool {
	problem, ok := errors.AsType[*client.Problem](r.err)
	return !ok || problem.Receipt != nil || problem.Code == client.CodeIDConflict
}

// maxLevel returns the highest that all the programs of a response's region know.
func maxLevel(response *http.Response) int {
	level, _ := strconv.Atoi(response.Header.Get(client.MaxLevelHeader)) // A node of level 1 sends none.
	return level
}

// didNothing reports whether a node has said that it did not carry a request out.
func didNothing(err error) bool { return client.Declined(err) || errors.Is(err, client.ErrBusy) }

// A doubted error is one copy's, when another may have been carried out.
type doubted struct{ error }

func (d doubted) Unwrap() error { return d.error }
