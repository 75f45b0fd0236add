package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/durable"
	"kestrelsound.coop/islandline/internal/home"
	"kestrelsound.coop/islandline/internal/migrate"
	"kestrelsound.coop/islandline/internal/node"
	"kestrelsound.coop/islandline/internal/opening"
)

type migrateCommand struct {
	Prepare migratePrepareCommand `cmd:"" help:"From every region's exported books, write its opening, and draft the charter that names them."`
	Import  migrateImportCommand  `cmd:"" help:"Found a node's region again from its opening and its history."`
}

type migratePrepareCommand struct {
	Folder string     `arg:"" type:"existingdir" help:"Holds the *.books of at least three nodes of every region. The openings are written there."`
	Draft  draftFlags `embed:""`

	InflowCap       string            `placeholder:"AMOUNT" help:"Required: the most that any region takes from another, net, until the trustees renew it."`
	Treasury        treasuryLimitFlag `embed:""`
	DespiteFindings bool              `help:"Go on although the old release's deep audit found fault with some books."`
}

func (c migratePrepareCommand) Run(s *session) error {
	all, err := c.readBooks(s)
	if err != nil {
		return err
	}
	plan, err := migrate.Prepare(all)
	if err != nil {
		return failf("%v", err)
	}
	if plan.Charter.InflowCap, err = parseInflowCap(plan.Charter.Currency, c.InflowCap); err != nil {
		return err
	}
	if plan.Charter.TreasuryLimit, err = c.Treasury.resolve(plan.Charter.Currency, plan.Charter.InflowCap); err != nil {
		return err
	}
	if err := plan.Charter.Check(); err != nil {
		return failf("%v", err).hinting("amend the charter under the old release, and export again")
	}
	if err := c.checkFindings(s, plan); err != nil {
		return err
	}
	for _, region := range plan.Regions {
		if err := durable.WriteFile(filepath.Join(c.Folder, region.Name+".opening"), region.Document, 0o600); err != nil {
			return err
		}
	}
	return c.Draft.writeDocument(s, plan.Charter.Draft(), describePlan(plan)+describeCharter(plan.Charter))
}

func (c migratePrepareCommand) readBooks(s *session) (all []*opening.Books, err error) {
	entries, err := os.ReadDir(c.Folder)
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		path := filepath.Join(c.Folder, entry.Name())
		switch kind := strings.ToLower(filepath.Ext(path)); {
		case kind == ".opening":
		case kind != ".books" || strings.HasPrefix(entry.Name(), "."):
			fmt.Fprintf(s.stderr, "islandline: %s is no node's books, and was passed over.\n", oneLine(path))
		default:
			raw, err := os.ReadFile(path)
			if err != nil {
				return nil, err
			}
			books, err := opening.ParseBooks(raw)
			if err != nil {
				return nil, failf("%s: %v", path, err).hinting("copy it again as it is; a program that changes line endings damages it")
			}
			all = append(all, books)
		}
	}
	return all, nil
}

func (c migratePrepareCommand) checkFindings(s *session, plan *migrate.Plan) error {
	found := 0
	for _, region := range plan.Regions {
		for _, finding := range region.Books.Findings {
			fmt.Fprintf(s.stderr, "%s: %s\n", region.Name, oneLine(finding))
			found++
		}
	}
	if found == 0 || c.DespiteFindings {
		return nil
	}
	return failf("the old release's deep audit has %s", count(found, "finding")).
		hinting("no later audit will judge that history again. Once the trustees accept each, add --despite-findings")
}

func describePlan(plan *migrate.Plan) string {
	var p page
	p.line("REGION\tACCOUNTS\tHOLDS\tARRIVED\tRETURNED\tSENT AGAIN\tIMPORT WITH")
	for _, r := range plan.Regions {
		returned := 0
		for _, e := range r.Closed {
			if e.Verdict.Refused() {
				returned++
			}
		}
		p.line("%s\t%d\t%s\t%d\t%d\t%d\t%[1]s.opening and %[1]s-%[7]d.history",
			r.Name, len(r.Accounts), plan.Charter.Currency.Format(r.Holdings()), len(r.Closed)-returned, returned, len(r.Resent), r.Node)
	}
	return p.String() + "\n"
}

type migrateImportCommand struct {
	Charter string           `required:"" type:"existingfile" placeholder:"FILE" help:"The new charter, signed."`
	Opening string           `required:"" type:"existingfile" placeholder:"FILE" help:"This region's."`
	History string           `required:"" type:"existingfile" placeholder:"FILE" help:"The one that goes with the opening. All five nodes take the same."`
	Without []charter.NodeID `placeholder:"NODE" help:"A node that cannot start. Name it on all the others; it joins later."`
	Where   homeFlag         `embed:""`
}

func (c migrateImportCommand) Run(s *session) error {
	h, err := c.Where.open()
	if err != nil {
		return err
	}
	papers, err := home.ReadPapers(c.Charter)
	if err != nil {
		return err
	}
	region, err := h.Region(papers.Current)
	if err != nil {
		return err
	}
	document, err := os.ReadFile(c.Opening)
	if err != nil {
		return err
	}
	history, err := os.Open(c.History)
	if err != nil {
		return err
	}
	defer history.Close()
	migration, err := node.ReadMigration(papers.Founding, region.ID, document, history)
	if err != nil {
		return failf("%v. Nothing was changed", err)
	}
	aside, err := h.Migrate(papers, migration, c.Without...)
	if aside != "" {
		fmt.Fprintf(s.stderr, "What this node held is now in %s.\n", aside)
	}
	if err != nil {
		return err
	}
	fingerprint := papers.Founding.Fingerprint()
	return s.report(fields{"region": region.Name, "node": h.Config.Node, "accounts": len(migration.Accounts), "fingerprint": fingerprint},
		"Node %d of %s holds %s, under the charter %s.\nCheck that fingerprint with the trustees, and start the node. The region opens once its founders have met.",
		h.Config.Node, region.Name, count(len(migration.Accounts), "account"), fingerprint)
}
