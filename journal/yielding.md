# The background yields to members

Imports, copies and garbage collections take the cores that members need. The rule is in [`flow`](../internal/consensus/flow/doc.go).
