// Islandline is a payment ledger for regions that are often cut off from each
// other. Try "islandline demo".
package main

import (
	"os"

	"kestrelsound.coop/islandline/internal/cli"
)

func main() { os.Exit(cli.Main(os.Args[1:], os.Stdout, os.Stderr)) }
