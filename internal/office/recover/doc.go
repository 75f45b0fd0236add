// Package recover takes the steps that bring a lost region back. Package recovery works out the corrections.
//
// A [Recoverer] runs in the office, and a [Machine] beside each node. They meet only in the [Folder], which also
// goes to the trustees. Neither keeps any state: each run looks at the folder and the nodes, does all that it can,
// and says what it needs next.
//
// A [Round] drafts corrections from the confirmations that [Letters] carry. A [Refiller] sends the nodes their history.
package recover
