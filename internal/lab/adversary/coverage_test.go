package adversary

import (
	"go/ast"
	"go/parser"
	"go/token"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"kestrelsound.coop/islandline/certificate"
)

// signedBy names, for each package of formats, the methods that mark a type as a signed message.
var signedBy = map[string][]string{
	"certificate": {"AppendLeaf", "Text"},
	"order":       {"Kind"},
	"cargo":       {"context"},
}

// checkCoverage reads the formats' source, so it knows of a new message or field
// before anyone has told the adversary.
func checkCoverage(t *testing.T, stories []*Coverage) {
	taken := func(name string) bool {
		return slices.ContainsFunc(stories, func(c *Coverage) bool { return c.Taken[name] })
	}
	varied := func(name string) bool {
		return slices.ContainsFunc(stories, func(c *Coverage) bool { return c.Varied[name] })
	}
	for pkg, methods := range signedBy {
		declared := readPackage(t, pkg)
		messages := declared.withAny(methods)
		if len(messages) == 0 {
			t.Errorf("no type of %s has any of the methods %v", pkg, methods)
		}
		for _, message := range messages {
			if !taken(pkg + "." + message) {
				t.Errorf("no region ever acted on a hostile %s.%s: see messages.go", pkg, message)
			}
		}
		if pkg == "order" {
			messages = append(messages, "Order")
		}
		for _, field := range declared.fieldsOf(messages...) {
			if field != "Order.Body" && !varied(pkg+"."+field) {
				t.Errorf("the adversary never varies %s.%s", pkg, field)
			}
		}
	}
	for purpose := certificate.Payment; purpose.String() != "unknown"; purpose++ {
		if !taken(purpose.String()) {
			t.Errorf("no region ever acted on a hostile export for the purpose %q", purpose)
		}
	}
}

// declarations are those of one package.
type declarations struct {
	structs map[string]*ast.StructType
	methods map[string][]string // the types that have each
}

func readPackage(t *testing.T, pkg string) declarations {
	found := declarations{map[string]*ast.StructType{}, map[string][]string{}}
	paths, _ := filepath.Glob(filepath.Join("..", "..", "..", pkg, "*.go"))
	for _, path := range paths {
		if strings.HasSuffix(path, "_test.go") {
			continue
		}
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, 0)
		if err != nil {
			t.Fatal(err)
		}
		for node := range ast.Preorder(file) {
			switch node := node.(type) {
			case *ast.TypeSpec:
				found.structs[node.Name.Name], _ = node.Type.(*ast.StructType)
			case *ast.FuncDecl:
				if node.Recv != nil {
					found.methods[node.Name.Name] = append(found.methods[node.Name.Name], typeName(node.Recv.List[0].Type))
				}
			}
		}
	}
	return found
}

func (d declarations) withAny(methods []string) (types []string) {
	for _, method := range methods {
		types = append(types, d.methods[method]...)
	}
	return types
}

// fieldsOf goes down into the package's own structs. Intervals is filled as a whole.
func (d declarations) fieldsOf(types ...string) (fields []string) {
	for _, name := range types {
		if d.structs[name] == nil || name == "Intervals" {
			continue
		}
		for _, field := range d.structs[name].Fields.List {
			for _, ident := range field.Names {
				fields = append(fields, name+"."+ident.Name)
			}
			fields = append(fields, d.fieldsOf(typeName(field.Type))...)
		}
	}
	return fields
}

// typeName looks through pointers and lists. It is empty for a type of another package.
func typeName(expr ast.Expr) string {
	switch expr := expr.(type) {
	case *ast.StarExpr:
		return typeName(expr.X)
	case *ast.ArrayType:
		return typeName(expr.Elt)
	case *ast.Ident:
		return expr.Name
	}
	return ""
}
