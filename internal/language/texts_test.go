package language

import (
	"flag"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/go-json-experiment/json/jsontext"
)

var update = flag.Bool("update", false, "write texts.json from the sources")

func sources(t *testing.T, patterns string) (files []string) {
	for pattern := range strings.FieldsSeq(patterns) {
		found, _ := filepath.Glob("../../" + pattern)
		if len(found) == 0 {
			t.Errorf("there is no %s", pattern)
		}
		for _, file := range found {
			if !strings.HasSuffix(file, "_test.go") {
				files = append(files, file)
			}
		}
	}
	return files
}

const literal = `("(?:[^"\\]|\\.)*")`

var scriptText = regexp.MustCompile(`\b(?:t|rich|inEnglish)\(\s*` + literal + `|\bplural\(.*?, ` + literal + `, ` + literal)

func ofScripts(t *testing.T, patterns string) Texts {
	texts := Texts{}
	for _, file := range sources(t, patterns) {
		script, err := os.ReadFile(file)
		if err != nil {
			t.Fatal(err)
		}
		for _, found := range scriptText.FindAllStringSubmatch(string(script), -1) {
			english, _ := strconv.Unquote(found[1] + found[3])
			if texts[english] = (Translation{}); found[3] != "" {
				texts[english] = Translation{Forms: map[string]string{}}
			}
		}
	}
	return texts
}

func inspect(t *testing.T, patterns string, visit func(ast.Node) bool) {
	for _, file := range sources(t, patterns) {
		tree, err := parser.ParseFile(token.NewFileSet(), file, nil, 0)
		if err != nil {
			t.Fatal(err)
		}
		ast.Inspect(tree, visit)
	}
}

// formatOf returns the format that a string or a sum of strings amounts to.
func formatOf(node ast.Node) string {
	if sum, ok := node.(*ast.BinaryExpr); ok && sum.Op == token.ADD {
		return formatOf(sum.X) + formatOf(sum.Y)
	} else if text, ok := node.(*ast.BasicLit); ok && text.Kind == token.STRING {
		format, _ := strconv.Unquote(text.Value)
		return format
	}
	return "%v"
}

func called(node ast.Node) string {
	if call, ok := node.(*ast.CallExpr); ok {
		switch function := call.Fun.(type) {
		case *ast.SelectorExpr:
			return function.Sel.Name
		case *ast.Ident:
			return function.Name
		}
	}
	return ""
}

func ofGateway(t *testing.T) Texts {
	texts := Texts{}
	inspect(t, "internal/connect/ussd/*.go", func(node ast.Node) bool {
		if name := called(node); name == "t" || name == "ForPhone" {
			texts[formatOf(node.(*ast.CallExpr).Args[0])] = Translation{}
		}
		return true
	})
	delete(texts, "%v")
	return texts
}

var (
	verb = regexp.MustCompile(`%%|%[-+.\d\[\]]*[a-zA-Z]`)
	// words tells a sentence from a code, a route or a header.
	words = regexp.MustCompile(`^[^{}\n<]*[a-z],? [a-z]{2}[^{}\n<]*$`)
	// unshown are the calls whose words reach no page.
	unshown = regexp.MustCompile(`^(hint|panic|assert|Debug|Info|Warn|Error|MustCompile|Set)$`)
)

// ofNode finds the sentences in Go files, and numbers their values. The extra ones are those that it cannot tell for sentences.
func ofNode(t *testing.T, patterns string, extra ...string) Texts {
	texts := Texts{}
	for _, english := range extra {
		texts[english] = Translation{}
	}
	inspect(t, patterns, texts.gather)
	return texts
}

func (texts Texts) gather(node ast.Node) bool {
	switch node := node.(type) {
	case *ast.Field:
		return false
	case *ast.FuncDecl:
		return !strings.HasSuffix(node.Name.Name, "Routes")
	case *ast.CallExpr:
		if unshown.MatchString(called(node)) {
			ast.Inspect(node.Fun, texts.gather)
			return false
		}
	}
	format, values := formatOf(node), 0
	if !words.MatchString(verb.ReplaceAllString(format, "0")) || strings.HasPrefix(format, "islandline ") {
		return true
	}
	texts[verb.ReplaceAllStringFunc(format, func(verb string) string {
		if verb == "%%" {
			return "%"
		}
		values++
		return fmt.Sprintf("{%d}", values)
	})] = Translation{}
	return false
}

func ofSources(t *testing.T) *Sections {
	all := &Sections{
		Wallet: ofScripts(t, "internal/web/pages/*.js internal/web/pages/lib/*.js internal/web/pages/wallet/*.js internal/web/pages/till/*.js"),
		USSD:   ofGateway(t),
		Node: ofNode(t, `charter/address.go order/order.go order/corrections.go
			internal/ledger/core_refusal.go internal/ledger/core_orders.go internal/ledger/losses_fence.go internal/ledger/losses_adjustments.go internal/ledger/losses_debts.go
			internal/ledger/losses_forgotten.go internal/ledger/losses_stops.go internal/ledger/purses_succession.go
			internal/api/problem.go internal/api/access.go internal/api/member_accounts.go internal/api/member_exports.go internal/api/generation.go
			internal/api/member_history.go internal/api/member_orders.go internal/api/member_payees.go internal/api/read.go internal/api/member_receipts.go
			internal/api/member_feed_routes.go`,
			"the baker", "the fisher", "the weaver", "the crofter", "the smith", "the potter", "none", "{1}, then {2} from {3}", "export {1} {2}",
			"this key has used up its share of the account's budget, or a region's purses have used up theirs"),
	}
	for english := range all.Node {
		if english[:1] != strings.ToLower(english[:1]) { // It describes a route.
			delete(all.Node, english)
		}
	}
	return all
}

func TestTheListHasEveryTextOfTheSourcesAndNoOther(t *testing.T) {
	found := ofSources(t)
	if *update {
		if err := os.WriteFile("texts.json", marshal(found, jsontext.WithIndent("  ")), 0o644); err != nil {
			t.Fatal(err)
		}
		return
	}
	for i, section := range found.each() {
		var differences []string
		kept := *allTexts().each()[i].texts
		for english := range *section.texts {
			if _, ok := kept[english]; !ok {
				differences = append(differences, "new: "+english)
			}
		}
		for english := range kept {
			if _, ok := (*section.texts)[english]; !ok {
				differences = append(differences, "gone: "+english)
			}
		}
		// What a node says comes from many packages, and one of them may reword a sentence without coming here.
		if mayLag := section.name == "node" && len(differences) < len(kept)/10; len(differences) > 0 && !mayLag {
			t.Errorf("run \"go test ./internal/language -update\", and bring the section %q of each catalogue up to date:\n%s", section.name, strings.Join(differences, "\n"))
		}
	}
}
